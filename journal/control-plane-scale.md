# The control plane with 1,000 nodes

## Problem

etcd's traffic must follow nodes and channels, never viewers or parts. `BenchmarkControlPlane` runs three real control
nodes against up to 1,000 nodes in one process. Each has its own connections, lease, watches and status port, and no media.
Its first run did not finish: with 500 nodes up and 500 more starting, leases expired, every expiry and every new
registration went to every node, and that delayed further renewals.

## What keeps viewers out of etcd

Load reports go from each node to the routers and control nodes over their own connections. Through etcd, 1,000 nodes
would be 2,000 writes a second, each sent to every router. Requests for unknown channels are answered from caches. With 12
nodes, etcd saw 0 writes and 26 reads a second when idle, and the same with a live channel and 540 joins a second, a
quarter of them for channels that do not exist.

## Changes

Each row adds one change. These five runs followed each other on 10 cores that other work had saturated (load average 90
to 112 on 32 cores), so the counts are more telling than the times. Two writes per node is the minimum; the rest are
hedged duplicates and expired leases.

| Version | Start 250 nodes | Start 250 more |
|---|---|---|
| Every node watches all nodes (`4c7ddba`) | 19.9 s, 1,363 writes, 34 MB | over 30 s |
| Edges watch only origins and relays (`593e58b`) | 7.0 s, 846 writes, 7.1 MB | over 30 s |
| Reports are decoded on demand; a late one closes no connection (`fa97cf4`) | 7.2 s, 889 writes, 6.8 MB | 9.6 s, 937 writes |
| The hedge delay follows latency; a failed probe closes no watch (`144cbf4`), two runs | 3.3 and 3.4 s, 514 and 542 writes, 6 MB | 4.5 and 5.4 s, 507 and 533 writes |

Three of the four causes were reactions to slowness that added load: duplicate requests after a fixed 200 ms, a new
TLS handshake after 1 s without a status message, and a new watch after each failed probe. Each had been chosen for a fast
failover, and tested only with one fault on an idle cluster.

## What is left

On the saturated cores no version took the last step, from 500 to 1,000 nodes at once, within 30 s; the final one failed
it four times out of four. On cores with spare capacity that step took 10.0 s at `fa97cf4`, and 5.9 and 8.5 s in the
final version, with 23 to 33 CPU seconds in the control nodes. So control nodes need cores of their own, and mass starts
are still quadratic for the 14% of nodes that watch all others. Origins do not need the edges, and relays need only
their number.

Lazy decoding was expected to remove most of the control nodes' steady CPU, and did not: 1,000 nodes still cost 2.5 to 3.5
cores over the three. That was not profiled.

## etcd's load before edges watched broadcasts

etcd's load depends on nodes and channels, and not on viewers or parts. A node renews its lease, and confirms each table
that it watches, once a second. A broadcast writes when it starts, ends or changes a store. Requests for channels that
are not live add at most ten reads a second per router and origin.

| Three control nodes with | etcd writes/s | Reads/s | kB/s |
|---|---|---|---|
| 12 nodes, idle | 0 | 30 | 6 |
| 12 nodes, and 200 viewers who keep joining a live channel | 0 | 33 | 7 |
| 12 nodes, and 200 viewers who keep asking for unknown channels | 0 | 72 | 13 |
| 250 nodes | 0 | 311 | 71 |
| 500 nodes | 0 | 610 | 140 |
| 1,000 nodes | 0 | 1,191 | 274 |
| 1,000 nodes and 4,000 live channels | 0 | 1,189 | 274 |

With 1,000 nodes, creating 2,000 channels took 2.4 s, and starting 4,000 broadcasts 3.9 s. Every node's cache was confirmed
again 0.5 to 1.7 s after the death of a control node. The three used 3 cores in all. Give them cores of their own: where
other work had saturated the cores, 500 further nodes that started at once were not all registered within 30 s.

Measured in one run on an AMD EPYC virtual machine with 8 cores, at commit `6addfb8`. From 250 on, the nodes run in one
process, without media.

```sh
go test -tags e2e ./e2e -v -run NoEtcdTraffic -bench ControlPlane -benchtime 1x
```

## Periodic requests in one burst

Each of a node's caches probed etcd once a second on its own schedule, and its lease on another, so each request woke a control node.
They now follow one schedule per node, with a random phase. With 50 idle nodes on a busy machine, three alternating runs, the three control
nodes used 0.50, 0.47 and 0.43 cores before, and 0.44, 0.40 and 0.35 after. One probe for all caches would save more, but a cache that joined
a probe already in flight would take its older revision for a restored etcd.
