# MEDIA-602: a primary stream that was seconds late stayed on the air

**Found by** a review of [the design](../backup-streams.md).

**Symptom.** On an uplink with 70% of its bitrate, the primary fell behind without limit, while a timely backup stood by. No viewer could see a deal in time.

**Cause.** The writer switched only if no part was completed, and a slow stream keeps completing parts.

**Fix.** Each batch of an ingest node has its frames' age, and its signature has the source delay. Their difference is the queue before that node. A steady standby takes over once that exceeds its own by 3 s.
Its own comes from the age at which it first offers a keyframe, plus its lag. A switch back needs the same difference, so two streams on one slow uplink cause none.

| Rejected, on paper | Why |
|---|---|
| The age of the published frames at the writer | After a stall of the origins it is large too, and a switch would discard the backlog that the ingest node replays. |
| The whole source delay | A recording, which is a common backup, would replace a live encoder with a long lookahead. |
| A negative lag as evidence of a queue | Two encoders that play one audio file from their own start have one. |

**Cost.** The switch is a discontinuity. A standby holds 3 s, so it skips what lies between the last published frame and its oldest keyframe. As after any switch, the backup stays on the air, even if it is only a slate.

**Tests.** `TestStandbyReplacesAStreamThatIsSecondsLater`, and `TestBackupStreamReplacesAPrimaryOnASlowUplink` in `e2e/ingest`.

## What remains

A native encoder sends no signature, and the writer cannot tell a queue in its uplink from one in the cluster. It is not replaced, nor is a host at an ingest node of e70ce452.
A queue that existed from the first frame and never changes is invisible without an encoder's clock.
