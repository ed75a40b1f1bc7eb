# HANG-270: an origin with the data of a younger cluster stops etcd

**Found by** an independent test of the operator's tools. The fix of [LOSS-174](loss-174-previous-etcd-takes-over.md) had caused it.

**Symptom.** An origin of a test cluster was started with the `--etcd` of an older one. That etcd refused all nodes, and nothing named the origin.

**Cause.** A witness took every history that was older than its own for the one that a recovery had replaced.

**Fix.** A witness has the addresses of its etcd. If the node now has none of them, it has been moved, and does not compare the ages. A refusal names the reporter's address.
Recording the predecessor in a restore was rejected: earlier backups name none, and a recovery needs no restore.

**Cost.** A node whose `--etcd` is changed to only the previous members follows them. Two clusters with the same addresses and CA still cannot be told from a recovery.

**Test.** `TestWitnessOfAYoungerClusterCountsOnlyAtItsAddresses` in `internal/cluster/metadata`.
