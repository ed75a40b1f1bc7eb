# LOSS-611: An edge discarded the listed parts of a lost region (L10)

**Found by** an independent test of the core.

**Symptom.** 7 s after a region's loss, the edge in the new writer's region answered 503 for 10 of 10 parts that it had served in the 2 s before.

**Cause.** An edge drops a payload after 5 s of newer media, because its parent can supply it again. The new writer cannot supply a lost timeline.

**Fix.** Below the root, only payloads of the newest timeline are dropped for their age. The others leave with their records, or for the memory budget.

**Rejected.** Keeping every payload for 17 s would triple an edge's memory per channel. So a part that was over 5 s old at the loss is still served only through a relay that has it.

**Cost.** Up to 5 s of the watched rungs stay for 12 s longer after each new timeline.

**Test.** `TestEdgeKeepsThePayloadsOfAnInterruptedTimeline`.
