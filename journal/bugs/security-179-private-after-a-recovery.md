# SECURITY-179: after a recovery, a channel becomes private without the edges that ran through it

**Found by** an independent test of the fix of [HANG-110](hang-110-lone-control-node-stops-its-cluster.md). Before that fix, the show ended instead.

**Symptom.** The change got 200, and an edge still served the channel without a token: briefly after the restore, or for as long as it was cut off from etcd.

**Cause.** A change waits for the nodes of the roster, which the new etcd lacks until they register again.

**Partly fixed.** The change also waits until 4 s after the restore. That leaves a node that was not stopped, as the procedure requires, and stays cut off.
By reading, a control node that starts within those 4 s does not wait, because it never saw the empty etcd.
A roster in the backup was rejected without a trial: it lacks the nodes that started later, and those that have left, or belong to another cluster, would keep every such change pending.

**Cost.** The request takes up to 4 s longer just after a restore.

**Tests.** `TestPrivateAfterARestoreWaitsForEdgesThatRegisterAgain` in `internal/control`, and the expected failure `SECURITY-179`.
