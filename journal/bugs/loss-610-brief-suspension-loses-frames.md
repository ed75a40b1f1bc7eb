# LOSS-610: A brief suspension loses frames

**Found in** the project's own runs: `cpu-limit`, and one with 2,000 channels whose origins dropped 405 frames [at its start](../where-the-time-goes.md).

**Symptom.** A channel that was suspended for 2 s lost frames, although its encoder keeps 6 s. So did a new broadcast that had waited for CPU time.

**Cause.** An encoder that had been told to wait replayed only 1.5 s. That replay starts between two keyframes, so the writer dropped the frames up to the next. Five broadcasts that started on saturated
origins dropped 285 frames this way, and none on idle ones. That fits the 405, whose run kept no evidence to prove it.

**Fix.** It replays its whole backlog if that has not overflowed, and otherwise 1.5 s as before. A writer admits a burst of 6 s of the highest bitrate instead of 4.

| Frames that origins dropped, one run each | Before | After |
|---|--:|--:|
| Five broadcasts wait for 3.5 s | 285 | 0 |
| 300 channels have a third of their CPU time for 2.5 s | 6,340 | 0 |

`cpu-limit` does not gain, because its shortages last for 15 and 20 s. Its recorded viewers lost 10,704 frames, against 6,240 at `c96e14b9`, in one run each. The deal reach was 70.8% against 68.8%,
and the longest interval between parts at half of the CPU time 2.9 s against 5.3.

**Cost.** A resumed channel is up to 6 s late at first, and needs twice its CPU time until it has caught up.

**Still open.** A longer shortage loses frames, such as that of a zone's loss whose survivors cannot carry its channels. Origins that cannot package a stream in real time cannot keep all of it with a bounded backlog.

**Test.** `TestPostponedPublisherReplaysAllFramesUnlessItsBacklogHasOverflowed`.
