# PROMISE-264: A drain puts over 400 ms between parts

**Found by** a run of `scenarios/faults/redeploy.yaml` beside other scenarios.

**Symptom.** At the drain of one origin, three channels had 381, 497 and 498 ms between parts. No frame was lost, and no viewer stalled.

| Further runs, on three cores of a busy machine | Longest interval |
|---|---|
| The same code, with STATE-260's fix and PROMISE-263's attempt | 380 ms |
| `87da2dd` | 892 ms, but the run is invalid: the load generator's p99 timer delay was 79 ms |

**Not fixed.** The cause is unknown, and so is whether it is a regression. Slow syncs of the shared disk were suspected, but a probe saw none over 100 ms during the drains that took 380 ms.

`TestKnownIssueDrainOfAWriterDelaysAPart` measures one drain. It showed the bug in 7 of 30 runs, with five such clusters on three cores.

**A drain of all nodes.** On 82f16fbb, `cluster.yaml` had 1,556 ms between parts and `redeploy.yaml` 744 ms, beside seven other scenarios on a host that withheld 5 to 7% of the CPU time. Both runs were invalid, and neither was traced.
