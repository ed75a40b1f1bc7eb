# LOSS-174: the etcd from before a recovery takes over while the new one is down

**Found by** an independent test of the operator's tools.

**Symptom.** Two control machines missed a recovery, and returned with their data. When the recovered node stopped for 10 s, all nodes followed
them. A revoked token worked, a show ended, and a channel that was created meanwhile was lost.

**Cause.** A [witness](loss-12-old-control-disk.md#witnesses) took every other history for a rebuilt etcd, because history IDs had no order.

**Fix.** A history ID includes its creation time. A witness of a populated history refuses an earlier one as a rollback. An empty history does
not count, or [a lone control node](hang-110-lone-control-node-stops-its-cluster.md) would stop its cluster again. Each response's cluster ID is
compared too, because the previous etcd usually has the higher revision. Refusing every other history was rejected: nodes could no longer run through a recovery.

**Cost.** If a recovery runs on a clock from before the previous cluster's first start, nodes that were not stopped and emptied refuse it.

**Tests.** `TestPreviousEtcdIsRefusedWhileTheRecoveredOneIsDown` in `e2e`. `TestClientRefusesThePredecessorOfAPopulatedEtcd` and
`TestAnswerOfThePreviousEtcdIsRefusedBeforeTheNextProbe` in `internal/cluster/metadata`.
