# How an encoder follows its writer

## Problem

A replacement writer must continue in the middle of a segment, with no frame lost or repeated, knowing only the last
committed header. The encoder must leave a dead writer within 300 ms, but not a live one that is merely slow.

## Resumption

Tracks are interleaved, so no single frame number separates packaged frames from queued ones.

| Option | Result |
|---|---|
| Resume from a decode time | A replay cannot be told from an encoder whose timestamps jump backwards. |
| Resume from the last keyframe | Sends up to 2 s again, 2.5 MB per channel, at the moment when a whole machine's channels move. |
| **Number the entries, and keep the next number of each track in every header** | Chosen. About one part is sent again. |

The state also holds the SPS and PPS, because a gap needs init sections and a replacement may have no encoder.
`TestTakeoverProducesIdenticalRecords` requires the same bytes with and without takeovers at random frames.

A writer that does not know the session, as on a new timeline, is sent nothing that an earlier writer was sent. Those
frames may be committed although their acknowledgement was lost.

## The silence timeout

The first version used a fixed max(300 ms, 3 handshake times), and sent its whole backlog on each connection. In a
rehearsal with saturated links between machines, encoders started 643 takeovers on one origin in 90 s. Commit 2675cfc
holds that version.

The second version (4db4714) scales the timeout with the measured commit delay, doubles it when the same writer answers
after a timeout, backs off after three short connections, and skips the entries that the writer holds. These four
changes were measured only together. Six channels need 61 Mbit/s; the ingest ports were shaped for about 40 s:

| Ingest link | Reconnections, before | After | Gap segments, before | After |
|---|---|---|---|---|
| 66 Mbit/s, 100 ms queue | 0 | 0 | 0 | 0 |
| 55 Mbit/s, 400 ms queue | 0 | 1 | 0 | 1 |
| 55 Mbit/s, 50 ms queue | 0 | 1 | 0 | 2 |
| 40 Mbit/s, 400 ms queue | 19 | 21 | 20 | 8 |
| 90 Mbit/s, all packets dropped for 350 ms every 2 s (two runs) | 124, 120 | 8, 13 | 15, 7 | 0, 0 |

The wrong guess was that a full queue causes false timeouts. It does not: heartbeats are late, but still 50 ms apart.
Only bursts of loss cause them, and there the reconnections turned outages that TCP survives into lost media. On a link
that is simply too slow, both versions skip to live when their backlog is 6 s old.

The price is a slower reaction to a pause shortly after a false timeout: 600 ms, decaying to 300 ms in 7 s.

## Which origin is next

Taking the addresses in turn cost a forwarded encoder 869 ms for a paused writer, against a target of 800 ms: its next
address was that writer, so it waited 300 ms twice. It now returns to its forwarder, which has just proved to be alive.

A redirect to the writer would save the forwarded traffic, but fails when only the encoder cannot reach the writer.
So an origin forwards, and the encoder dials the writer after 5 s and moves only if that succeeds.
