# HANG-608: ingest nodes disconnect their hosts when the whole cluster is silent

**Found by** a review of [the design](../ingest-isolation.md).

**Symptom.** If etcd and all origins answered no packet for 3 s, the show of an encoder that does not reconnect ended.

**Cause.** A node that is cut off must release its hosts within 5 s. Until then it receives nothing from etcd or an origin, exactly as if they had stopped.

**Fix.** It asks up to eight other ingest nodes, from all regions and zones. If each answers that it hears no origin either, none could serve its hosts, and it keeps them for up to 60 rounds, or 90 s.
That limit is for a firewall between all ingest nodes and origins that accept hosts themselves. The query runs beside the one to etcd, so a release is no later than before.

We had rejected this on paper, because the nodes that answer may be cut off together with this one. Requiring an answer from each, and one from another zone, removes that case.

| Rejected, on paper | Why |
|---|---|
| A majority of the ingest nodes | A silent one may be the one that works. |
| Keeping hosts that are named ffmpeg | It is often restarted by a loop or a supervisor, and would then stay on a node that is cut off. |

**Cost.** A new peer service, `origin-contact`. A node of an earlier release does not have it, and counts as one that works.

**Still open.** A node without another in a second zone, or with one that is silent too, has no evidence. Its own partition is far more common, so it releases its hosts.
`TestKnownIssueSilenceOfTheWholeClusterDisconnectsHosts` shows that.

**Tests.** `TestIngestNodesKeepHostsWhileNoneReachesTheCluster` in `e2e/sessions`, with a silence of 10 s, `TestWitnessesWithoutContactPostponeTheIsolation` and `TestWitnessesCoverOtherZonesAndRegions`.
