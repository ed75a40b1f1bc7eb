# PROMISE-605: A cut-off writer that has stalled keeps its host

**Found by** an independent test with recorded requests. `e70ce452` does not have the bug.

**Symptom.** A writer was stopped for 80 of each 160 ms, and its region was cut off for 25 s. It accepted its encoder again and again, so the show had no part for all that time instead of 3 s.

**Cause.** A writer that would have a quorum if no node were slow does not count as stalled, because a successor would need the same nodes. That rule ignored the lease, and
[announced stalls](../steal.md) made it apply to any origin that had stalled lately.

**Fix.** A writer is stalled once its lease has expired and it has evidence of a partition: silence of etcd, and of the other regions or a member. An expired lease alone would not do, because an overload delays grants too.

**The same mistake elsewhere.** In the simulation, a writer of one region that was cut off together with one store kept its encoder too.

**Tests.** `TestStallingWriterOfARegionThatIsCutOffRefusesItsEncoder` and `TestStallingWriterThatIsCutOffWithOneStoreRefusesItsEncoder`.
