# LOSS-5: two empty control nodes found a second etcd cluster with the same identity

Found by independent tests of the log and of the operator's tools.

## How it showed

Two control nodes started with empty disks while the third was off or paused. They became healthy with no channels, and live shows ended as
deleted. When the third returned, Raft merged the two histories: 11 to 16 of 20 confirmed channels vanished, revoked tokens worked again,
and members panicked.

## Cause

A majority of empty members founded a cluster, so silence counted as having no data. The cluster token was a constant, so the new cluster
had the cluster ID and member IDs of the old one.

## Fix

A cluster is founded only when every configured member has answered that it has no data. Its token is random. The first member by name
proposes it on its Raft address and starts last, because etcd takes that address over. A member without a leader asks the others for their
cluster ID, and exits with instructions if a majority runs another cluster.

Rejected from etcd's source: the others cannot join a founder that has no quorum yet, because etcd needs a decided cluster version. Growing
from one member would confirm writes with one copy, and wait 5 s for etcd's health check before adding the third.

## Cost

The first start, and a recovery from a backup, need every control node that `--etcd-members` lists, where two of three were enough. A
machine that is off must be left out of that list. Existing clusters keep their identity.

## Tests

`TestEmptyControlNodesDoNotForkEtcd` in `e2e`.

## What an independent test of the fix found

After a recovery on one node, the two old members had a leader and a majority, so neither asked, and clients followed them. Every member
now asks each second, and exits if another cluster has a quorum of its own (`TestQuorumOfThePreviousEtcdIsRefused`).

A second test showed what that costs: one empty node that lacked `--etcd-members` made the intact quorum exit, with the advice to delete
its data. Such a node now refuses to start while `--etcd` reaches a cluster (`TestEmptyControlNodeWithoutItsMemberListIsRefused`), and the
error no longer presumes which cluster is right.

A third test started that node without `--etcd` too. A lone empty node now listens on its Raft address for 0.4 s first, and refuses if a
cluster calls its member there (`TestEmptyControlNodeWithoutAnySettingOfItsClusterIsRefused`). That delays the first start of a single control node.
