# MEDIA-180: Rungs have gaps after a pause (partly open)

**Found by** the seeded comparison for [MEDIA-72](media-72-late-b-frames-are-reordered.md).

**How it showed.** All rungs of a host's ladder paused and resumed together, and some had gaps until their next keyframe: 118 of 265 simulated pauses at 30 frames/s.

**Cause.** Held pictures are 200 to 300 ms behind real time. The first rung to resume filled that interval at once, and so was over 300 ms ahead of the others,
whose pictures were next in the input. They counted as stalled.

**Fix.** For 300 ms, the interval that a rung has filled does not count as its lead. 21 of the 265 pauses still have a gap, and none of the 85 whose rungs have equal B-frames.

**Still open.** With different B-frames, the rungs' skip pictures start at different times. One of them can span a whole short part, which is then a gap on that rung.
Ladders of 5 frames/s or fewer also had gaps. No fix for these was tried: `TestKnownIssuePauseOfALadderWithBFramesListsAGap`.

**Cost.** If a rung does not resume, the others wait up to 300 ms longer for it.

**Test.** `TestEveryRungResumesAfterAPause` in `internal/ingest/muxer`.
