# HANG-110: an empty control node without its settings stops its cluster, and ends all shows

Found by an independent test of the fix of [LOSS-5](loss-5-second-etcd-cluster.md). The regression test found the end of the shows.

## How it showed

While the other control nodes were down, an empty one started without `etcd` and `etcd-members`, and founded an etcd of one member. The others
then exited at their start. Meanwhile the running origins had followed the empty etcd, and ended their shows with "channel was deleted".

## Cause

The node cannot know that it has peers: its start equals the first start of a single control node. The others took any cluster with a quorum of
its own for a recovery. Clients accepted any new history, and dropped their cached channels.

## Fix

An etcd that has neither a channel nor a restore replaces nothing.

- A running client that has seen a populated etcd treats an empty one as an outage, and keeps its caches. A control node with an external etcd
  does not, because the restore needs it. An independent test found that a restarted origin accepted it and lost its witness, so its file now counts too
  (`TestRestartedOriginRefusesAnEmptyEtcd`).
- A member exits for a smaller cluster only if that is populated. Otherwise, once it has a leader, it marks that cluster as withdrawn. The mark and the
  first channel compare the same key, so only one succeeds.
- A withdrawn member archives its data and exits. It joins at its next start, if it has the settings.

Ignoring the empty cluster was rejected: starting nodes would have registered with either. If the lone node has confirmed a channel or a restore,
both clusters have confirmed data, and the operator must still choose.

## Cost

A recovery on fewer control nodes is given up if a quorum of the previous cluster returns before the restore. Nodes that run through a recovery
register only after the restore. So do origins that keep their data, and `vaselka up` therefore does not start if only its control nodes' data is deleted.

## Tests

`TestClusterThatReturnsStopsAnEmptyControlNodeWithoutItsSettings` in `e2e`, and `TestEtcdIsEitherWithdrawnOrPopulated` in `internal/cluster/metadata`.
`TestQuorumOfThePreviousEtcdIsRefused` now creates a channel in its rebuilt cluster, because without one it asserted this bug.
