# How the player fetches

## Problem

A part exists 500 ms after its first frame was captured and must be on screen by 3 s, so the network has 2.5 s. A
player that asks for a part only after a playlist has listed it spends a round trip on every 200 ms of media. A player
that asks for a lot in advance fills a queue that it cannot empty: bytes that have left the edge cannot be cancelled.

All figures are simulated: 310 traces, reference mix, mean of four seeds, one change at a time from the chosen design
(94.80% at 3,090 kbit/s). The mean of four seeds varies by about 0.02 points.

## Hinted parts against the chunked segment

| Option | Deal reach | kbit/s | Median stall ratio |
|---|--:|--:|--:|
| One listed part at a time, as hls.js | 93.89% | 2,899 | 1.31% |
| One part at a time, up to the hint, as ExoPlayer | 93.96% | 3,006 | 1.29% |
| The chunked segment, as dash.js | 94.62% | 3,041 | 0.87% |
| **Parts requested one round trip before they exist, within a window** | **94.80%** | **3,090** | **0.71%** |
| The same, one second before they exist | 94.78% | 3,041 | 0.69% |
| The same, with a window of 60 kB plus 1 s | 94.10% | 3,068 | 0.85% |

The chunked segment needs a fifth of the media requests, but it is a window of a whole second that the edge keeps
filling during an outage. All four modes are in `fetch.go`, because the baselines use them.

Requests beyond the hint use predicted URLs. That is not HLS, but it works through any cache, since the edge holds such
a request and answers 404 if the part will never exist. It is what keeps up with a 320 ms round trip, and what lets a
new connection ask for media without waiting for a playlist.

## The first design collapsed on slow links

The first player (`b4c450b`) cancelled a segment once it was past its deadline and requested the next one. On a
150 kbit/s link the cancelled bytes still had to cross, their replacements were late in turn, and some 3G traces had a
deal reach of 0 against a ceiling of 40%. The handshakes of its reconnects queued behind the same bytes. Since then the
lowest rung is never cancelled: the player skips only when it makes a new request, and the window follows the measured
rate. On the tuning half, that took the mix from 93.52% to 94.04%, and the 3G set from 7.2 to 3.6 points under its ceiling.

| Detail | Without it |
|---|--:|
| Skip to a later segment when this one cannot be on time | 93.92% |
| Send a playlist request ahead of a late, unlisted part. Otherwise the part waits, unplayable, for a playlist that is queued behind more media. | 94.74% |
| Ignore the rate of a part that an outage delayed. Otherwise the player skips over a second that it could have shown. | 94.77% |

## Abandoning and refetching on the lowest rung

| Option | Deal reach | kbit/s | Median stall ratio |
|---|--:|--:|--:|
| Never | 94.68% | 3,014 | 0.81% |
| Cancel everything outstanding | 94.79% | 3,091 | 0.78% |
| **Keep up to 200 kB that is already on its way, and refetch behind it** | **94.80%** | **3,090** | **0.71%** |

I expected this to be the largest gain, and it is one of the smallest. A socket holds up to 80 kB that a cancel does not
remove, and in an outage the cancel itself does not get through. Those bytes arrive anyway, so they may as well be played.

## Reconnecting against waiting for TCP

After heavy loss the old connection's retransmission timer has doubled, so it can stay silent for as long again as the
outage. The player races new connections against it, and keeps whichever delivers first. Counts exclude the two
connections of startup.

| Option | Deal reach | Attempts per viewer-minute | Completed handshakes per viewer-minute |
|---|--:|--:|--:|
| Wait | 94.11% | 0 | 0 |
| An attempt every 150 ms | 94.80% | 12.7 | 0.20 |
| Every 450 ms | 94.80% | 5.8 | 0.19 |
| **Every second** | **94.80%** | **3.2** | **0.19** |

Nearly all attempts are SYNs sent into an outage. Those that do reach a server were another matter: when every edge
answered 503, 24,000 players opened 18,000 connections a second. Such attempts now back off to 8 s, and a player stays
on an edge that still answers (`TestServiceOutageCausesLessLoadThanPlayback`).

## The edge's socket

