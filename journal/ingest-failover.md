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

The second version (4db4714) scaled the timeout with the longest recent commit delay, and doubled it whenever the same
writer answered after a timeout. It also backs off after three short connections, and skips the entries that the writer
holds. These changes were measured only together. It failed the fault suite: a 320 ms pause of a writer raised the
timeout, and a real pause 4 s later took 882 ms to fail over, against a target of 800 ms.

The third version (4b19cfc, chosen) uses the least of the last ten commit delays, and doubles only for a second false
timeout within 5 s. One stall then changes nothing.

Six channels need 61 Mbit/s. The ingest ports were shaped for about 40 s, with one run per figure:

| Ingest link | Reconnections: first, second, third version | Gap segments: first, second, third |
|---|---|---|
| 66 Mbit/s, 100 ms queue | 0, 0, not run | 0, 0, not run |
| 55 Mbit/s, 400 ms queue | 0, 1, not run | 0, 1, not run |
| 40 Mbit/s, 400 ms queue | 19, 21, 19 | 20, 8, 25 |
| 90 Mbit/s, all packets dropped for 350 ms every 2 s | 124, 8, 48 | 15, 0, 0 |
| The same, repeated | 120, 13, 47 | 7, 0, 1 |

The wrong guess was that a full queue causes false timeouts. It does not: heartbeats are late, but still 50 ms apart.
Only bursts of loss cause them, and there the reconnections turned outages that TCP survives into lost media. On a link
that is simply too slow, every version skips to live when its backlog is 6 s old, and none is clearly better.

The price is a slower reaction to a pause shortly after repeated false timeouts: 600 ms, decaying to 300 ms in 7 s.

## Which origin is next

Taking the addresses in turn cost a forwarded encoder 869 ms for a paused writer, against a target of 800 ms: its next
address was that writer, so it waited 300 ms twice. It now returns to its forwarder, which has just proved to be alive.

A redirect to the writer would save the forwarded traffic, but fails when only the encoder cannot reach the writer.
So an origin forwards, and the encoder dials the writer after 5 s and moves only if that succeeds.

## Failover during an overload

After a zone loss with 2,000 channels, encoders made 6 to 8 attempts each, and caused 100 to 270 needless takeovers per
10 s for a minute. Reading the code gave four causes. Only the first was reproduced.

**The encoder timed out on its own stall.** When a process resumes, Go can run an expired deadline before it polls the
socket, so the read fails although heartbeats are waiting. A deadline that fires over 20 ms late now gives the read
another 100 ms, on every `wire` connection. 16 channels were stopped four times for 400 ms, in three alternating runs.
The later version has all four changes, and the second can have raised its timeout:

| Stopped | Reconnections before | After | Takeovers before | After |
|---|---|---|---|---|
| The encoders | 27, 9, 7 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| The encoders and all origins, as when a host withholds the CPU | 44, 41, 50 | 3, 3, 4 | 2, 1, 2 | 0, 0, 1 |

**A needless takeover hid its false timeout.** The timeout doubled only if the same writer answered afterwards, so it
never grew while takeovers succeeded. It now also follows the silences that did not reach it: twice the second longest
in 5 s. The longest alone would repeat the second version's failure after a single pause.
That term was at first unbounded. In `origin-pause.yaml`, three short pauses raised a timeout to about 0.9 s, and the next
long pause then left 1,124 ms between parts, against a target of 800. The term now ends at 450 ms, and false timeouts no
longer double it.

**A slow takeover recruited competitors.** An origin refused after 1 s, and the encoder's next origin started another
takeover, with its own etcd writes. The refusal `pending` keeps the encoder at the first one.

**Every channel replayed its backlog at line rate.** 4 s are 5 MB, which the writer sends to two stores and each
subscriber. A replay now sends 1 s at once, which covers any normal takeover, and the rest at twice real time. A 4 s
backlog thus takes 3 s to reach the live edge. Discarding it would be faster, but loses frames that a host has delivered.

## One estimator and one backoff

The rules above had grown to three estimators, two backoffs and nine named durations. They also missed a case: with 450 ms
added to an origin's traffic, its adapter's 400 ms dial timeout reached no other origin, and its RTMP channel was down for 18 s.

Commit 64724b4 replaces them with the RTO of RFC 6298 over the longest silence of each second, which doubles when an attempt
times out, and one exponential backoff. Two named durations remain. Its parent holds the earlier design. One run each, on
the same later commit with and without it, on an idle machine. No run lost a frame:

| Scenario | Longest interval between parts: before, after | Faults over their target: before, after |
|---|---|---|
| `origin-crash.yaml` | 278 ms, 282 ms | 0, 0 of 30 |
| `origin-pause.yaml` | 602 ms, 605 ms | 0, 0 of 31 |
| `writer-partition.yaml` | 1,069 ms, 1,548 ms | 8, 12 of 35 |
| `ingest.yaml`, writer faults | 1,056 ms, 602 ms | 1, 0 of 13 |

