# HANG-176: origins that run through a recovery cannot use the new etcd

**Found by** an independent test of the operator's tools.

**Symptom.** All control nodes restarted empty. Running origins ended their shows as deleted, and after the restore those channels stayed offline.
With the fix of [HANG-110](hang-110-lone-control-node-stops-its-cluster.md) the shows went on, but the admin API listed them as offline.

**Cause.** An origin ignores a log state whose revision is below the one that it has, and a rebuilt etcd starts its revisions again.

**Fix.** An origin exits when its client follows another history. Resetting the revisions was rejected: writers, leases and pending swaps would need
a second form of what a start does.

**Cost.** Shows stop for the origins' restart, and continue on a new timeline.

**Test.** `TestOriginsThatRunThroughARecoveryExitAndResumeTheShow` in `e2e`.
