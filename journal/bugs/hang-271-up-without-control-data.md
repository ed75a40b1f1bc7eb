# HANG-271: `vaselka up` does not start if only the control nodes' data is deleted

**Found by** an independent test of the fix of [HANG-110](hang-110-lone-control-node-stops-its-cluster.md), which had caused it.

**Symptom.** The command failed after a minute, because no origin was healthy.

**Cause.** An origin that has seen channels waits for a restore or a channel, and the command creates its channels only once all nodes are healthy.

**Fix.** The launcher sees every control node's directory. If none has data, no earlier etcd can return, and it deletes the origins' witness files.

**Cost.** None.

**Test.** `TestLocalClusterStartsWithoutTheDataOfItsControlNodes` in `e2e`.
