# LOSS-611: A second region's loss drops listed parts that a healthy region stores

**Found by** an independent test of disks.

**Symptom.** A region is cut off and returns. The region that took its show over is lost 3 s later. The first region's listed parts then got 503, although they were within their retention.

**Cause.** `abandonRegion` removed the timelines before the lost one from the log state, [for the archivers' sake](../region-loss.md): they took two timelines of a window for neighbours, which once
left 18 s of a recording missing without a gap.

**First attempt.** Keeping those timelines served the parts, and was given up because of that.

**Fix.** The same change. Since [recordings prove their continuity](loss-603-unmarked-holes-in-recordings.md), an archiver joins two timelines only if `Header.PreviousEnd` says so, and otherwise reserves numbers
by the dates. A writer sets that field only with the lost timeline's lists. An edge answers 404 only from a window without a break, so the lost timeline's names still get 503. `abandonRegion` is deleted.

**Result.** With separate processes, 7 of 7 parts were served, against 0 of 8 before, in one run each.

**Cost.** An archiver of `e70ce452` still joins the two timelines, so a recording can lack its mark if two regions are lost in turn while the origins are upgraded and the archivers are not.

**Tests.** `TestFirstTimelineIsServedAfterASecondRegionIsLost` in the simulation. `TestWriterServesNothingFromBeforeATimelineThatItLacks` asserted the removal itself. Two tests replace it, with what that
protected: `TestWriterProvesNoEndAcrossATimelineThatItLacks`, and the archive's `TestTimelineThatAWindowSkipsIsMarkedAndFilled`.
