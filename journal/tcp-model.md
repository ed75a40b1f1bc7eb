# A TCP model that is cheap enough for millions of viewers

## Problem

The player is tuned in virtual time, and the load generator must shape thousands of viewers per core. Both need to
know when each byte reaches a phone. Most avoidable misses happen in the seconds after an outage, which TCP decides:
the queue that must drain, the retransmission backoff, the collapsed window. A fluid model has none of these. The
target was 0.5 points of deal reach and 10% of bitrate against the kernel per trace set, at a few microseconds per part.

## Design

- **One path for both shapers.** `shaper.Path` answers "when does this packet arrive?". The TUN device asks it for
  real packets, and the model for its own. Any difference between them is therefore a difference in TCP.
- **A packet's fate is known when it is sent.** The queue is a position on the trace's cumulative capacity, the path
  never reorders, and acknowledgements are never lost. So a link needs no events, bursts are acknowledged in order,
  and RACK reduces to "everything before an acknowledged burst that did not arrive is lost". After a timeout nothing
  has to be marked: if the next acknowledgement is for an earlier burst, the timeout was spurious.
- **The real algorithms, on bursts.** We wrote BBR and CUBIC from their specifications and Linux's behaviour, with no
  fitted constant. A burst ends at the first and the last packet of each response, because those are the times that
  a player measures.

## How large may a burst be?

All 310 traces in `simulate`. The cost is `BenchmarkPart` (one playlist and one 70 kB part), on a shared machine.

| Burst limit | Cost per part | Our player | hls.js baseline |
|---|--:|---|---|
| Single packets or pairs (1 ms) | 16.8 µs | 94.71%, 3,176 kbit/s | 36.8%, 2,945 kbit/s |
| **20 ms and a quarter of the window** | 1.3 µs | 94.78%, 3,170 | 35.4%, 2,928 |
| 40 ms and half of the window | 0.8 µs | 94.73%, 3,159 | 35.8%, 2,791 |
| 80 ms and half of the window | 1.0 µs | 94.74%, 3,134 | 35.7%, 2,717 |

Our player hardly notices, but coarse bursts cost the hls.js baseline 5 to 8% of its bitrate, which would flatter us.
We kept 20 ms. On a machine full of shaped viewers, the model and the accounting take 14% of the CPU, mostly in cache
misses, so coarser bursts would save little there.

## Calibration, and what it found

We first compared TCP alone (`e2e/calibration`): a part every 200 ms at 60% of each trace's capacity, for 100 s.
The figure is the share of parts that arrive within 2 s, with BBR.

| Set | Kernel | First model | After the fix |
|---|--:|--:|--:|
| `ghent-4g` | 97.02% | 96.72% | 97.02% |
| `lumos-5g` | 95.14% | 94.60% | 94.75% |
| `mahimahi-3g-4g` | 84.59% | 83.43% | 84.73% |
| `norway-3g` | 72.89% | 72.89% | 73.26% |
| `nyu-mets-4g` | 92.56% | 92.22% | 92.58% |
| `ucc-5g` | 90.88% | 89.90% | 90.69% |

CUBIC agreed within 0.3 points at once. For BBR, the traces with the largest differences showed the model crawling
for 8 s after an outage that the kernel left at once. To end PROBE_RTT "after one round trip", we had waited for the
latest RTT sample, which after an outage is the outage's length. It now waits for a round of packets. The same commit
added the kernel's pacing credit; we did not measure the two separately. Most of the remaining `lumos-5g` difference
is one trace, in which the last doubling of the timeout fell just before or just after the end of a 27 s outage.

With the player on top, the first full comparison was within 0.07 points and 1.3% on every set. Three other seeds move
the model's own figures by up to 0.3 points on the smallest set. Over TLS the first model was wrong, and so was the
edge (tls-records.md). docs/simulation.md has the current tables.

## What real TCP does that we had not expected

- **The client times out too.** Its requests are not lost, but their acknowledgements are. About 0.6 s into an outage
  its window is one packet, so cancels and requests for a lower rung reach the edge only afterwards.
- **Two kinds of outage.** After zero bandwidth, the connection resumes at once, but first delivers its stale queue.
  After total loss, the queue is empty, but the backoff can keep it silent for as long again as the outage.
- **`TCP_NOTSENT_LOWAT` is coarse.** The kernel checks it once per buffer of up to 64 kB, so a limit of 16 KiB still
  accepts a whole 480p part.

The first and the last are from our knowledge of Linux's source; we checked them only through the totals above.

## Crowds

5,000 viewers on one link take 122 s of one core for 120 s, and 500 take 5 s: 2.4 times the cost per viewer. The queue
needs all packets in order of time, so successive events belong to different viewers, and the profile is cache misses.
Huge pages gave 21.7 and 21.7 s against 20.5 and 28.4 s, which is noise. Splitting the link into independent slices
would be faster, but is no longer one queue. We tune on small crowds and confirm on large ones. The size matters:
with one early player, 500 viewers switched 26 times a minute and 5,000 only 10 times.
