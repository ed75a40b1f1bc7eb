# MEDIA-607: a rung changed its size without its init section, and jitter got false marks (C8, K14)

**Found by** an independent test of hosts. K14 was a known issue.

## A rung changed within a segment

**Symptom.** In a broadcast that had begun as pass-through with segments of 2 s, a second of a transcoded rung had another size than its `EXT-X-MAP`.

**Cause.** The transcoder changes rungs at any second's keyframe, and the packager follows parameter sets only where a segment starts.

**Fix.** A transcoded session has segments of 1 s under any target duration. Telling the transcoder where segments start was rejected: that needs feedback from the writer, and a standby has none.

**Test.** `TestEachKeyframeOfATranscodedSessionStartsASegment`.

## Jitter that a capture buffer shares

**Cause.** [The window](../audio-holes.md) of 24 frames holds only two or three samples of such jitter, so its least value often rises by as much as after a loss.

**Fix.** After two backward steps between steady timestamps, which no loss causes, the window has 192 frames for a minute. The threshold stays, because raising it had hidden losses.

False marks from second 8 to 44 of a simulation, in four seeds:

| Buffer and jitter | Before | After |
|---|---|---|
| 200 ms, 50 ms | 0 to 1 | 0 |
| 200 ms, 100 ms | 2 to 8 | 0 |
| 500 ms, 100 ms | 12 to 16 | 0 |

**Cost.** In such a stream, a loss is marked up to 8 s later unless it is long. Before its jitter is known, a stream can still get a false mark: one in 4 of those 12 runs.

**Test.** `TestSharedJitterGetsNoMarkOnceItIsKnownAndHidesNoLargerLoss`.
