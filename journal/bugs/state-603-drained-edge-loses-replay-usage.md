# STATE-603: A drained edge took its last replay usage with it

**Found by** an independent test of the operator's tools.

**Symptom.** Clips that were downloaded just before an edge's SIGTERM were not billed.

**Cause.** Archivers collect the counters from the edge's reports, and the edge exited before their next look.

**Fix.** After its last response, a draining edge keeps reporting until its newest counter is 3 s old.

**Rejected.** Waiting until the store has the counters: archivers write every 10 s, and a stop of the whole cluster would always last the drain timeout. An edge may not write to a bucket itself.

**Cost.** Up to 3 s in the drain of an edge that has just served a recording.

**Remains.** Counters are only in memory. They are lost if no archiver runs in those 3 s, or if the edge and the archivers all restart during an outage of the store. The latter needs a spool at the archiver.

**Tests.** `TestDrainWaitsOnlyForRecentUsage` and `TestKnownIssueDrainWithoutAnArchiverLosesReplayUsage`.
