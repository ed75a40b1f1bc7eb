# STATE-609: An output's webhooks arrive after later events of its channel

**Found by** an independent test of the admin API.

**Symptom.** While the receiver was down, an output failed, and the broadcast ended 3 s later. `broadcast.ended` arrived first.

**Cause.** Batches were delivered in the order of their keys. An origin names its batch after the state's previous revision, which can be old, and a control node after the present one.

**Fix.** The sender orders batches by the revision at which etcd wrote them. No key changes, so queued batches are ordered too.

**Rejected.** Naming an output's batch after the state's revision needs a condition on the state, which an auction changes five times a second.

**Also fixed.** A broadcast that was over without an end record, as when its channel is created again while its writer is dead, sent no `cue.ended` for its running cues. That was found by reading.

**Tests.** `TestEventsOfOutputsAndOfTheLogAreDeliveredInTheOrderOfTheirWrites`, `TestBroadcastWithoutAnEndRecordEndsItsCues`.
