# STATE-272: an end just after a restore leaves the host connected

**Found by** an independent test of the operator's tools.

**Symptom.** `channel end` succeeded directly after `channel restore`, and the same RTMP connection was live again seconds later.

**Cause.** The new etcd had no log state yet, so there was nothing to end.

**Fix.** An end of a channel without a state waits for the 3 to 4 s in which shows resume after a restore, as [a change to private](security-179-private-after-a-recovery.md) does.
A host that resumes later, because its origins start later, begins a new broadcast like any host that connects after an end.
Before the restore, cue requests got 404, and now get 503 (`TestClusterThatAwaitsItsRestoreConfirmsNoAbsence`).

**Cost.** That wait, which also applies in the first 3 s of a control node of a restored cluster.

**Test.** `TestEndAfterARestoreWaitsForHostsThatResume` in `internal/control`.

**Second fix.** The wait failed if the origins needed longer. The end is now [recorded in a log state](../end-order.md), and that test is `TestEndAfterARestoreIsRecordedWithoutABroadcast`.
