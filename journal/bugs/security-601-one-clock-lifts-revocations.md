# SECURITY-601: One control node's wall clock could lift every viewer's revocation

**Found by** an independent test of the clients, by reading. A unit test repeats it; a run of the programs would take an hour.

**Symptom.** A control node 31 days ahead deleted all revocations in its hourly pass, and one far behind wrote revocations that the next pass deleted. The last states of deleted channels had both faults.

**Cause.** One node's clock dated a restriction, and one node's clock ended it.

**Fix.** Each node's report has its wall time. A restriction is dated by the later of the node's clock and the median, and is reclaimed only when every reported clock, of at least two, has passed its end.

**Rejected.** Measuring 30 days on a monotonic clock: nodes that restart more often would reclaim nothing, and reach the limit of revocations.

**Cost.** 35 bytes per report. A node whose clock is behind delays the reclamation by as much. Nodes on one machine share a clock, and earlier releases report none.

**Tests.** `TestOneWrongClockLiftsNoRevocation` and `TestDeletedChannelIsDatedAndReclaimedByTheGivenClocks`.
