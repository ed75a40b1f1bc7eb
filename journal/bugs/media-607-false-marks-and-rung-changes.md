# MEDIA-607: a rung changed its size without its init section, and jitter got false marks (C8, K14)

**Found by** an independent test of hosts. K14 was a known issue.

## A rung changed within a segment

**Symptom.** In a broadcast that had begun as pass-through with segments of 2 s, a second of a transcoded rung had another size than its `EXT-X-MAP`.

**Cause.** The transcoder changes rungs at any second's keyframe, and the packager follows parameter sets only where a segment starts.

**Fix.** A transcoded session has segments of 1 s under any target duration. Telling the transcoder where segments start was rejected: that needs feedback from the writer, and a standby has none.

**Test.** `TestEachKeyframeOfATranscodedSessionStartsASegment`.

## Jitter that a capture buffer shares

**Cause.** [The window](../audio-holes.md) of 24 frames holds only two or three samples of such jitter, so its least value often rises by as much as after a loss.

**Attempt (d3cbe681, reverted).** After two backward steps between steady timestamps, which no loss causes, the window has 192 frames for a minute. The threshold stays, because raising it had hidden losses.

False marks from second 8 to 44 of a simulation, in four seeds:

| Buffer and jitter | Before | After |
|---|---|---|
| 200 ms, 50 ms | 0 to 1 | 0 |
| 200 ms, 100 ms | 2 to 8 | 0 |
| 500 ms, 100 ms | 12 to 16 | 0 |

**Why it was reverted.** An independent test of the attempt omitted two frames under 60 ms of jitter, and four under 100 ms. In each case 6 of 12 losses had no mark, and the audio stayed up to 91 ms early.
The drift is only clamped to the window's range. With 192 frames that range is the whole jitter, so a smaller loss moves nothing. The attempt's test had lost 200 ms, which is marked by its length alone.
An unmarked loss is worse than a false mark, so the false marks are open again.

**Not tried.** Comparing the minima of successive long windows. With buffers of 500 ms a window has eight samples, so its minimum still varies by a frame, and a mark would be up to 8 s late.

**Tests.** `TestSharedJitterHidesAtMostOneOfTwelveShortLosses`: the attempt hid 4 of its 12 losses, and the short window hides 1, as in e70ce452. `TestKnownIssueSharedJitterGetsFalseMarks` shows what is open.
