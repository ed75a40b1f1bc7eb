# LOSS-611: A second region's loss drops listed parts that a healthy region stores (open)

**Found by** an independent test of disks.

**Symptom.** A region is cut off and returns. The region that took its show over is lost 3 s later. The first region's listed parts then get 503, although they are within their retention.

**Cause.** `abandonRegion` removes the timelines before the lost one from the log state, [for the archivers' sake](../region-loss.md).

**Attempt.** With those timelines kept, all 8 requested parts were served. But the writer's window then skips the lost timeline (`TestWriterServesNothingFromBeforeATimelineThatItLacks` fails), which once
left 18 s of a recording missing without a gap. That is worse, so the change was not kept.

**What a fix needs.** Either a timeline's first record names its predecessor, so that an archiver sees the hole, or the fan-out tree fetches records that are not in the writer's window.

**Test.** `TestKnownIssueSecondLossOfARegionDropsTheFirstTimeline`, in the simulation.
