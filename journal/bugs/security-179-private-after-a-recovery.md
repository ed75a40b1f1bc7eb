# SECURITY-179: after a recovery, a channel becomes private without the edges that ran through it

**Found by** an independent test of the fix of [HANG-110](hang-110-lone-control-node-stops-its-cluster.md). Before that fix, the show ended instead.

**Symptom.** The change got 200, and an edge still served the channel without a token: briefly after the restore, or for as long as it was cut off from etcd.

**Cause.** A change waits for the nodes of the roster, which the new etcd lacks until they register again.

**Fix.** A backup names the control nodes, edges and routers of the roster, and a restore in another etcd adds them before the channels. The revocation of an
admin token had the same fault. A cluster that has one of the backup's channels gets no node, so a later restore does not undo `node remove`.
For the nodes that the backup lacks, the change waits until 3 to 4 s after the restore. A control node that starts later cannot tell the restore's age, and waits from its own start.
A test of the operator's tools found that the restore of a private channel missed an edge without playback keys in the same way. With such keys, it now waits as long.

**What has no fix.** A node started after the backup, was not stopped as the procedure requires, and stays cut off. No data of the new cluster names it.
It could only stop serving by itself, which would end shows in every outage of etcd.

**Cost.** Nodes that left after the backup, or belong to another cluster, keep such changes pending until they are removed. That had ruled this fix out at
first, but the answer names the node, and a wrong success is worse. In a restored cluster, the request is slow in a control node's first 3 s.

**Tests.** `TestPrivateWaitsForAnEdgeThatMissedARecovery` in `e2e`, `TestChangesAfterARestoreWaitForTheNodesOfTheBackup`,
`TestRestoreOfAPrivateChannelWaitsForEdgesThatRegisterAgain` and
`TestPrivateAfterARestoreWaitsForEdgesThatRegisterAgain` in `internal/control`, `TestClientThatStartsAfterARestoreWaitsForRegistrations`, and the expected failure `SECURITY-179`.

## The later fix

The claim that the last case has no fix was wrong: the edge still needs the channel's writer. [Access fails closed](../access-fails-closed.md)
replaced the list of edges and routers, and the tests above that concern privacy.
