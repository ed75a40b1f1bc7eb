# An ingest node that is cut off

## Problem

An ingest node that could reach its hosts but not the cluster kept those hosts, and answered `/healthz` with 200. Their shows
were down for as long as the partition lasted. Disconnecting is the only way to move an RTMP or SRT host, but ffmpeg never
reconnects, so a disconnection that cannot help ends a show for nothing. From the node, a partition and an outage of all
origins look the same.

## Options

Only the last was built. The others were rejected by the cases that they get wrong.

| Evidence of isolation | What it gets wrong |
|---|---|
| No writer has accepted the host for some seconds | It ends shows during an outage of all origins or a slow takeover. A node without hosts never fails its health check. |
| etcd does not answer | Shows must survive an outage of etcd. |
| Neither etcd nor any origin answers | It misses a node that is cut off from the origins only. |
| The silent origins are still registered | A dead origin stays registered for 6 s, and the target is 5 s. |
| **No origin answers, and etcd does not show that their leases have stopped being renewed** | Chosen. A lease is renewed each second, so its remaining time shows a dead origin after 2 s. |

Acknowledgements count as answers, so a busy node sends no probe. An idle one makes up to three TLS handshakes a second. The
monitor counts rounds instead of reading a clock, so a pause of the ingest process cannot look like a partition.

## A node that is cut off with its zone

At first any origin's handshake counted as an answer. When a whole zone was partitioned for 25 s, its ingest node still reached
the origins of that zone, which could not commit. It stayed healthy and kept its RTMP, SRT and WHIP hosts, which each lost 24 to 26 s.
Probing only other zones would miss a node that is cut off together with a foreign origin, which a run had also produced. Contact
therefore needs answers from two zones, or from one zone and etcd. The same partition then cost 5.0 to 6.5 s (one run each).

## What stays ambiguous

If etcd and all origins are silent together, nothing tells a partition from a frozen cluster, and the node releases its hosts.
If the origins' machines refuse the connection, their processes are probably restarting. A firewall can refuse too, so that
only postpones the decision, by 30 to 90 s. An election in etcd renews every lease, so an election in the first 3 s of an outage of all
origins can release hosts too.

## The resulting rules

This is the state at `27bc0500`.

An ingest node is in contact with the cluster while its frames are committed, or while origins of two zones answer it. One is
enough if all origins are in that zone. After about 3 s without contact, the node decides whether the fault is its own. If it is,
the node disconnects its hosts with `unavailable`, refuses new ones and fails `/healthz`, so that encoders reconnect to another
node. It recovers as soon as it has contact again.

| What the node finds | Its decision |
|---|---|
| etcd shows that the origins have stopped renewing their leases | All origins are down. The hosts stay connected, and their shows continue when an origin returns. After this finding, the two below take about 10 s, so that an election in etcd ends no show. |
| etcd shows that the origins are running | The node is cut off, unless the origins of one zone answer it. |
| etcd does not answer either | The node is cut off, alone or with its zone. If the origins' machines still refuse or accept connections, as when the whole cluster restarts or is paused, it first waits for at least 30 s. |

## Origins that return at new addresses

In one of three runs of `TestHelmChart`, an ingest node passed its readiness probe after a restart of all pods, and then refused the host as cut off. It had counted silent rounds while its directory
was empty or listed the old addresses, and reached the limit in the round in which it first saw the new origins. The count now starts again when most of the listed processes are new.
Restarting it for any new origin was rejected, because one origin in a crash loop would then keep a node that is cut off from ever releasing its hosts.
The cause was found by reading. A unit test shows it, and the failed run's log of that node was not kept.
