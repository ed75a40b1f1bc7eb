# LOSS-609: A long gap was not filled whole

**Found by** reading the code, in a review of [the spools' fixes](loss-609-spools-lose-what-they-should-keep.md). It has been reproduced only in tests of `internal/archive`.

**Symptom.** A recording had a gap of 3,980 segments, and then got all of them. Some stayed omitted, with their usage and cues, and `missing_segment_count` was 1.
The same happened to a gap of 90 s at the start of a timeline, in which the host had been absent.

**Cause.** A segment's number never changes, so a gap reserves numbers, and it reserved at most 3,600 on each side of a timeline's start. If the previous timeline's end was proven,
it also assumed five records a second in the new one. An absence has one.

**Fix.** A gap reserves up to 86,400 numbers, which is 12 hours of the shortest segments. Within a timeline their count is exact, and all are marks. Across timelines it is an estimate from the dates, so
the marks stay bounded by 3,600 and the other numbers are spares. A long outage or a wrong clock therefore does not lengthen a final playlist. The proven bound is now the count of records.

A higher bound alone would have stopped the recording: by count, 338 pages in sequence exceed an upload's 15 s at 45 ms each, and later chunks wait behind it. So:

- The pages of one change are written 32 at a time, and a rewrite reads them likewise.
- The search for a gap's start walks the index backward. It looked up each number from the root, which is quadratic.
- A segment that fills a gap reads only the next 256 placeholders, unless its timeline can end there.
- Placeholders before the recording's first segment get pages of 256, instead of one page.

**Results,** in virtual time, with 100 ms per request, an empty cache and 86,400 placeholders:

| Chunk | Time | Requests |
|---|---|---|
| Reserves the gap, at the recording's end or before its start | 1.3 s, 2.5 s | 350, 385 |
| Continues a timeline within it | 1.5 to 1.6 s | 18 to 19 |
| Starts a timeline that the index lacks | 4.1 to 5.9 s | 727 to 770 |
| Closes it | 3.7 to 4.0 s | 697 to 711 |

**Cost.** A growing replay lists each spare as a gap of 1 ms. After an outage of over 30 minutes and a new timeline whose predecessor's end is unproven, that is up to two entries for each second.
The format has not changed. An archiver of an earlier release rewrites such a gap's pages in sequence, and can time out on a slow store until its upgrade.

## What remains

A gap that needs more than 86,400 numbers still omits the rest. Spares have the date of the last mark, so a retention that is shorter than the gap removes them early.

**Tests.** `TestLongGapIsFilledWhole`, `TestGapThatHasAnAbsenceAtTheStartOfATimelineIsFilledWhole`, `TestEachAppendAroundALongGapNeedsFewRoundTrips` and `TestKnownIssueGapOfOverTwelveHoursIsNotFilledWhole`.