| Setting | Deal reach | kbit/s |
|---|--:|--:|
| **BBR, 16 KiB unsent limit** | **94.80%** | **3,090** |
| CUBIC | 94.74% | 3,103 |
| 128 KiB unsent limit | 94.78% | 3,091 |
| No unsent limit | 94.77% | 3,090 |

The send buffer hardly matters, because the player's window already bounds it. TLS records matter a great deal. While a
playlist shared its record with the first 16 kB of the part behind it, the player took that delay for a queue and for
the live edge: 94.18% at 2,808 kbit/s. The edge now ends a record with each response.

## Tried without a gain

These were measured on earlier versions, each against its own control, and were not committed.

| Idea | Change in deal reach |
|---|--:|
| Minimum retransmission timeout of 30 ms, maximum of 1 s, or linear timeouts | -0.04 to 0 |
| A window sized by the peak rate, so that loss does not shrink it | -0.07 to -0.03 |
| A window that shrinks while nothing arrives | -0.02 to +0.01 |
| A new connection after each abandoned segment | -0.02 |
| A new connection whenever parts lag and its handshake is quick | -0.22 to -0.05 |
| A longer lookahead on the lowest rung | -0.01 |
| Fewer playlists on slow links | -0.01 to 0 |

Duplicating requests on two connections was not built. Squaring every loss rate, which is more than it could achieve,
gains 0.21 points.

## Requests during a marked loss

A gap in one rung's playlist may be that rung's alone, so the player tries the segment on the other rungs. It first
pipelined all five parts on each of them. Ten gap segments then cost 211 requests, twice the rate of playback, and a zone
loss at 500,000 viewers produced 12.9 million 404 answers while the edges were least able to serve them. The first part
of a gap segment is now tried alone, and the same ten segments cost 73 requests.

That change exposed a livelock, which the property test found within 1,500 cases. With the two lowest rungs absent, the
player abandoned a late part for a lower rung, was sent back to the same rung, and requested no playlist because a listed
part was outstanding. A request is now abandoned only for a rung that is not absent, and a gap part does not hold back
playlists. 25,000 further cases pass.

## CPU per part

The player is about 6% of a load generator's profile, and no function of it is over 0.5%. The second largest was the binary
search of the playlist, which now runs backwards from the newest part. With that and the send time, `BenchmarkPart` took 1.38,
1.83 and 1.18 µs, against 1.79, 1.71 and 1.71 µs before, in alternate runs on a busy machine.

## Every situation and its response

This is the state at `27bc0500`.

