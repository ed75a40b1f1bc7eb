# Peak load of the first release

The last runs of [Peak load](peak-load.md) in full. [Shard density](shard-density.md) continues from them.

## Method

The runs used sharded `vaselka bench` on AMD EPYC virtual machines with 8 cores, the real
player on the reference mix, and five rungs at full size. Each is one run. In the two runs of 2,000 channels, five machines
ran control nodes. Each of the other 147 ran an origin (`--direct-edge-limit 3`), a relay, a router, three edges (one per
zone, two workers each), 14 encoders and its share of the viewers.

- **Viewer traffic stayed on loopback**, and so did ingest until an encoder's origin was lost. Replication, fan-out and
  etcd traffic crossed the network. That network is a user-space tunnel, which carries about 1.5 Gbit/s per machine.
- A small channel's whole audience was on one machine, which is the best case for fan-out.
- The lost zone had a third of the origins, relays and edges, two of the five control nodes, and no router.
- The checker judged 300 to 340 sessions per run, without the stores' files. It therefore checked P1's unchanging bytes
  and retrievability, and not its two copies. Every edge also counted its own late answers, over all requests.
- Hosts are shared. The median machine lost 1.5% of its CPU time to its host, and **two lost 34% and 38%**.

## Measured runs

| | 500,000, flash crowd and zone loss | 1,000,000 viewers | One hot channel |
|---|---|---|---|
| Scenario | `flash-crowd.yaml` | `peak-1m.yaml`, 70 s, `verified_share: 0.02` | `hot-channel.yaml`, 90 s |
| Commit | `77db2d4` | `77db2d4` | Before `f7a8fe5` |
| Channels, machines | 2,000, 152 | 2,000, 152 | 1, 66 |
| Protocol | Cleartext HTTP/2 | Cleartext HTTP/2, frames of up to 1 MiB | HTTP/2 over TLS |
| Faults | One zone killed at 62 s, back empty at 82 s | None | A relay, then the writer, killed |
| Deal reach (ceiling 95.9%) | 94.3% | **93.4%** | 94.6% |
| Mean bitrate | 3,061 kbit/s | 2,899 kbit/s | 2,396 kbit/s |
| The same mix on an idle cluster | 94.7%, 3,107 kbit/s | 94.6%, 3,058 kbit/s | |
| Delivery delay p99 | 128 ms | 115 ms | 116 ms; 128 and 105 ms after the kills |
| Violations in the recorded sessions | 0 | 0 | 0 |
| Late answers (P3), by the edges' own count | **1,852** of over 160 million, up to 978 ms | **290** | Not counted |
| Edge ingress over egress | 2.4% | 1.4% | 0.4% |
| Most session starts in a second | 20,965 | 42,796 | |
| Load generator's timer delay p99 | 15 ms | **114 ms, so the run is invalid**; one shard left no result | 5 ms |

The idle figures are the mean of three runs with 1,200 viewers and 4 channels on one machine. Their deal reach is given at
the same distance from this ceiling as from their own.

All late answers came from the two starved machines, whose edges were descheduled for 150 to over 300 ms at a time.
These runs predate the edge's response to starvation, which removes the late answers under a similar
pattern of stalls on one machine. It has not run at this size. Promises states the CPU time that P3 needs.

### Through the zone loss

| Seconds | Event | Deal reach | Without the two starved machines | Delivery delay p99 | Subscriptions |
|---|---|---|---|---|---|
| 20 to 50 | 150,000 viewers join a cold channel | 94.5% | | 87 ms | 2,982 |
| 50 to 62 | Peak | 94.6% | 94.6% | 86 ms | 3,110 |
| 62 to 67 | The zone is killed | 94.6% | 94.6% | **496 ms** | 2,733 |
| 67 to 82 | Two zones carry the load | 94.1% | 94.6% | 136 ms | 2,762 |
| 82 to 103 | The zone returns empty | 93.8% | 94.6% | 151 ms | 3,417 |

The 667 channels that lost their writer were taken over in 141 ms at the median, and 668 ms at most. From 67 s on, 54 gap
segments were marked, of 76,000.

### Towards 3,000,000

At 1,000,000 viewers the machines were 70% busy on average, and the load generator fell behind on 63 of them. The median
machine had 94.5% deal reach at 3,007 kbit/s. At these costs, 3,000,000 viewers and their load generators need about 1,900
busy cores (extrapolated). The journal has an attempt on 2,048 cores with earlier code.

### Rolling restart

`rolling-restart.yaml` drains and restarts all 12 nodes of a local cluster under 1,500 viewers. Against the same viewers
without it, three seeds lost 0.04, 0.08 and 0.01 points of deal reach, and no frame (commit `6addfb8`, 8 cores).

## Measured costs per role

From the 500,000-viewer run at its peak, without the tunnels' CPU time.

| Role | Processes | Cores | Memory | Unit cost |
|---|---|---|---|---|
| Edge | 441 | 161 | 145 GiB | 65 µs per part of 82 kB, with 7 channels per process |
| Origin | 147 | 80 | 99 GiB | 0.04 cores per channel, for three copies and 1.3 subscribers |
| Relay | 147 | 6.5 | 13 GiB | 0.9 cores per Gbit/s sent; most were idle |
| Router | 147 | 11 | 8 GiB | 1.6 ms for each further session start, with its new connection |
| Control | 5 | 4.4 | 1.8 GiB | For 887 nodes and 2,000 channels |
| Load generator | 147 | 202 | 41 GiB | 82 µs per part, with every byte verified |

Over TLS, in the hot-channel run, an edge cost 110 µs per part of 63 kB, which is 1,800 viewers per core.
Benchmarks has the edge's limit on a quiet machine.

| Replicas per origin | Last frame to commit, p50 | p99 | Within 30 ms |
|---|---|---|---|
| 41, in the 500,000-viewer run before the zone loss | 5 to 7.5 ms | 20 to 30 ms | 99.2% |
| 80 | 5 to 7.5 ms | 15 to 20 ms | 99.9% |
| 80, with each machine's channels publishing in the same instant | 15 to 20 ms | **50 to 100 ms** | 75.6% |

The last two rows are 320 channels on twelve 4-core machines with almost no viewers, at commit `a4bccea`, whose
synchronized encoders could still drift apart, so the last row is a best case. A burst of
simultaneous parts is 7 to 11 MB per machine, which the tunnel needs 37 to 60 ms to carry (calculated).
