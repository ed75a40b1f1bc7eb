# MEDIA-604: a healthy growing replay lists uncacheable redirects

**Found by** an independent test of [the fix for changing URIs](media-604-clips-and-replays-in-players.md), before any release had it.

**Symptom.** With keyframes 3 s apart and no fault, 8 of 17 segments were `current-N`. 100 viewers of one of them behind nginx made 101 requests at the edge.

**Cause.** The index took a last record without `EndsSegment` for a segment that was cut short. The packager cannot set that flag before an unpredicted keyframe.

**Fix.** An archiver, or an origin that spools, marks a segment as closed if the next record of its timeline starts another one. The mark is field 6 of a spooled segment. Without it, a segment is still served, through the redirect.

**Tests.** `TestSegmentBeforeAnUnpredictedKeyframeIsNotReplaceable` and `TestLastSegmentOfALostTimelineIsReplaceable`.
