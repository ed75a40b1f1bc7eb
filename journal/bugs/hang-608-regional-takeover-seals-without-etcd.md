# HANG-608: With regions, a takeover seals a running writer while etcd is down

**Found by** reading the design, after [the same bug in one region](loss-610-refused-connections-seal-without-etcd.md).

**Symptom.** In the simulation, etcd fails, and a writer then pauses for 0.7 s, or hands its channel over to another region. The channel stops until etcd returns.

**Cause.** The takeover took an answer of up to 2 s ago as proof that etcd works, and nothing undoes a seal. An undo cannot be added: the write of the next generation may be in Raft's log, and take effect later.

**Fix.** The takeover seals only once etcd has answered a read that began after the writer's last probe, or after the takeover's start. A member begins that read when a writer's probes are 150 ms overdue, so most of it
overlaps the encoder's timeout. An intent would have begun only after that.

| Longest of the simulation's seeds, with round trips of 80 to 250 ms | Before | After |
|---|--:|--:|
| From a writer's pause to the next generation | 620 ms | 760 ms |
| Outage of a handover to another region | 880 ms | 660 ms |
| Outage after the loss of a region | 2.06 s | 2.06 s |

**Cost.** In one run of `regions.yaml` on four cores, which a late load generator made invalid, the worst of three paused writers put 1.13 s between parts. The target is 1 s, and an earlier run had 0.92.
Killed writers and zones had 0.52 s. Reading continuously, and accepting a read from shortly before the silence, would remove that cost for more reads and a window of about 0.5 s. It was not built.
A second invalid run had 1.19 s. By reading, the read waits behind no other: a request replaces a periodic one that is under way. Continuous reads without that window would start it about 110 ms sooner, which is too little.

By reading, a writer that falls silent together with etcd's leader is replaced one read later, because the read and the write both follow the election. That case already missed its target of 1.5 s.

The members' heartbeats replaced that read for a time, which was [undone](promise-605-read-before-a-seal.md#why-both-were-undone).

**Remains.** A writer that refuses connections is still sealed on an answer of up to 2 s ago, because a firewall looks like an exit, and nothing precedes a kill that the read could overlap. We tried the read there for the case in which
not every member has seen the refusal: a killed writer's takeover then took 620 ms, against a limit of 400. `TestKnownIssueFirewallJustAfterEtcdFailsStopsAChannelWithRegions` shows it.

**Also found.** The new reads changed the simulation's schedule, and a drain during auctions then took 5.2 s. The earlier code did the same on other seeds: a handover's intent lost conflict after conflict to the writer's
events. A writer now pauses those for a second when it asks for a handover. The longest of 16 drains fell from 5.4 s to 2.6.

**Test.** `TestWriterThatPausesJustAfterEtcdFailsKeepsItsChannel`, `TestHandoverToARegionJustAfterEtcdFailsStopsNoChannel`, `TestPausedWriterIsReplacedWithinASecondWithRegions` and `TestHandoverDoesNotLoseConflictsToAnAuction`.