| Situation | What the player does |
|---|---|
| Start | Begins on the lowest rung, about 2 s behind capture. |
| Steady link | Slows to 0.96x until it is 2.9 s behind capture. It holds a blocking request for a delta playlist, and requests each part one round trip before it exists. |
| A part is over 0.4 s late | Slows to 0.96x up to the deadline, and catches up at 1.1x afterwards. |
| The link has never had 1.5 Mbit/s within a round trip of 150 ms | Knows its latency less exactly. It plays 2.45 s behind capture, or 2.8 s for 3 minutes after a late part. |
| The source delay exceeds 300 ms, or is not measured | Has a shorter buffer, and so needs more spare capacity for each rung. |
| A part is over 1.1 s late | Refetches the segment on the lowest rung, or skips to a later one. It keeps its rung for up to 1.5 s if timely answers show that the edge waits for the part. |
| After a stall, or a time in the background | Skips to the oldest frame that is still within 3 s. While parts are over 1.2 s late, that waits for up to 3 s. It never goes backwards. |
| The link improves | Takes a large, safe step up at once, and a marginal one only after the link has held for a while. A high rung needs more spare capacity than a low one, and steps take longer for about a minute after an outage. After a dip of a fast link, the top rung is back within about 10 s. |
| A calm scene uses a fraction of the declared bitrates | Judges the rungs by the sizes of its recent parts, unless the link has had an outage. |
| A link that many viewers share | Lowers its own bitrate limit while playlists arrive late, and raises it slowly. |
| The edge sets a bitrate ceiling | Obeys it from the next segment. When the ceiling rises, the player steps up as it does at the start. |
| Busy edge | Keeps its bitrate. `Server-Timing` shows how much of a playlist's delay arose before the edge sent it, and the player does not blame its link for up to 300 ms of that. If that delay averages over 120 ms, it moves to the backup edge, provided that the backup is earlier by a round trip. |
| Distant edge | Counts the time from the writer to the edge, which `Server-Timing` gives, as part of its latency. Its buffer is that much shorter. |
| On a CDN | Sends only URLs that other viewers send too, apart from its first playlist request and its reports. It compares a CDN whose playlists are 250 ms late with the backup, and moves if that is earlier. |
| Edge killed, draining or overloaded | Connects to the backup at once, and then asks the router. |
| 503 with `Retry-After` | Sends that edge's connection no request for that long, unless the edge is only waiting for the next part. Repeated refusals for overload raise the pause to 3 s, so a refused player sends under one request a second. |
| No edge is reachable, but the router is | Tries each edge once a second. It asks the router for other edges at intervals that double up to 32 s. |
| No server is reachable | Tries three times a second for 100 s, and then once a second. |
| Nothing arrives for 650 ms plus one round trip, as with a paused edge, an outage or a new address | Keeps the connection, and opens another every second to race against it. It uses the backup only if its own edge has still not answered after 250 ms plus one handshake. |
| No new part for 900 ms, or for 1.6 s after `503 not-ready` | Moves to the backup edge if that has a newer part. If no edge has, the player stays, and the time between its attempts grows to 8 s. |
| Neither edge answers 300 ms later, or both answer `503 unconfirmed` | Uses the third edge, in another region, if the router has listed one, and stays there while that edge waits for the channel's next writer and the own is silent. From there it tries the primary and the backup in turn, at least every 40 s. |
| `503 rung-shed` | Starts the segment again on the lowest rung, and then keeps to the edge's ceiling. |
| Repeated failures | Limits its retries, with a budget of three further connections while one is open. Once that is spent, each new attempt waits up to 3 s longer, and the player stops moving between edges. The budget refills after 2 s of timely parts, or by one connection a minute. |
| Playing from the backup after a failure | Tries the primary after 2, 6 and 14 s, unless it refuses, and returns if it is current. |
| `ChangeChannel` | Keeps its estimates, so it need not start on the lowest rung. It stays on its edge if that has viewers of the new channel and sets no ceiling, and otherwise asks the router on a connection that it keeps. While no router answers, it uses its edge for any channel. |
| `Prefetch` | Finds the channel's edge in advance and connects to it, with at most three small requests every 3 minutes. The picture then takes two round trips, and a keyframe. It loads no media, and nothing under a ceiling. |
| A rung lacks a part | Uses a lower rung for four segments. It uses a higher one only for a segment that all lower rungs lack, and holds the picture if that one is above `MaxBitrate`. |
| The host's ladder changes | Notices it in the media playlist, and gets the new multivariant playlist from its edge. Rung indexes may change, and init sections are then delivered again. |
| The source is too late for the deadline | Plays with an ordinary buffer behind the source, and skips nothing. It returns to the deadline as soon as the source does. |
| Gap, discontinuity, new timeline, end | Holds the picture until the next media is at the target latency, or finishes its buffer and closes. It does not start on a broadcast that has ended. `Status` has `IsHostAway`, and the running deals in `Cues`. |
| The router names another stream, as after a recovery | Joins again. Positions may then be lower, and init sections are delivered again. |
| A cue changes or ends early | Reports it at its frame, or 3 s after that frame's capture if the picture is later, or when it leaves the channel. A running cue that has left the playlist, as after a long outage, ends with the reason `unlisted`. |
| The picture is over 3 s old, as during the host's absence | Cues follow the deadline instead of the picture. Display those of `Status.Cues` for which `IsActiveAt(status.CueDate)` is true. |
| No playlist that was requested in the last 3 s | `Status.Cues` is empty, because a deal may have sold out. |
| 403 or 404 for a playlist | Sets `Status.RefusalStatus` and retries with backoff, or about every 2 s if the channel exists and has no broadcast. Your application decides when to stop. |
| Viewing time | Reports to its edge, every 5 s, how much of it was within the deadline by its own estimate. |
| Wrong wall clock | Nothing: it reads none. |
