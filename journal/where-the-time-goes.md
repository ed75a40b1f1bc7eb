# Where the time goes at full size

## Question

How does `scenarios/peak/3m.yaml` run on 250 machines with 8 cores and five control machines, and which of its delays come from a lack of CPU time and which from
waiting for other machines? One machine cannot show the spread between hosts, etcd under 1,500 clients, or 670 takeovers at once. Seven machines at the same density rehearse the scripts first.

## Method

`vaselka bench machine` ran once on `c671766a`, and once on `dc110b62` with other machines, over cleartext and without recording. The machines were virtual, with AMD EPYC processors and a round trip of 2 to 3 ms through tunnels that use their cores.
Every 2 s, a script read each machine's `/proc/stat`, each thread's run-queue time, and the nodes' `/metrics`. The build had one more histogram, of a record's age when it reaches a relay or an edge.
Figures from histograms are their buckets' upper bounds. A machine's viewers use only its own three edges, and run on four of its cores.

**Both runs are invalid.** 41 and 45% of the viewers were on late load generators, and some generators reached the machines' limit of 20,000 descriptors.

## Before the changes

3,000,000 viewers had a deal reach of 89.8%. Their links allow 95.9%.

| Request | Limit, and how it is counted | Typical | Slowest 1% |
|---|---|--:|--:|
| Commit at peak | 5 ms: a round trip and a sync of 2 ms | 15 ms | 100 ms |
| A record's arrival at an edge at peak | 8 ms: two more hops | 20 ms | 150 ms |
| Delivery at peak | 10 ms | 94 ms | **1,717 ms** |
| Delivery in the 5 s after the loss | 40 ms: one takeover more | 145 ms | **2,304 ms** |
| Delivery in the 15 s after the return | 10 ms | 167 ms | **2,786 ms** |
| A write to etcd at peak | 8 ms: two round trips and a sync | 50 ms | 200 ms |
| A takeover after the loss | 30 ms: two such writes, and three round trips | **1,000 ms** | 1,000 ms |

| Phase | Limit | Half | 90% | Last |
|---|--:|--:|--:|--:|
| Origins and control nodes are ready, from the first one's start | | 5.5 s | 9.3 s | 10.0 s |
| The 651 takeovers end, from the kill | 0.03 s | 1.09 s | 1.18 s | 1.61 s |
| Their encoders are connected | 0.04 s | 1.16 s | 1.42 s | 2.38 s |
| A machine's deal reach is within 2 points of its peak's, from the kill | 0 s: buffers hold over 1 s | 2 s | 12 s | Over 16 s |
| The 83 empty origins are ready, from the return | | 2.4 s | 2.7 s | 2.8 s |
| The two empty control nodes are ready | | 5.7 s | | 6.5 s |
| A machine's deal reach is within 2 points, from the return | 0 s | **8 s** | Over 15 s | Over 15 s |

| Median machine | Deal reach; worst second | Programs | Kernel, mostly sending | Disk | Stolen | Idle | Edges: cores used; waited for |
|---|--:|--:|--:|--:|--:|--:|--:|
| Ramp, 0 to 16 s | 94.4% | 14% | 24% | 1.5% | 6% | 51% | 0.9; 1.0 |
| Peak, 50 to 60 s | 90.9; 86.6% | 39% | 47% | 0.3% | 3% | 9% | 2.2; 4.6 |
| Loss, 60 to 65 s | 85.8; 81.9% | 41% | 45% | 0.3% | 3% | 10% | 1.8; 2.9 |
| Two zones, 65 to 78 s | 91.7; 90.0% | 37% | 43% | 0.4% | 2% | 16% | 2.1; 1.9 |
| Return, 78 to 93 s | **83.7; 73.3%** | 41% | 47% | 0.3% | 3% | 8% | 2.2; 4.7 |

At peak, the load generators used 3.1 cores of a machine, the origin 0.28, and the relay and router 0.06 each. Control machines were 75% idle, and 67% in the loss.

