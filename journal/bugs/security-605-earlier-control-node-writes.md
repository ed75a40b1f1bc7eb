# SECURITY-605: A control node of an earlier release was not refused (O3)

**Found by** an independent test of the operator's tools.

**Symptom.** A machine that had missed the upgrade booted with 219071b, and deleted all viewer revocations, even after `node remove`. Its writes dropped a channel's suspension.

**Cause.** Only the peer protocol had a version. etcd accepted any write with a control certificate, and any member in Raft.

**Fix.** Both ways into etcd are closed.

- Clients name their protocol version, and a member refuses the writes of another. e70ce452 names none, and must work during an upgrade. Its registration has the version, and its process secret
  proves which registration is its own, so a client without a version may write once it has registered with the present one. Earlier nodes of any role can no longer register, and so are never healthy.
- The old node's own member would accept its writes. Members exchange Raft messages only with addresses that have answered `/vaselka/status` with something other than 404.

**Wrong guess.** Cutting every peer until its first answer looked safer. By reading etcd, a leader's heartbeat can pass the cut, and the member's first proposal is then dropped and repeated only after its request timeout.
So a peer is cut once a probe has failed, and not during the first.

**A second test** rolled a node back while its peers ran. They learned of it only at their next poll, up to a second later, which was enough for its writes.
A connection that ends now starts a probe, and a refused connection cuts the peer until it answers again.

**That was still a race,** which CI found as an occasional failure of that test: 1 of 4 runs on three cores, and 4 of 8 with five rollbacks each. The probe started at the next 100 ms tick, and the cut at the one after.
The old release needs 30 ms to start. An answer with an unread body also closed the connection that was to show the end. Now the end of a connection, or any failed dial except a timeout, cuts the peer at once,
and only a probe that began afterwards admits it again. 34 of 34 runs pass, three at a time on three cores.

**Limit.** etcd has no hook for its outgoing connections. A machine that loses power sends no reset, so it is cut only once its kernel refuses a probe, which is repeated every second.

**Cost.** A member that restarts joins the others up to 0.1 s later.

**Tests.** `TestOnlyProcessesOfThisProtocolVersionWriteToEtcd`, `TestAnswerOfAnEndedProcessDoesNotAdmitItsSuccessor` and `TestControlNodeThatMissedTheUpgradeChangesNothing`. `TestUpgradeWithAStop` expected a stray edge to be healthy, and now expects the opposite.
