# A former writer commits after the fence of its successor's region

**Found by** a fresh seed of `TestUnfitRegionSeeds`, 7913074689. `e70ce452` has the bug too: the scenario below fails there.

**Symptom.** A writer without etcd was replaced within its region, and did not learn of it. That region was then cut off and fenced. An acknowledgement from before the seal reached the former writer
4.7 s late, and it committed the record 1.4 s after the new timeline's writer had started. Its successor had already kept the same record, so nothing was lost and no name had two contents.

**Cause.** A fence revokes the region lease of the state's writer only. A former writer has its own, and accepted an acknowledgement of any age.

**Fix.** With regions, a commit needs evidence that its quorum was unsealed within the last second: the record was appended, or a confirmed round was sent, since then. A fence waits until the generation is 1.25 s old.
The state holds the time of its proposal on the writer's clock, and an arbiter reports when the writer requested its last grant. A grant after the proposal dates the generation, so the fence still runs from the loss.

| Rejected, on paper | Why |
|---|---|
| Exempting the records that a successor has kept from the simulation's check | `FencedDuration` promises the time since the last commit in the region. |
| Revoking the former writers' leases too | The state would have to list them, and a revocation stops all channels of a process. |
| Waiting 1.25 s from the takeover's first read of the state | It delays each failover by an origin that did not watch the channel. |

**Cost.** With regions, a record whose acknowledgements take over 1 s also waits for a round of probes that takes less. While all arbiters run `e70ce452`, or if the writer has had no grant since its proposal,
a fence takes 1.25 s from the takeover's first sight of the generation. The state and `TypeFenceReply` each have one more field, which `e70ce452` ignores.

**Tests.** `former_writer_test.go` in the simulation has the seed and the scenario. `TestFenceWaitsForFormerWritersUnlessAGrantFollowsTheProposal` has the takeover's side.
