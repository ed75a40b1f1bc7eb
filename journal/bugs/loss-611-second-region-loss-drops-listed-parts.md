# LOSS-611: A second region's loss drops listed parts that a healthy region stores

**Found by** an independent test of disks.

**Symptom.** A region is cut off and returns. The region that took its show over is lost 3 s later. The first region's listed parts then got 503, although they were within their retention.

**Cause.** `abandonRegion` removed the timelines before the lost one from the log state, [for the archivers' sake](../region-loss.md): they took two timelines of a window for neighbours, which once
left 18 s of a recording missing without a gap.

**First attempt.** Keeping those timelines served the parts, and was given up because of that.

**Fix.** The same change. Since [recordings prove their continuity](loss-603-unmarked-holes-in-recordings.md), an archiver joins two timelines only if `Header.PreviousEnd` says so, and otherwise reserves numbers
by the dates. A writer sets that field only with the lost timeline's lists. An edge answers 404 only from a window without a break, so the lost timeline's names still get 503. `abandonRegion` is deleted.

**Result.** With separate processes, 7 of 7 parts were served, against 0 of 8 before, in one run each.

**A regression.** An archiver of `e70ce452` still joined the two timelines, because the window, or a spooled segment's `PreviousSequence`, made them neighbours. This was found by reading. With separate processes,
upgraded origins and such archivers, 18 listed parts were lost, and the replay had no gap and a `missing_segment_count` of 0.

Reports now say that their archiver proves continuity. For 10 minutes after one that does not, and until its first report, an origin with a region passes only the writer's timeline and the one before to the
fan-out tree. Its spool still takes the earlier ones, and never names them as a predecessor. Filtering by subscription was rejected: that release's archivers and relays look alike, and the history arrives before
the first record that would show the writer's timeline. With the fix, the same case had a marked gap in 2 of 2 runs.

**Cost.** For that time, the first region's parts get 503 after a second loss, as in `e70ce452`. An archiver of that release which stays subscribed through both losses, or which returns within the window
after an absence of over 10 minutes, can still join the timelines. The first also happens with that release's origins.

Such an archiver decides from its own window, which can hold the first timeline from before either loss, so no filter at an origin reaches it. The second case would need the filter for good, which is the original bug.

**Marking the hole afterwards.** It was wrongly assumed that such a recording shows nothing, because it has no `PreviousEnd`. But each lost timeline skips its reserve of 173,600 sequence numbers, so a step of over 260,000
between two adjacent segments has passed a whole timeline. Unless a `PreviousEnd` proves that timeline empty, an edge marks the join in a final playlist. An upgraded archiver counts it at its next upload, or when it copies
the earlier roots. A recording with a smaller span reads no page for that.

With separate processes, two archivers of `e70ce452` were paused through both losses, and 18 listed parts were lost. One run each:

| Other nodes | Gaps in the playlist | `missing_segment_count` | That count 68 s after the archivers' upgrade |
|---|---|---|---|
| Before | 0 | 0 | 0 |
| After | 1 | 0 | 1 |

Rejected, on paper: marking every join that has no proof would add a gap to each earlier recording that has lost a timeline, whether or not anything is missing.

**Tests.** `TestFirstTimelineIsServedAfterASecondRegionIsLost` in the simulation. `TestWriterServesNothingFromBeforeATimelineThatItLacks` asserted the removal itself. Two tests replace it, with what that
protected: `TestWriterProvesNoEndAcrossATimelineThatItLacks`, and the archive's `TestTimelineThatAWindowSkipsIsMarkedAndFilled`. `origin_timelines_test.go` in `internal/archive/archiver` has the regression.
`TestTimelineThatTheFifthReleaseHasSkippedIsMarked` has the later mark.

## What remains

The mark has no number, so a playlist that grows, or was opened while it grew, cannot list it. The count waits for the archivers' upgrade. For two days after a recovery the reserve is 4,800, and the step shows nothing.
The expected failure shows only the window that such an archiver gets, without the old binary.