| Stolen share | Machines | Their median deal reach | kbit/s | Delivery p99 | Late answers |
|---|--:|--:|--:|--:|--:|
| Under 5% | 166 | 92.2% | 1,309 | 1,493 ms | 1,490,504 |
| 5 to 15% | 64 | 92.0% | 1,143 | 1,575 ms | 767,836 |
| 15 to 30% | 15 | 85.2% | 596 | 2,068 ms | 492,799 |
| Over 30% | 5 | 88.7% | 326 | 1,920 ms | 213,364 |

### Why

- **Delivery waits for a core, inside the edge.** The log and the tree account for 150 ms of the slowest 1,717. Six edge workers share four cores with the other nodes, and wait twice as long as they run.
  With a zone down, four workers served the same viewers better. The returning edge has no bitrate ceiling yet, so the bitrate rose for 3 s while deal reach fell.
- **A takeover waits for etcd.** Its query and seal took 10 ms each, and each of its two writes 200 to 500 ms. etcd's leader was in the lost zone. The 651 takeovers wrote 1,750 intents and 1,557 generations,
  beside 1,985 writes for deals.
- **The last machines were the slow ones,** but half of the late answers came from machines that kept their CPU time.
- **212 takeovers came in the minute before the fault,** and no gap. By the origins' counters, 85 balanced stores, 61 were handovers for CPU time, 30 were repairs, and 25 were handovers of a writer that a child could not reach.
  The counters miss a sample that a busy node does not answer in time.
- Of an origin's 1,100 messages a second, 400 were probes for barriers, and 480 acknowledgements. Only 80 carried records.

The run found [one wrong answer](bugs/media-605-router-restarts-an-unnamed-stream.md). P2 and P4 held. P1 has no verdict: the histories of 21 origins were not collected, and the checker missed the second copy of 199 of 2,773 parts.

## After the changes

