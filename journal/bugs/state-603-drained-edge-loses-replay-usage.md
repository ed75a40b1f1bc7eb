# STATE-603: A drained edge took its last replay usage with it

**Found by** an independent test of the operator's tools.

**Symptom.** Clips that were downloaded just before an edge's SIGTERM were not billed.

**Cause.** Archivers collect the counters from the edge's reports, and the edge exited before their next look.

**First fix.** After its last response, a draining edge kept reporting until its newest counter was 3 s old. A second test showed that 0 of 100 s were still billed if both archivers were away,
or if the edge and then the archivers restarted during an outage of the store.

**Fix.** Control nodes already receive every edge's reports, and may write to the store. They now run the archivers' collector on the reports of draining edges. The store counts each counter once, whoever adds it.
A collector saves the counters that the store refuses, and those that are pending at its exit, in its data directory. An edge waits 3 s if it has any counter that it has not found in the store.

**Rejected.** Waiting until the store has the counters: a stop of the whole cluster, or an outage, would last the drain timeout and lose them anyway. An edge may not write to a bucket, and on Kubernetes has no disk.
Control nodes that collect from all edges would have to decode every report.

**Cost.** 3 s in the drain of an edge that has served a recording within about two minutes. Each control node then reads one object for each of those channels, and may write it.

**Remains.** An edge that crashes loses what no archiver has collected: about a second, or everything since both archivers left. So does one that cannot mark itself as draining in etcd. Control nodes of `e70ce452` collect nothing.

**Tests.** `TestCollectorsKeepTheCounterOfAnExitedEdgeThroughRestartsWithoutTheStore`, the drain in `TestUsageCountsReplaysOnceAcrossArchivers`, and `TestDrainWaitsOnlyForUsageThatTheStoreMayLack`.
That replaces `TestDrainWaitsOnlyForRecentUsage`, which required no wait for an old counter that the store lacks.
