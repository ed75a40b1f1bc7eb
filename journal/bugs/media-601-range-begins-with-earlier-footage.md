# MEDIA-601: A range that starts in lost frames begins with earlier footage (open)

**Found by** an independent test of [the fix for a range whose frames are all lost](media-604-range-starts-with-gaps.md). By reading, `e70ce452` has that footage too, after the gaps.

**Symptom.** An uplink stalled, carried a part of its backlog, and failed. The host then reconnected. The range from 45.3 to 48.3 s listed the backlog of 39.7 to 42.1 s, a gap, and then its own frames, in 2 of 2 runs.
The playlist's dates are true.

**Cause.** The range's first dates exist twice as gaps, before and after the backlog. `findRangeStart` keeps the first run, and `excludeOtherFootage` acts only if no media has the range's dates.

**Not fixed.** The range could start after the last media that ends before its start date. That was not tried. Two earlier changes of this selection caused regressions.

**Test.** `TestKnownIssueRangeFromLostFramesBeginsWithEarlierFootage`.
