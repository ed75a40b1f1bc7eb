# HANG-18: An ingest node ends shows needlessly

**Found by** the project's own journal.

**How it showed.** By reading: an election in etcd during an outage of all origins made an ingest node disconnect its hosts. So does a pause of etcd and all origins together.

**Cause.** One silent or misleading answer from etcd decided that the node was cut off, and an election renews every lease.

**Fix.** Once etcd has confirmed an outage, contrary evidence must last about 10 s.

**A wrong conclusion.** A pause of etcd and all origins was taken to look exactly like a partition, in which the node must release its hosts within 5 s. But the kernel
of a paused or hung process still accepts connections. That now counts as refused connections do, for 30 s: `TestPauseOfTheWholeClusterDisconnectsNoHost`.

**Still open.** If those machines answer no packet at all, the two cases are the same from this node.

**Cost.** A node that is cut off during such an outage releases its hosts about 7 s later.

**Tests.** `TestElectionDuringAnOutageOfAllOriginsIsolatesNoNode` in `internal/ingest`.
