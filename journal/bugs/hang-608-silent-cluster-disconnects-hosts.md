# HANG-608: ingest nodes disconnect their hosts when the whole cluster is silent (open)

**Found by** a review of [the design](../ingest-isolation.md).

**Symptom.** If etcd and all origins answer no packet for 3 s, the show of an encoder that does not reconnect ends.

**Why no node can decide it.** A node that is cut off must release its hosts within 5 s. Until then it receives nothing from the cluster, exactly as if the cluster had stopped. One decision serves both cases, and is wrong in one of them.

| Rejected, on paper | Why |
|---|---|
| Asking other ingest nodes | Those that answer may be cut off together with this one, while another still serves hosts. All of them being silent is the same ambiguity. |
| Keeping hosts that are named ffmpeg | It is often restarted by a loop or a supervisor, and would then stay on a node that is cut off. |

A single node's partition is far more common, so the node keeps releasing its hosts.

**Test.** `TestKnownIssueSilenceOfTheWholeClusterDisconnectsHosts`.
