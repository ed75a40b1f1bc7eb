# HANG-602: Auctions starve repairs, handovers and region leases

**Found by** an independent test of etcd and takeovers. The simulation that was written for it showed the last three causes.

**Symptom.** With regions and running auctions, channels stayed at two stores after an origin's restart, repairs ended 12 to 34 s late, and a drain reached its timeout.

Far from etcd's leader, a write takes about as long as a part, so an auction wrote its channel's state without a pause.

| Cause | Fix | Without that fix alone |
|---|---|---|
| Each write over 100 ms cut the budget, and a third store needs a full one. | After a slow write, optional changes are four times rarer and 2 s apart, but continue. | No third store in 30 s, instead of all 12 in 15 s |
| Since the [batches](../mass-takeover.md), a repair's write waited until no request was in flight. | Every 500 ms, such writes precede all but takeovers. | A quiet channel's write stays queued. |
| The write of events replaced the queued removal of a member. | It includes the removal. | Over 3 s instead of 2 |
| A member's write of its repair's end lost its conflicts with the writer. | The member reports the end in its acknowledgements, and the writer's next write includes it. | Drains of up to 6.4 s instead of 2.2 |
| A successor's intent lost every conflict, and the writer never found a moment to propose its region lease. | A channel's writes of events are 120 ms apart. | No drain in 10 s, and channels without a region lease |

The last column is simulated, with 250 ms to the leader. These are all runs of real processes on shared cores, in which one origin is drained and restarted:

| Round trips, auctions | Drain, before and after | Until no channel is under-replicated, before and after |
|---|--:|--:|
| 40 to 80 ms, 12 | 2.6 s; 1.9 and 2.5 s | Over 71 s; 18 and 18 s |
| 80 to 180 ms, 18 | 11.2 and 4.6 s; 4.1, 4.2 and 2.9 s | 20 and 18 s; 6 s three times |

**Cost.** A bid's answer waits for its event in etcd, and so for up to 120 ms longer if the previous write has only just ended. A slow etcd gets up to one optional change per origin in 2 s, where it could get none.
In the second row, 11 to 16 bids got 503 instead of 5 or 6. Those that were printed in a further run came at the drain's handovers, and said that the order of two bids was unknown.

**Not changed.** Where every write takes over 100 ms, an origin restores one third store in about 2 s, with or without auctions.

With regions, each of the eight requests in flight mostly has one swap, so a slow etcd gets little relief from batches. In seed 7913076908 of `TestUnfitRegionSeeds` at `a66db778`, they left
the simulated etcd a backlog of 8 s when its fault ended, and the recovery missed its limit.

**Tests.** `auction_test.go` in the simulation, `TestRepairWriteIsSentWhileOtherWritesNeverPause` and `TestSlowWritesReduceOptionalChangesWithoutStoppingThem`.
