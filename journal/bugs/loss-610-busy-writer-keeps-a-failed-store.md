# LOSS-610: A busy writer keeps a failed store

**Found by** an independent test of the log. `e70ce452` has the bug too.

**Symptom.** A writer was stopped for 50 of each 62 ms, and one of its stores was killed. That store was still a member 75 s later. The writer's loss then started a new timeline, and lost 6 frames.

**Cause.** An origin without spare CPU time postponed every change of members that commits do not need. One report of three members does not determine the end of a generation.

**Fix.** Such a writer drops a member that refuses connections, has restarted, or has been silent for 3 s. That takes one write to etcd and no copy. The third store is added when there is time to spare.
In the same test, the writer's loss cost 0.5 s and no frame.

**Still open.** Busy origins copy no window, so their drain lasts until its records have expired or it times out.

**Test.** `TestWriterWithoutSpareCPUTimeDropsAFailedStore`.
