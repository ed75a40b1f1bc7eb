# HANG-19: a control node that moves under a new name leaves its vote behind

Found by an independent test of the operator's tools.

## How it showed

After control-4 had replaced control-3, three control nodes were up, but etcd had four members. One further failure stopped all writes.

## Cause

A joining member was added whatever the cluster's other members were, and no command removes one.

## Fix

`vaselka node remove` also removes the etcd member of a control node that is not registered.
A node does not join while etcd has a member that its `--etcd-members` lacks. Its log names that member, and that command.

## Cost

A removed control node that returns needs an empty data directory.

## Tests

`TestMemberUnderANewNameIsRefused` in `internal/cluster/metadata`, and `TestRemovedControlNodeLosesItsVote` in `e2e`.