The changes were to [takeovers](mass-takeover.md), [stalls](steal.md), [etcd's reads](coalesced-reads.md) and [elections](etcd-election.md), [the order of work in an overload](overload-order.md), and
[the edge's scheduler](one-turn-per-connection.md). Deal reach rose from 89.8 to **92.1%**, and the bitrate from 1,280 to 1,743 kbit/s. The hosts withheld about as much: at peak, 2% at the median and 20% at the 90th percentile, against 3 and 13%.
These machines were idle for longer at a higher bitrate, so their processors may have been faster. On six machines that ran both commits, the gain was 1.4 points and 13% of the bitrate, in one invalid run each.

| Request | Limit | Typical | Slowest 1% |
|---|--:|--:|--:|
| Commit at peak | 5 ms | 10 ms | 200 ms |
| A record's arrival at an edge at peak | 8 ms | 20 ms | 200 ms |
| Delivery at peak | 10 ms | 70 ms | **1,403 ms** |
| Delivery in the 5 s after the loss | 40 ms | 84 ms | **1,620 ms** |
| Delivery in the 15 s after the return | 10 ms | 114 ms | **2,290 ms** |
| A write to etcd at peak | 8 ms | 50 ms | 100 ms |
| A takeover after the loss | 30 ms | **500 ms** | 1,000 ms |

| Phase | Half | 90% | Last |
|---|--:|--:|--:|
| Origins and control nodes are ready | 4.7 s | 5.1 s | 5.6 s |
| The 686 takeovers end, from the kill | 0.65 s | 0.80 s | 1.95 s |
| Their encoders are connected | 0.65 s | 0.82 s | 1.97 s |
| A machine's deal reach is within 2 points, from the kill | 0 s | 8 s | Over 16 s |
| The 83 empty origins are ready, from the return | 0.9 s | 1.2 s | 1.5 s |
| The two empty control nodes are ready | 2.8 s | | 3.6 s |
| A machine's deal reach is within 2 points, from the return | 4 s | 12 s | Over 15 s |

| Median machine | Deal reach; worst second | Programs | Kernel | Disk | Stolen | Idle | Edges: cores used; waited for |
|---|--:|--:|--:|--:|--:|--:|--:|
| Ramp | 94.3% | 13% | 22% | 1.4% | 6% | 54% | 0.9; 0.9 |
| Peak | 92.3; 90.3% | 37% | 44% | 0.4% | 2% | 13% | 2.2; 4.1 |
| Loss | 90.9; 89.2% | 38% | 41% | 0.4% | 2% | 15% | 2.0; 2.0 |
| Two zones | 93.0; 92.1% | 35% | 40% | 0.5% | 2% | 20% | 2.1; 1.6 |
| Return | **89.5; 82.1%** | 39% | 44% | 0.3% | 3% | 12% | 2.2; 4.1 |

| Stolen share | Machines | Their median deal reach | kbit/s | Delivery p99 | Late answers |
|---|--:|--:|--:|--:|--:|
| Under 5% | 127 | 94.0% | 1,927 | 989 ms | 502,491 |
| 5 to 15% | 91 | 93.2% | 1,474 | 1,191 ms | 749,015 |
| 15 to 30% | 27 | 92.5% | 1,346 | 1,400 ms | 316,231 |
| Over 30% | 5 | 69.5% | 285 | 2,958 ms | 270,590 |

88 takeovers came before the fault. The run had 4 gaps, and the origins dropped 495 frames, none of a recorded viewer. P1, P2 and P4 held, and no player displayed a frame twice.

### What stands in the way

- **A valid run needs more cores than the 2,048 that we can get.** The load generators take 3.0 of their 4 cores at the median machine, and were already late with 45% of the viewers. Edges take 2.2, and the machines are 85% busy.
  In the ramp, deal reach was 94.3% with half of the machines' time idle.
- **Edges that share cores misjudge their capacity.** Each worker measures only its own share, so a returning edge takes the cores that the others were using. On six machines, one worker per edge instead of two raised the worst
  second after the return from 74.9 to 90.5%, and cost a sixth of the bitrate (one invalid run each). That is a setting of the benchmark, and we left it.
- **A takeover still waits for etcd.** Here 586 of them wrote an intent, against 91 of 674 on the small machines. That write is skipped only once the writer refuses connections, which a large process presumably did late.
  Each write took up to 200 to 500 ms beside 1,996 writes for deals.

## Small machines

These runs have 3 cores a machine, one of them for viewers, and a fraction of the bitrate. Each ran once, on new machines, and is invalid by its load generators. The control machines had 3 cores too.

### 2,000 channels and 200,000 viewers on 250 machines

**Question.** Do the changes hold where etcd has 1,500 clients, and machines have time to spare? `e70ce452` ran earlier with this load, on hosts that withheld more CPU time: 11% at the median against 3%.
Its control nodes had more cores. The rows by stolen share allow for the first difference. The ladder is 30 to 500 kbit/s, and the ceiling of deal reach 97.4%.

| | Limit | `e70ce452` | `62cc75bc` | Goal |
|---|--:|--:|--:|--:|
| Viewers on late load generators | | 18% | 6% | 5% |
| Deal reach; worst second | | 95.8; 94.2% | 96.1; 95.7% | |
| Delivery at peak: typical; slowest 1% | 10 ms | 14; 844 ms | 12; **203 ms** | 200 |
| The same in the 5 s after the loss | 40 ms | 47; 1,666 ms | 17; **537 ms** | 500 |
| The same in the 15 s after the return | 10 ms | 22; 975 ms | 13; 211 ms | |
| Takeovers and gaps before the fault | 0 | 909; 16 | 47; 0 | Under 50; 0 |
| Takeovers from the kill: half; 90%; 99%; last | 0.03 s | Half in 0.5 to 1 s, and 99% in 3 s, from their start | 0.35; 0.58; **0.81**; 0.98 s | 0.4 at 99% |
| Empty control nodes are ready | | | 7.1 and 8.0 s | |
| Under 5% stolen: median p99 of delivery; late answers | | 215 ms; 448 | 41 ms; 0 | 50; 0 |
| 5 to 15% | | 343 ms; 12,940 | 107 ms; 423 | |
| 15 to 30% | | 787 ms; 21,492 | 64 ms; 4,207 | |
| Over 30%, which 35 and 4 machines had | | 1,075 ms; 39,913 | 151 ms; 615 | |

The median machine was 56% idle at peak. No frame of a recorded viewer was lost, and P1, P2 and P4 held. The origins dropped 405 frames in the first 16 s, for an unknown reason.
A takeover now waits almost only for its one write to etcd, which took up to 200 ms at the median and 500 ms at the 90th percentile. etcd's leader changed at least twice without a fault.

### 80 channels on each machine

**Question.** What saturates at the density of 20,000 channels, and do the most watched survive it? Sixty machines keep the network's cost per packet and the spread between hosts, at a quarter of the price.
Each has 300 viewers, and the ladder is 6 to 100 kbit/s.

| Commit | Channels | Stolen: median; 90th percentile | Deal reach from 16 to 50 s | 5 s after the loss | With two zones | After the return | Takeovers before the fault |
|---|--:|--:|--:|--:|--:|--:|--:|
| `c671766a` | 4,800 | 10; 38% | 71% | 7% | 28% | 38% | 966 |
| `5f689d51` | 4,800 | 4; 25% | 94% | 17% | 66% | 60% | 3,884 |
| `47853f7a` | 4,800 | 4; 18% | 95% | 34% | 71% | 78% | 1,087 |
| `62cc75bc` | 20,000 | 7; 14% | **56%** | 21% | **2%** | **3%** | 254 |
| `32c2feee`, control machines of 8 cores | 20,000 | 9; 27% | 77% | 15% | 49% | 44% | 1,408 |

The first row's hosts were busier, so its distance from the others overstates the gain. The reports do not divide deal reach by channel.

With 4,800, the two cores of the nodes are full. 40% of a machine's time is the kernel's, for the tunnel's packets, and an origin sends about 1,000 probes, 1,800 acknowledgements and 750 records a second.
Two zones cannot carry the load, so 2,000 channels are suspended. The watched ones stall too, for about 10 s, while origins have a queue delay of 200 ms at the median and 3 s at the 90th percentile.

**With 20,000, etcd collapsed before any viewer came.** This was our mistake in part: the control machines had 3 cores, where the manual asks for 8, so the run does not repeat the earlier one, and does not say what 8 would do.
It does show that an overloaded etcd does not recover.

- Control machines were 80 to 90% busy from the start, and their nodes grew to 2.4 GiB. They sent 19 GB to watchers before the first viewer.
- Most writes timed out and were repeated: from 16 to 50 s, 59,219 of 61,186 writes of events failed. etcd still applied 1,750 puts a second.
- The leader changed about 35 times in three minutes. 5,200 channels never started.
- After the loss, under 600 of about 4,900 takeovers succeeded, and the returned nodes never became ready. Channels of the surviving writers stopped too, which we have not traced.
  Their origins may have lost their leases: [without etcd and a store](../docs/reference/promises.md), a channel plays for only 6 s.

What stands in the way is that each origin limits only its own requests, so 250 of them can still queue more than etcd completes within their timeout. Starts and deals then displace takeovers.

**Question for the next run.** With [admission at etcd](etcd-admission.md), and control machines of the manual's 8 cores, do 20,000 channels start, and do they outlast a zone's loss?
Only 250 origins give etcd that number of clients, leases and watchers, and sixty machines did not show the collapse.

**Answer** (the last row; one invalid run, with 26% of the viewers on late load generators). etcd holds. The run cannot say how much of that is the code's gain, and how much the five further cores': control nodes used 2 to 3.

- All 20,000 channels started, and one of about 27,000 state writes failed after the loss. A write then took up to 100 ms at the median, and 500 ms at the 99th percentile until the zone returned.
- The media machines are the limit. Their two cores for nodes are full: 41% of a machine's time is the kernel's, 28% the programs', 9% stolen and 20% idle, mostly on the viewers' core.
- **Suspending a channel saves little.** From 16 to 50 s, 9,400 channels were suspended on average, and commits fell by 42%, but an origin used 0.43 cores, against 0.44 with 900 suspended and no viewer. It had to serve relays meanwhile.
  Commits took 50 ms at the median and 1 s at the 99th percentile, so watched channels were late too, and some were suspended. After the loss, 14,000 to 17,000 were.
- A takeover after the loss took 1 to 3 s at the median, mostly in origins' queues: its writes took 0.1 s each.
- Fourteen machines gave up on a channel that was suspended as it started, nine of them on one origin.
