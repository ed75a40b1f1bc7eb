# HANG-170: a control node that joins an etcd of one member takes its quorum

**Found by** an independent test of the operator's tools.

**Symptom.** After a recovery on one control node, the return of a second cost the quorum for 7 s. If that node was killed meanwhile, the quorum never returned.

**Cause.** It was added as a voter, so the quorum was two of two. Its etcd then waited for an answer that needs a quorum, before it had
written any data. After a restart, its first request needed one too.

**Fix.** A single voter gets a learner, which promotes itself before it becomes healthy. Larger clusters still get a voter: they keep their
quorum without it, and etcd allows only one learner at a time.

An independent test of that fix found that a learner which never started blocked all other joins. A node that it has blocked for 5 s removes it.
Raising etcd's limit was rejected: each member applies its own, and earlier releases have the default.

**Still open** (`TestKnownIssueKilledLearnerDoesNotRejoin`). A learner that is killed within about 20 ms of creating its WAL is removed too, and on its return it is
neither healthy nor exits (3 of 3 runs), probably because it knows no peer that could tell it. One that was killed 20 ms later still blocked a third node.
The removal stays, because the case that it fixes blocks all joins. Untried: treat a WAL without entries as no data.

**Cost.** A second joining node waits until the first has its vote.

**Tests.** `TestInterruptedJoinLeavesASingleControlNodeItsQuorum` and `TestInterruptedJoinDoesNotBlockAnotherControlNode` in `e2e`.
