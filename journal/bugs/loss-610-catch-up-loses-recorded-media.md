# LOSS-610: The paced catch-up lost recorded media

**Found by** an independent test of 5ac4fe56, which [paced returning archivers](loss-610-returning-archivers-suspend-channels.md) (T3-1, T3-5). No release has the bug.

| Symptom | Cause | Fix |
|---|---|---|
| With nearly full origins and archivers that were away for 3 s, 11 to 19 listed segments were gaps for good. | An origin named segments as kept while they were only in memory. Archivers discarded them, and the write then failed. | An origin names only chunks that it and a second origin have synced. The answer is computed from the queue, so there is no claim to withdraw. |
| One origin's loss, 36 s after the archivers' return, left 36 to 64 segments as gaps. | An origin copied chunks only while no archiver was connected. Its last ones had one disk for the whole paced collection. | It copies every chunk. |

**The same mistake elsewhere.** These were found by reading, and shown in virtual time.

- A chunk that no peer took waited for the pace on one disk. The collection now has no pace while a copy is 9 s overdue.
- After one refusal, copies went to a peer in the origin's own zone for good. Such a copy no longer counts, and the next one tries another zone again.
- Both copies of a chunk were deleted once one archiver had collected them. Behind a gap, or without the store, they then waited on that archiver's disk alone. An origin now retains the file
  until the archiver reports its upload, and offers it again if the connection ends. Both fields of that exchange are optional, so either side may run an earlier release.

**Evidence.** The test's own cases record every listed segment: 2,152 with full origins, and 13,960 with the lost origin. [The design](../archive-catch-up.md#what-may-be-skipped) has the options and the cost.

**Tests.** `redundancy_test.go` in `internal/archive/archiver`.
