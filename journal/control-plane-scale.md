# The control plane with 1,000 nodes

## Problem

etcd's traffic must follow nodes and channels, never viewers or parts. The first version of `BenchmarkControlPlane` ran three real control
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

## 1,750 nodes through a zone loss

On 90 machines, takeovers took seconds once the control machines ran out of CPU time, and 250 machines would have needed about
11 cores per member ([zone loss](zone-loss.md#what-grows-with-the-cluster)). `BenchmarkControlPlane` now has the nodes and watches
of a peak run, its 2,000 channels, and its zone loss with etcd's leader. That replaced its workload in commit 216c139, so its figures
cannot be compared with those above. It has five control nodes instead of three, and 1,750 nodes instead of 1,000, but half the channels, 8 channels in a
status report instead of 40, and no restart of each control node. It still requires that no running node leaves a directory. Its first run at that size, on a busy machine, showed three
separate problems:

- The idle cluster sent 92,000 packets a second. In the profile of a member, the Go scheduler's sleeps and wake-ups had 21%, and
  the reads themselves 3.5%. Raft's streams took as much as the status reports, although nothing was written.
- Starting the channels took 39 s and 8.2 million packets, one per write and watcher.
- The zone's return took 19 s and 1.9 GB. A node's first read of the broadcasts took over 200 ms, so it was hedged to further members.

Each row adds one change. These are single runs with 875 nodes and 1,000 channels on one idle machine with 8 cores. Each cell has
thousands of packets, and the CPU seconds of the three members that survive. Packet counts repeat within 4% in the idle step, and CPU time within 20%.

| Change | 10 s idle | Start the channels | 15 s in which the leases expire | The zone returns |
|---|--:|--:|--:|--:|
| Before (`9af6dc0`) | 592; 21.2 | 1,606; 42.1 | 678; 43.1 | 464; 18.6 |
| Fixed gRPC windows, so no ping follows each message | 495; 19.3 | 1,481; 41.6 | 550; 44.7 | 455; 21.4 |
| One probe per node, at one of ten instants of the wall clock's second | 275; 7.1 | 1,291; 34.1 | 365; 16.3 | 419; 17.3 |
| Nodes other than origins renew their lease every 2 s | 260; 6.3 | 1,214; 32.4 | 349; 13.9 | 403; 16.4 |
| Above 1,000 responses a second, a member merges a table's events for 250 ms | 258; 6.5 | 434; 18.3 | 250; 15.0 | 299; 16.0 |
| A table's first read is not hedged, and edges read only names | 267; 7.9 | 439; 21.0 | 262; 16.3 | 282; 14.6 |
| Control nodes take every third report (`213d247`) | 143; 5.0 | 316; 17.2 | 180; 13.6 | 218; 12.1 |

The largest gain reverses the previous section's random phase. A member starts a new round of Raft's read protocol as soon as the last
has ended, so evenly spread reads keep all five in such rounds, at ten messages each. Reads that arrive together share a round. The
row on first reads saves bytes and not packets: 193 MB became 129 MB at the return. The time of the takeovers was noise in these runs
(medians of 280 to 709 ms, in no order), because the members and all nodes compete for the same cores in that second.

Three changes were not measured alone. Origins stay connected to all members, so a takeover waits for no handshake. They reopen their
log watches at once, and other watches after 100 to 300 ms. Each client has its own order of members, because the clients of a lost one
all moved to its neighbour.

| Change | What it costs |
|---|---|
| Fewer reports | Above 300 nodes, the admin API shows a paused node as unreachable after up to 5 s. Routers still get every report of an edge. |
| Merged events | During a burst, a table is up to 250 ms behind. A confirmation flushes the events, and watches of single keys never wait. |
| No hedge or timeout for a first read | If a member is paused between a starting node's probe and its read, the node waits for the connection's keepalive, up to 13 s. |

### With real processes

One run had all 1,750 real nodes and 2,000 channels at 0.7 Mbit/s, packed onto 42 machines, and five control machines with 8 cores.
Every channel was live about 15 s after the first process started.

| Busy cores of the three control machines that survive, with the network tunnel and stolen time | |
|---|--:|
| Start of the cluster, in the busiest 3 s | 5.2 to 6.1 |
| Steady | 1.8 to 2.1 |
| First second after the loss, with an election | 3.5 to 5.1 |
| First 2 s of the return | 4.7 to 5.9 |

A takeover's first write was done after 109 to 124 ms at the median. **The run says nothing good about the takeovers as a whole**,
which ended after 1.2 s. Six machines' nodes on one were too many: commits took 100 to 200 ms after the loss, the load generators were late,
and origins replaced stores that were only slow, 5,100 changes of generation for 667 lost writers. We had also chosen 42 machines, a multiple
of three, so that each held origins of one zone only. For etcd, that made the run harder than a real one.

It also showed that every router subscribes to every ingest node, which is 500 empty reports a second on each of 250 machines. Above
50 ingest nodes, routers now take fewer of those that carry no thumbnail.
