# MEDIA-602: a primary stream that is seconds late stays on the air (open)

**Found by** a review of [the design](../backup-streams.md).

**Symptom.** On an uplink with 70% of its bitrate, the primary fell behind without limit, while a timely backup stood by. No viewer could see a deal in time.

**Cause.** The writer switched only if no part was completed, and a slow stream keeps completing parts.

## The attempt

Commit 7b67d080 has the code, and its tests. Each batch of an ingest node has its frames' age, and its signature has the source delay. Their difference is the queue before that node. A steady standby takes over once that exceeds its own by 3 s.
Its own comes from the age at which it first offers a keyframe, plus its lag. A switch back needs the same difference, so two streams on one slow uplink cause none.

| Rejected, on paper | Why |
|---|---|
| The age of the published frames at the writer | After a stall of the origins it is large too, and a switch would discard the backlog that the ingest node replays. |
| The whole source delay | A recording, which is a common backup, would replace a live encoder with a long lookahead. |
| A negative lag as evidence of a queue | Two encoders that play one audio file from their own start have one. |

**Cost.** The switch is a discontinuity. A standby holds 3 s, so it skips what lies between the last published frame and its oldest keyframe. As after any switch, the backup stays on the air, even if it is only a slate.

## Why it was undone

An independent test of the media path found that a waiting slate replaced a healthy primary for good. The primary was transcoded, with keyframes every 8 s, and its ingest node paused for 4 or 6 s as it connected.
The slate took over within 0.5 s of the show's start in 4 of 4 channels over RTMP, and in 3 of 3 over HTTP. Before the change, none of the 7 switched.

The node keeps the last keyframe interval of its backlog, and measures the delay after transcoding. So the first frames were seconds old while the transcoder caught up, and the writer acted on one such sample.

| Option, by reading | Why it is not enough |
|---|---|
| Require the excess to last for some seconds, without shrinking | A transcoder that lacks CPU time for that long satisfies it. So may timestamps that stand still in several short hiccups, which look like a queue that never drains; that was not reproduced. |
| Measure the delay before transcoding | It needs a new field from the ingest node, and still takes those timestamps for a queue. |

A false switch loses the rest of a healthy show, because nothing switches back. A late primary is still shown. The old bug is the smaller one.

## What a fix needs

Evidence of a queue in the uplink that timestamps cannot fake, such as an encoder's clock, or a switch back to a primary that has recovered.
A native encoder sends no signature, so the attempt did not cover it, nor a host at an ingest node of e70ce452.

**Tests.** `TestPrimaryThatStartsWithABacklogStaysOnTheAir` fails with the attempt. `TestKnownIssueLatePrimaryIsNotReplaced` shows the open bug.
