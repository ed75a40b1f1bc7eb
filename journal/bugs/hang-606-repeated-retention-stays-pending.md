# HANG-606: A repeated change of the retention stayed pending

**Found by** an independent test of the operator's tools. It came with the [revisions of the retention](loss-601-deletion-without-evidence.md); e70ce452 confirmed the second attempt.

**Symptom.** With 300 broadcasts and 200 ms per request to the store, 10 of 10 repetitions of one change got 202, although an archiver had stored the value after the first.

**Cause.** Storing a change first schedules a review of every broadcast, for which a control node has 2 s, and an archiver 2 minutes. Each repetition raised the setting's revision, and so was a new change.

**Fix.** A request keeps the revision if its value already applies, given the archive's copy. It still raises one that is 0, or that could not be compared with that copy.

**Not built.** The archive could skip the reviews when only revisions differ. After a restore, etcd's longer retention applies before the archive has it, so a return to the stored value does need them.

**Test.** `TestRepeatedChangeOfTheRetentionNeedsNoWriteToTheArchive`. The original case now gets 202 and then 200.
