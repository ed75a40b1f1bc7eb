# MEDIA-180: Rungs have gaps after a pause

**Found by** the seeded comparison for [MEDIA-72](media-72-late-b-frames-are-reordered.md).

**How it showed.** All rungs of a host's ladder paused and resumed together, and some had gaps until their next keyframe: 118 of 265 simulated pauses at 30 frames/s.

**Cause.** Held pictures are 200 to 300 ms behind real time. The first rung to resume filled that interval at once, and so was over 300 ms ahead of the others,
whose pictures were next in the input. They counted as stalled.

**Fix.** For 300 ms, the interval that a rung has filled does not count as its lead. 21 of the 265 pauses then had a gap, and none of the 85 whose rungs have equal B-frames.

**Rungs with different B-frames.** These had five more causes, all from treating each rung alone.

| Cause | Fix |
|---|---|
| A rung whose pictures waited for the end of the pause counted as stopped, and was not held. | What a rung has received decides. The others wait 300 ms longer for such a rung. |
| The rungs' skip pictures started at different times, and one spanned a whole short part. | The rungs are held up to the same time, with the same boundaries. |
| Late pictures caught up from different starts, so keyframes differed at a discontinuity. | A picture takes the time that another rung gave to its own. |
| At low frame rates, one read advanced a rung by over 300 ms. | That is no lead either. |
| The normalizer shifted only some late rungs forward. | The others follow at their next picture. |

Of 1,410 seeded pauses and delays of ladders at 30 frames/s, 146 had a gap on one rung, and 7 have now. At 2 to 15 frames/s, it is about 60 of 1,900 instead of 333. About 30 of all 15,000 runs have more gap parts than before.
The next table counts the gaps in 75 parts of one rung on the real system, for a recording that pauses every 2.4 s, with one run each over SRT and as MP4.

| B-frames of the two rungs | Before | First fix | Now |
|---|---|---|---|
| 0 and 0 | 23, 0 | 0, 0 | 0, 0 |
| 0 and 3 | 0, 0 | 18, 0 | 0, 0 |
| 0 and 8 | 22, 19 | 30, 19 | 0, 0 |
| 3 and 3, at 5 frames/s | 21, 44 | 2, 46 | 0, 21 |
| 0 and 8, at 10 frames/s | 63, 47 | 63, 47 | 63, 0 |

**Still open.** A group that lasts over 600 ms and spans a pause keeps its rung too far behind: `TestKnownIssuePauseOfALadderWithBFramesListsAGap`. Waiting for it would delay all rungs' parts.
A keyframe among the first few late pictures can also differ between the rungs. An independent test found gaps without B-frames too, as before the fixes, in ladders of 2 and 2, or 3 and 5 frames/s. Their cause was not traced.
It also found one new case of gaps, where a single rung paused for 0.37 s.

**Cost.** If a rung does not resume, the others wait up to 300 ms longer for it. Without audio, that wait gave 8 of the runs a gap on all rungs instead of one, at 15 frames/s or fewer.

**Tests.** `TestEveryRungResumesAfterAPause` and `TestPauseOfALadderLeavesNoRungWithGaps` in `internal/ingest/muxer`.

**Later.** [The classifier](../classifier.md) replaced these mechanisms, and ended the cases that were open.
