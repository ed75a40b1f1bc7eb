# SECURITY-603: The repeated deletion of an output was called certain while its relay still sent

**Found by** an independent test of the operator's tools.

**Symptom.** A relay was cut off from the control nodes. The first `DELETE` was pending, its repetition got 404, and the target received 4 s more of the show.

**Cause.** Only the request that removed the output waited for its relay. Nothing remembered that relay: the others' outputs moved on, and an empty entry was deleted.

**Fix.** The deletion records the output's ID and relay in the channel's entry. A repetition waits for that relay, and the assigner drops the record once the relay has confirmed it or has been removed.

**Rejected.** Waiting for all relays: one that is down would leave the deletion of every unknown ID pending.

**Cost.** One more write per deletion during a show. If the relay has died, the deletion stays pending until it returns or is removed.

**The fix's own gap,** found by an independent test. A deletion that followed the move of its output waited only for the successor, and the cut-off relay sent up to 2.3 s more. A move now records the earlier relay in the same way,
and a change of the URL waits for it too. That record also ends after 7 s, because a relay that has a successor stops 6 s after it has lost etcd. So a relay's death leaves deletions pending for 7 s after the move.
The test had expected success for such a deletion. It now expects it to be pending, and success after that time.

**Test.** `TestRepeatedDeletionOfAnOutputWaitsForItsRelay`.
