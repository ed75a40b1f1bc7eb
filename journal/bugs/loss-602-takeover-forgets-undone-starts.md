# LOSS-602: after a takeover, a repeated start gets another date

**Found by** an independent test of [the fix for undone date ranges](loss-602-undone-date-ranges.md).

**Symptom.** A new timeline undid starts that had got 202, and then its writer was replaced. The 7 repeated deals were listed with two start dates each, and so were two of their updates.

**Cause.** Only a timeline's first writer looked at the lost timeline's newest record. It also skipped revision numbers only if that record had an update, although viewers can have seen later records than the surviving store.

**Fix.** Every writer keeps the newest loaded record of each earlier timeline of its broadcast, and a restored start always skips 10,000 revision numbers.

**What remains.** A writer loads only the window that precedes it. If it takes over after the lost timeline has left that window, it knows no undone start.

**Tests.** `TestLaterWriterRestoresTheDateRangeOfAnyLoadedTimeline` and `TestWriterKeepsTheNewestRecordOfEachLostTimelineOfItsBroadcast`.