Partitions miss their 800 ms with both designs, and more often with the new one; the cause is not known. On a busy machine,
`host.yaml` lost the same frames with both, and the slow origin's channel was down for 3.9 s, against a target of 3 s. A new
connection needs four one-way delays and then a keyframe, so only keeping the old one would help. Comparisons at a run queue
of over 100 were all invalid, and the shaped ingest links of the table above were not run again.

## Short connections are not an overload

That backoff ended only after a connection had lasted 4 s. Three origins that restarted in quick succession therefore looked
like an overload, which also cuts the replay from 4 s to 1.5 s. The first answer was a sleep in the upgrade test and a wait in
the procedure (6719253, 9748af5), which only hid it.

An acknowledgement now ends the backoff, because it proves that the whole path works. A connection counts towards overload only
if it committed nothing, or timed out within 5 s. The upgrade test passes without its sleep.

RFC 6298 alone had also let one pause of 300 ms raise the timeout to 331 ms, and its test was loosened to allow 450 ms. The
estimate is now capped at twice the second longest of the last five samples. One stall of any length changes nothing, and the
test demands exactly 300 ms again. Recurring silences raise the timeout within the same number of false timeouts as that test
allowed before.

## Irregular stops

With every process stopped irregularly for half of the time, the smoothed timeout stayed below the next silence, and 60 encoders reconnected 300 to 600 times
in 45 s. When three of the last five samples exceed 200 ms, the timeout now goes to its maximum of 2.4 s. Single faults are too far apart for that.

| Longest stop | Connections, the first 60 included: before, after |
|---|---|
| 1.5 s | 356, 278 |
| 3 s | 661, 593 |

These are one run each on a busy machine, so the gain is small and uncertain. Stops of 3 s exceed the maximum. Most reconnections reach the same writer
through a forwarder, and repeat nothing that it holds.

## A replaced session must not return

An independent check paused a WHIP host's ingest node for 8 s. The page moved to another node. The first node then woke, retried its session until the
new one had been silent for a second, and published five frames that were 8.8 s older than their predecessors. That violates P4.

| Option | Assessment |
|---|---|
| The writer compares dates | Not built. Two ingest nodes' wall clocks need not agree. |
| The publisher discards its backlog after a refusal as busy | Not built. Every quick reconnection gets that refusal, and would lose its first keyframe. |
| The writer remembers the sessions that it has replaced (806a0b4) | It fixed the case, but a takeover erased the list, which a test showed three times out of three. |
| **A hello says that its session has committed frames** | Chosen. The log holds only the newest session, so any other one there is later. No node keeps any state for it. |

A session that has committed nothing cannot be told from a new one. A pause in about its first second can therefore still reorder its frames.

## Silent origins leave the rotation

Attempts were serial, and each timeout doubled the next. A writer that recovered while its encoder waited 2.4 s for a paused origin marked the host as away after 1.5 s (STATE-261).

| Option | Result |
|---|---|
| No doubling while any origin answers | An encoder between a near origin that refuses it and a working one with a round trip of over 300 ms never connects. |
| Concurrent attempts | Not built. Each hello can start a takeover, and they would compete. |
| **A silent address is skipped while a probe without a hello waits for it** | Chosen. Only a slow probe doubles the timeout. |

In virtual time, with one paused and two partitioned origins, the encoder reached the recovered origin after 3.2 s before, and within 0.6 s for each of 48 outages after
(`TestSilentOriginsDoNotDelayTheReturnToARecoveredOne`). The cost is one more handshake for each attempt that times out; while all origins are silent, probes replace the attempts.

The same symptom had a second cause, which showed in 5 of at most 1,800 runs of a cluster in virtual time: the backoff of up to 450 ms followed every attempt, also a refused
connection. With three stopped origins, a round took up to 1.8 s. An attempt that opens no connection is now followed by a delay only once per round
(`TestStoppedOriginsDoNotDelayTheReturnToARecoveredOne`).

## The native encoder's timeouts

This is the state at `27bc0500`.

The origin sends a heartbeat after 50 ms without a message, and the encoder after 500 ms. After an acknowledgement the origin waits for 155 ms, or 210 ms without viewers, if the hello allows that.

The encoder keeps entries until they are acknowledged. If its connection is reset, or is silent for 300 ms (after an acknowledgement 370 ms, or 430 ms without viewers), it connects to the next
origin at once. That origin forwards the connection to the writer, or takes the channel over if the writer does not answer. An
encoder that is being forwarded connects directly to the writer after 5 s.

An origin that does not answer an attempt is skipped until it answers a probe in the background, so it delays no attempt at another.
If silences recur, or such a probe is slow, the 300 ms timeout grows to at most 2.4 s, as TCP's does in RFC 6298. After three failed attempts in a row, the
encoder backs off between attempts until it gets an acknowledgement. It sends a new writer up to 4 s of unacknowledged frames: the
first second at once, and the rest at twice real time.

With regions, the encoder keeps to the addresses of the first region that answers, and probes the others after a failure. It moves to the nearest
when its own region's origins are all silent or stopped, answer `isolated`, or have not accepted it for 10 s.
