# CHECK-164: Two tests assume that a channel's first timeline has the records

**Found by** a run of the whole test suite.

**Symptom.** `TestPreviousWindowOutlastsTwoStoresOfABroadcastWithoutARecord` never got its expected barrier. With 48 copies on three cores it failed so twice, and only `ChannelFirstSequence` differed.

**Cause.** The test expected the ended timeline's first number there. On a busy machine an earlier timeline can end without a record, and the barrier rightly reports that one's.

**Fix.** This test and `TestBroadcastWithoutARecordKeepsThePreviousWindow` expect the state's value, and check that against the timeline's first number in both cases.
