# LOSS-609: A gap across timelines was filled only in order

**Found by** a randomized test of [the fix for long gaps](loss-609-long-gap-is-not-filled.md). The earlier one supplied each gap from its start. It has not been reproduced with separate processes.

**Symptom.** A gap's segments returned in another order, as when two lost regions return. Some were omitted behind a mark, with their usage, although the gap had reserved enough numbers.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A timeline that lay wholly within the gap took its first free numbers, so the end of the previous timeline found none. | It leaves two numbers for each second before its date, unless that end is proven or the date is outside the gap. |
| A recording that starts within a timeline marks one segment for five records, and has no spares. An earlier timeline was put directly before those marks. | The numbers between them are counted as for any gap, up to the first delivered segment. |

**Results.** Recordings that lacked segments at the end, with random gaps, timelines, segments of 0.6 to 2 s, and chunks in ascending, descending or random order:

| Dates | Cases | Before | After |
|---|---|---|---|
| Continuous | 600 | 62 | 0 |
| With outages of up to 20 s, and ends that are unproven in half of the cases | 300 | 58 | 0 |
| The same, and falling by up to 11 s at every 60th segment, as in a backlog | 300 | 64 | 11 |
| The same outages, and steps of up to 40 s between timelines | 300 | 73 | 23 |

The first fix alone left 6 of 150 cases with continuous dates.

**Cost.** Four cases of the third row, which had marks before too, lacked more segments. A timeline that returns first after an unproven end no longer gets the numbers of the outage before it.

## What remains

The count of numbers across timelines comes from the dates. If those repeat so much that the gap has over two segments for each second between its ends, some are omitted behind a mark.

**Tests.** `TestGapAcrossTimelinesIsFilledInAnyOrder` and `TestKnownIssueRepeatedDatesLeaveAGapTooFewNumbers`.
