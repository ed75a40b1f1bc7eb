# HANG-170: a control node that joins an etcd of one member takes its quorum

**Found by** an independent test of the operator's tools.

**Symptom.** After a recovery on one control node, the return of a second cost the quorum for 7 s. If that node was killed meanwhile, the quorum never returned.

**Cause.** It was added as a voter, so the quorum was two of two. Its etcd then waited for an answer that needs a quorum, before it had
written any data. After a restart, its first request needed one too.

**Fix.** A single voter gets a learner, which promotes itself before it becomes healthy. Larger clusters still get a voter: they keep their
quorum without it, and etcd allows only one learner at a time.

An independent test of that fix found that a learner which never started blocked all other joins. A node that it has blocked for 5 s removes it.
Raising etcd's limit was rejected: each member applies its own, and earlier releases have the default.

That removal had two gaps. A learner that was killed just after creating its WAL was removed too, and on its return was neither healthy nor
exited, because it knew no peer that could tell it. One that was killed just before its promotion was not removed, and blocked a third node.
Any learner that does not run is now removed. A member whose data gives it no vote asks its cluster's quorum whether it is still listed, and otherwise
archives its data and joins again. Treating a WAL without entries as no data was rejected: it covers only the first gap, and a voter with
such a WAL would wait for a quorum that needs it.
The first version read the vote from the current data. An independent test paused a learner, which applied its own removal when it resumed, and then
exited at every start. A member now remembers whether it has had a vote (`TestRunningLearnerNoticesItsRemoval`). A removed voter's error now always names the remedy.

**Closed by the [witnesses](../etcd-witnesses.md),** which removed the filter, and let a member catch up under its own ID (`TestRestartedMembersLoseNoProposal`,
`TestTwoSnapshotsUnderALeaderCatchUp`). A joining member now starts from a copy, so it always knows its peers. The two cases were these. After a restart of all, a member can lose its first proposal, which etcd repeats after 6 s. It did not show in 25 further restarts. By reading,
etcd's filter drops a peer's streams but not its HTTP messages, so a member can learn of a leader to which it may not yet send.
Two members that start from snapshots under a running leader both mark their data as outdated, and then need a quorum to be replaced (2 of 2 runs of an independent
test). That is the loss of two members' data: under their old IDs they could vote twice.

**Cost.** A second joining node waits until the first has its vote.

**Tests.** `TestInterruptedJoinLeavesASingleControlNodeItsQuorum`, `TestInterruptedJoinDoesNotBlockAnotherControlNode` and
`TestKilledLearnerBlocksNoJoinAndRejoins` in `e2e`.
