# A restarted holder's copies prove too early an end of a lost timeline

**Found by** `TestSeeds` of the log's simulation, with seed 5087105096. It was not reproduced with separate processes.

**How it showed.** "timeline 00001aecefee93a5 has 9 commits, and its proven end is 3". The writer and one store had committed 9 records, and the third store had 3.
The timeline was abandoned, and the first two did not answer for it. A former store copied the 3 records from the third, and restarted. The next writer set `Header.PreviousEnd` to 3.
Live playlists do not use that field. An archiver does: if it lacks the last records, it joins the two timelines [without a mark](loss-603-unmarked-holes-in-recordings.md),
and the writer stops asking the absent stores for them.

**Cause.** An end is proven by two disks that have stored the generation as members. The list of the generations that a node had only copied was in memory, so
after a restart its copies counted as a second such disk. A takeover's copies of the tail always counted.

**Fix.** `Entry.IsCopy` is stored with the entry, as a byte 1 after the record header, and a compaction keeps it. `HasOwnRecords` needs an entry without it.

Rejected: counting no records from before a restart, which would prove no end after a power loss. Counting only members, because one with a new disk gets copies too.
Inferring a copy from `CommittedCount`, which also exceeds the index at a lagging member.

**Cost.** One byte for each copy. The format's version stays: the fifth release skips the byte as padding, and read all of 600 entries of which half had it.
In the same 30,000 seeds, 30,597 committed records had a proven end, and 30,640 before. Copies that an earlier release has written count as a member's until they expire.

**Test.** `TestCopiesProveNoEndAfterARestartOfTheirHolders` in `internal/partlog/simulation`, and `TestIsCopySurvivesARestartAndACompaction` in `internal/partlog/store`.

**Frequency.** The violation did not recur in about 129,000 further seeds, with or without the fix, so only the two tests and the first seed show the difference.

**Another failure, which remains.** Seed 7200028929 fails with and without the fix: "the writer of channel-0 does not serve index 11". Its workload has a discontinuity in each segment, of one part.
64 such segments pass in under 12 s, and `closedSegmentCount`, which assumes 0.5 s for each, then drops a generation whose records the check still expects.
Whether an encoder can cause such a series, and a playlist would still list those records, was not examined.
