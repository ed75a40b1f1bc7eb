# HANG-602: An overloaded etcd does not recover

**Found by** a run of 20,000 channels on 250 machines.

**Symptom.** Over 90% of the writes timed out, a quarter of the channels never started, and after a zone's loss even the surviving writers stopped.

**Cause.** etcd executed abandoned writes, with every read behind them. And a slow leader got a TLS handshake for each forwarded lease renewal. Without confirmations, the leases of writers that had lost a store expired.

**Fix.** [An admission queue, batches of renewals, and classes of writes at the origins](../etcd-admission.md).

**Also found.** A write that raised the sequence limit counted as one of events if it had any, and would have had their priority.

**Test.** `TestGoodputStaysAtTheCapacityAtAnyLoad`, `TestRefusedWriteHasNoEffect`, `TestQueuedWriteIsNotRepeated`, `TestSlowLeaderGetsFewRequestsForManyRenewals`, `TestTakeoverDoesNotWaitForRequestsThatAnOverloadedEtcdHolds`,
`TestOriginSendsOneSmallRequestWhileEtcdRefuses` and `TestSilenceTimeoutFollowsRecentGaps`.
