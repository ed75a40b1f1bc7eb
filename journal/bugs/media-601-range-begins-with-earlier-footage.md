# MEDIA-601: A range that starts in lost frames began with earlier footage

**Found by** an independent test of [the fix for a range whose frames are all lost](media-604-range-starts-with-gaps.md). By reading, `e70ce452` has that footage too, after the gaps.

**Symptom.** An uplink stalled, carried a part of its backlog, and failed. The host then reconnected. The range from 45.3 to 48.3 s listed the backlog of 39.7 to 42.1 s, a gap, and then its own frames, in 2 of 2 runs.
The playlist's dates are true.

**Cause.** The range's first dates exist twice as gaps, before and after the backlog. `findRangeStart` kept the first run, and `excludeOtherFootage` acts only if no media has the range's dates.

**Fix.** A range starts after the last media that ends before its start date, at the first segment with its dates. No media of the range and no mark of missing media is skipped.

**Result.** In one run with separate processes, that range had only its own frames, and none of 54 ranges around three stalls lacked a segment.

**Test.** `TestRangeFromLostFramesHasNoEarlierFootage`.
