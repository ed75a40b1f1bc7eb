# LOSS-613: A native encoder's cue is dropped at a limit

**Found by** a review of the journal's assumptions.

**Symptom.** A cue was dropped above the rate of starts, while the playlists or etcd were full, and while a new writer had not read the used IDs. Only a counter said so.

**Cause.** A backend repeats a request that gets 429, but the native protocol has no answer for a cue.

**Fix.** The writer keeps up to 32 such cues for up to 50 s, and tries them after each commit. Each still starts at its own frame. They leave four starts of the burst to the admin API.
A cue that an encoder sends again after a takeover no longer counts towards the rate.

**Second fix.** A waiting cue was acknowledged, and held only in the writer's memory, so a takeover lost it: 8 of 24 in the test. The queue is now in the packager's state, which each record carries.
Its age is the duration of those records, so it needs no clock, and a takeover does not extend it.

| Rejected, on paper | Why |
|---|---|
| Leaving the cue unacknowledged | That holds back the acknowledgement of all later frames, and fills the encoder's buffer. |
| A second acknowledgement, for cues only | Released encoders do not know it, and the cue would still be lost with its encoder. |

**Third fix.** A new timeline lost the waiting cues, and the bounds dropped deals that viewers could still have seen. The first record that carries a cue now gives it its date, which needs neither the session nor
the timeline. A new timeline takes the cues of the newest lost record that it loads. A cue waits for as long as it runs, and the bound is 256 cues with 64 KiB of text.

**Cost.** While cues wait, each header grows by their text: up to 64 KiB, beside the 128 KiB that started cues may take. A writer of `e70ce452` ignores the field.

**What remains.** A flood beyond those bounds is dropped and counted (`TestKnownIssueFloodOfMarksIsDropped`): cues that arrive faster than they may start need an unbounded queue, or must stop the video.
A lost region takes its waiting cues along. Writing them to etcd is the load that the limits prevent, and impossible when etcd is the limit. A new timeline's writer that is replaced before it has loaded a record loses them too.

**Tests.** `TestEncodersCuesBeyondTheBurstWaitAndKeepTheirFrame`, `TestEncodersWaitingCueOutlastsItsWriter`, `TestEncodersWaitingCueOutlastsItsTimeline`, and `marks_test.go` in the packager.
