# HANG-293: One of two control nodes cannot be retired

**Found by** an independent check of the operator's tools.

**Symptom.** The guide's steps took a cluster from three control nodes to two. At the next one, `node remove` and every other change
failed with "etcd is unavailable".

**Cause.** `node remove` accepts only a stopped node. Removing a member needs a quorum, which one of two members is not.

**Fix.** If the named node is the only other voter and its Raft port does not answer, `node remove` restarts the local member with etcd's `ForceNewCluster`.
With two members, each committed entry is in both logs, so nothing is lost. That option discards the entries beyond the local commit index, which only the
other member may have known, so the whole log is committed first.

| Rejected | Why |
|---|---|
| Removing the member while it runs | A wrong name would take a working member's vote, and it does not help once the node has failed. |
| Leaving etcd in each drain of one of two | Two drains at once could remove both, and every restart would become a join. |

**Cost.** The survivor's clients reconnect. It must have run since the other stopped: after a restart it waits for a quorum, and serves no admin API.

**Test.** `TestOneOfTwoControlNodesIsRetired`.
