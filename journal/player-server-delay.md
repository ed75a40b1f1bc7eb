# A late edge is not a congested link

## Problem

On machines at 60 to 80% CPU, the players' mean bitrate was 22 to 44% under its idle value although deal reach held.
The congestion limit ([player-crowd.md](player-crowd.md)) counts a mean playlist lag above 21 ms as a queue, and that lag
included the origin's commit, the edge's wake-up burst and the load generator's own lateness.

`vaselka simulate --edge-jitter 50ms` reproduces it: each part leaves the edge late by an exponentially distributed
time, independently per viewer and twice as long for a keyframe, with a p99 near 300 ms. The bitrate fell by two thirds.
The throughput estimator was my first suspect, but it already measures from the first byte.

## Options

- **A higher threshold, or a longer minimum filter.** A shallow shared queue delays by 40 ms, less than a busy edge.
  No filter on one delay separates them.
- **The time for which the edge held the request** (`ht` of CMSD). It gives a round trip without any clock, but the edge
  does not know how long a request lay unread, and a cache would replay one viewer's value to others. Not built.
- **The edge's send time**, as `Server-Timing: sent;dur=N` on playlists: 26 bytes each. Arrival minus send time, less its
  minimum, is the link's queue, as in LEDBAT. Only differences are used, so the clocks need not agree. A cached copy has
  an old send time, which gives the earlier behaviour. **Chosen.**

Simulated on the tuning half, mean of two seeds, in kbit/s. Each row adds to the one above.

| Change | Idle | Edge 50 ms | Edge 100 ms |
|---|--:|--:|--:|
| None | 2,920 | 1,010 | 539 |
| The congestion limit uses the link's lag | 2,954 | 2,813 | 2,107 |
| Outstanding parts are allowed the peak server delay before they count as a backlog | 2,956 | 2,862 | 2,490 |
| A playlist that waited behind a late part is excused that wait; a longer memory of the peak; a part is due only after the server delay (`b0979c4`) | 2,971 | 2,963 | 2,795 |
| Requests are sent earlier by the mean server delay | | 2,929 | 2,715 |

Excusing every playlist that follows a later one, whether or not it arrived right behind media, gave 2,995 and 2,836
but hid real queues: crowds behind a busy edge switched a third more often. Widening the request window by the peak
server delay lost 0.05 to 0.27 points of deal reach, since more bytes are then stuck in an outage.

## The first version collapsed on a saturated machine

`b0979c4` excused all server delay. With 3,400 viewers on four cores, more than they could serve at full bitrate, the old
player kept 93.9 to 94.5% of deal reach at 880 to 1,440 kbit/s, and the new one fell to 74 and 81%. The old player's
mistake had been the only thing that shed load. It had also lengthened the round trip by which requests are sent early,
so the new one's requests reached the edge after their parts. The simulator showed neither, because its edge's delay does
not depend on the load.

Since `a4676f1` the request timing includes the server delay again, and delay beyond 300 ms counts as congestion. A
bound of 200 ms cost a fifth of the bitrate at 100 ms of jitter.

That was not enough at 6,000 viewers on the same cores. The crowd then held the delay at the bound, and viewers who joined
late waited behind those who played. Since `c0bf53a` the mean server delay above 90 ms counts as lag too. One run each, and
two without a bound; all are invalid as measurements, because the generator was overloaded:

| Player | Deal reach | kbit/s | 94% play from | Simulated, edge 50 ms | Edge 100 ms |
|---|--:|--:|--:|--:|--:|
| Old | 90.4% | 1,192 | 20 s | | |
| No bound on the mean | 75.5%, 79.3% | 1,689, 1,890 | never in 45 s | 2,963 | 2,784 |
| 70 ms | 80.3% | 1,379 | 30 s | 2,906 | 1,641 |
| **90 ms** | 79.2% | 1,441 | 35 s | 2,941 | 2,331 |

The old player is still the better one on a saturated machine. Bitrate is no longer a cheap form of admission control,
so an edge's viewer limit has to be set below saturation.

## A late client

The send time does not cover a client that reads late. With 50 ms at the edge and up to 50 ms more at the client,
`b0979c4` reached only 2,117 kbit/s. Subtracting a noise floor from each sample was no better than raising the
threshold of the mean lag from 21 to 42 ms, which gave 2,813. Crowds tolerate that threshold because the limit now falls
faster under lasting congestion ([player-crowd.md](player-crowd.md)).

## The load generator's lateness

The stream-level shaper starts a response's modelled journey when the generator reads it, so a late read looked like
a slow link. The model stands for the edge's socket, so it now also supplies the send time: when that socket accepts the
playlist. The generator's lateness thus counts as server delay. It is still charged to latency and deal reach, and no
header is decoded. `vaselka play` and the packet-level shaper read the real header.

## Result on real sockets

3,000 viewers of the reference mix on four channels, for 46 s, with the cluster on the same four cores of a shared AMD
EPYC virtual machine. Both players ran alternately on the same servers and load generator. `simulate` gives 94.59% at
3,102 kbit/s for this scenario. Four of the six runs exceed the 20 ms bound on the generator's timer delay, which is the
condition under test.

| Player | CPU | Socket delay p99 | Timer delay p99 | Deal reach | kbit/s |
|---|--:|--:|--:|--:|--:|
| Old | 59%, 61%, 66% | 140, 150, 140 ms | 19, 22, 21 ms | 94.58%, 94.63%, 94.62% | 2,868, 2,805, 2,800 |
| `c0bf53a` | 72%, 76%, 58% | 190, 160, 120 ms | 26, 22, 18 ms | 94.54%, 94.50%, 94.58% | 3,095, 3,095, 3,094 |

With 4,000 viewers, at 90% CPU and a p99 of 440 ms, `c0bf53a` gave 93.4% at 2,728 kbit/s. The old player gave 94.6% at
2,233 kbit/s and 79% CPU.
