# HANG-272: A fourth control node that fails to start keeps a vote

**Found by** an independent test of the operator's tools. The third release has it too.

**How it showed.** A fourth control node exited because its port was in use. No command listed it, and the next stop of one control node took etcd's quorum.

**Cause.** It had been added as a voter, which raised the quorum to three. [HANG-170](hang-170-join-takes-a-single-members-quorum.md)'s fix covered only a single voter.

**Fix.** Every member whose vote would raise the quorum joins as a learner. In the same case, a channel can now be created with one node stopped. The abandoned learner stays
unlisted until the next join removes it. A voter that an earlier release left behind is removed in the same way.

**Cost.** One promotion for each such join.

**Test.** `TestMemberThatWouldRaiseTheQuorumJoinsAsALearner` in `internal/cluster/metadata`.
