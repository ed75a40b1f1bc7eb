# HANG-170: a control node that joins an etcd of one member takes its quorum

**Found by** an independent test of the operator's tools.

**Symptom.** After a recovery on one control node, the return of a second cost the quorum for 7 s. If that node was killed meanwhile, the quorum never returned.

**Cause.** It was added as a voter, so the quorum was two of two. Its etcd then waited for an answer that needs a quorum, before it had
written any data. After a restart, its first request needed one too.

**Fix.** A single voter gets a learner, which promotes itself before it becomes healthy. Larger clusters still get a voter: they keep their
quorum without it, and etcd allows only one learner at a time.

**Cost.** A second joining node waits until the first has its vote.

**Test.** `TestInterruptedJoinLeavesASingleControlNodeItsQuorum` in `e2e`.
