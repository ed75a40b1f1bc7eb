# Valid runs at peak

## Problem

No run on 250 machines was valid: 21 to 90% of the viewers were on load generators whose p99 timer delay exceeded 20 ms. Such a
run cannot tell the servers' limit from the generators'. Each run below is of 18 virtual machines with 8 cores, at the density of
250. Every row is another cluster, and clusters differ more than most changes do, so no row isolates one change. The evidence for
each is in the list after the table.

| Layout, cumulative | Late viewers at 12,000 per machine, 360p | At 8,000, full mix | At 4,000, TLS |
|---|---|---|---|
| Nodes and viewers on four cores each; two processes with two loops; synthetic speed test | 56% (15 machines' results) | | |
| One process pinned to each core; phases by channel number; [longer lookahead](load-generator.md#timer-runs-and-the-cost-of-a-part) | 35% | | 1.5% |
| Cores with few interrupts; shares in proportion to a calibration; no admission flag | 28% | 0% | |
| No share above the median's; edges at `nice 5` | 10.5% | 1.5% | 0% |
| **Square root of the calibration; no garbage collection in generators** | 9.9%; at 10,000, 1.2% | 0% | 0% |

## What each run showed

- **Loops piled up.** On one late machine, two viewer cores were 100% busy and the other two 72%. We take this for Linux ending its
  search for an idle core on a busy machine. `LockOSThread` would pin a loop, but the runtime preempts it every 10 ms, and a locked
  goroutine then needs a second thread to resume. A process per core needs neither. It parses each playlist four times per machine.
- **The popular channels were synchronized by mistake.** A channel's phase came from its index within its machine, and each machine's
  first channel is one of the most popular. Earlier runs therefore had larger bursts than their scenario described.
- **One core takes the network's interrupts.** Its shard was the only late one of four on six machines.
- **The speed test ranked machines wrongly.** In the first run, its speed times the cost of a part was constant within 17%, and we
  kept it. In the second, two machines of equal speed cost 47 and 63 µs per part, and the slower one collapsed. The test never slept, and
  hosts took two to three times as much from the nodes' cores, which sleep often, as from the viewers'.
- **A calibration with real viewers overshoots.** Its fastest machine got 17,500 viewers, and then its host became busy. In two runs,
  a factor of 1.55 and of 2 in the calibration was one of 1.2 and of 1.4 at peak, hence the square root and the cap.
- **Garbage collection.** A generator allocates 1 MB a second per channel, so all four collected every 15 to 20 s, each with three
  threads on its one core. Machines had episodes of 1 to 2 s with delivery delays near 900 ms. With a heap for the whole run, p99 at the peak of
  8,000 viewers went from 377 and 409 ms to 160 ms. A fix to the generator's send times arrived in the same run.
- **`nice` for edges** had no clear effect: the median takeover ended after 291 and 370 ms without it, and 254 to 312 ms with it.

The fourth row's runs had a player that believed those send times, so their deal reach (81 to 92%) says nothing.

## What limits 12,000 viewers per machine

At peak, generators use 2.7 cores, edges 1.9, the other nodes and the encoders 0.6, and the network tunnel about 0.7. Delivery p99 is
then 122 ms. The loss makes 4,000 viewers per machine connect twice within 200 ms, on machines that are 60 to 90% busy. On the busier ones,
an edge takes the cost of that storm for a loss of capacity: in the third row's run, one edge's limit fell from 6,080 to 3,819 viewers,
and was 7,257 seven seconds later. It refuses viewers meanwhile, and they retry. In the last run that made 80,000 refusals, and cost 1.9
points of deal reach for 5 s.

## The size of the results

A machine's results were 144 to 300 kB, and the largest run could collect 263 kB per machine. They are now 87 to 195 kB. The viewers'
metrics of a machine's processes are merged before they leave it, fields that only shared links report are dropped, and the
histories are compressed again. A shard keeps only what decides validity.

## Subscriptions

With the calibration, runs start with more subscriptions: about 430 at the peak over TLS, against 303 without it and with an earlier
admission. Its fast joins probably grow the sets of small channels, which routers keep for 30 s. The return of the zone then adds
3 to 7%, but that does not confirm the [change to the router](routing.md#the-largest-channels-move-first), for which only the simulation speaks.

## Where the time goes after the loss

Three misses remained: delivery p99 after the loss, the bitrate on the full mix, and validity at 12,000 viewers per machine. **None of them is
fixed.** We logged each step of a channel's recovery at every node. This is the path of an edge that subscribed directly to a lost writer, in
three runs of `2m` at the density of 250 machines. Times are in ms, as the median and the 90th percentile.

| Step | Small pages, a short run | Huge pages, and origins on one processor | The same, and history loads later |
|---|--:|--:|--:|
| From the kill until the edge sees its connection close | 103, 118 | 18, 27 | 14, 37 |
| From the kill until the takeover has ended | 292, 418 | 235, 472 | 244, 505 |
| From then until the edge has a barrier from the new writer | 72, 142 | 158, 297 | 133, 208 |
| From then until its first record | 51, 165 | 63, 184 | 60, 262 |
| **From the kill until that record** | 400, 627 | 505, 831 | 402, 910 |

Every step is a few round trips that take 3 ms on an idle cluster. They are slow because the nodes share their cores with edges that
accept 3,000 to 4,000 viewers in the same second. In the profile of one machine at 12,000 viewers, idle time fell from 15% to 4%.

| Tried | Result | Kept |
|---|---|---|
| Transparent huge pages set to `always` | Linux frees a killed process's memory before it closes its sockets. In one run, that took origins 9 and 19 ms with huge pages, and 118 to 254 ms without. Once a writer kept less in memory, it took 37 to 75 ms without. | No: delivery p99 did not follow, and a real zone loss has no such step |
| A relay passes the new writer's name to its waiting edges, which connect at once | In simulation with 15 ms handshakes, the median of a small channel's longest delay fell from 61 to 44 ms | Yes |
| A new writer loads its history later | The guess was that its 16 MB delayed the first barrier. Nothing changed. | Yes, because it is simpler |
| Nodes may use all eight cores, and viewers have the higher priority on their four | Half of the machines of three runs. Fast ones kept their full bitrate. On slow ones the viewers starved the edges, with 3,000 to 14,000 late answers each. | No |
| Shares in proportion to the calibration, up to 1.15 times the median | Machines were 50 to 93% busy, against 65 to 93% with the square root | No |
| An exponent of 0.75 | In seven runs, a viewer's cost at peak followed the calibrated capacity with exponents of 0.68 to 0.74, and once 0.96 | Yes |

The second cluster's slower barriers and commits coincide with [origins on one processor](origin-data-path.md#one-processor-by-default), and
remained without huge pages. The median commit in the 5 s after the loss took up to 50 ms in all six runs with that change, and up to 20 or 30 ms in
the three before it, which ran on other machines. On four contended cores without a fault, three alternating runs gave medians of 3, 5 and 5 ms with
one processor, and 3 ms each with four. That agrees, and proves little. The change was reverted, and no run on 18 machines has followed.

No calibration can size a machine whose host becomes busy a minute later: one measured 17,736 and 11,254 in consecutive runs. In the valid run at
10,000 viewers per machine, a single such machine fell to a third of the others' bitrate and refused viewers, while the run lost 1.8 points of
reach. In production, routers would send those viewers to other machines. Here they cannot, because the network between machines is too slow.

The 235 late answers of an earlier run at that density were a real miss: their machine kept 96% of its CPU time. One edge sent them in the first 1.7 s
after the loss, at most 60 ms too late. With the edge's new order of work under overload, the same scenario had none.

## Runs that were wasted

- A wrong trace directory was noticed by the viewer processes, after the whole cluster had started. `bench machine` now reads the traces first.
- Machines that began their next run passed the open barriers of the last one, whose control machines were still running. Barriers now close at the start.
- A new etcd member joined the previous run's cluster in its last 100 ms, and the other four then waited for that cluster. That is the rule which
  protects a lost disk, so the fix is to wait between runs.

## What each machine runs

This is the state at `27bc0500`.

| Topic | What `bench machine` does |
|---|---|
| Nodes | Each machine runs a router, an origin, a relay, and one edge per zone. With `cluster.ingests` it also runs an ingest node, to which its hosts send. A zone loss spares the routers. `--node-flag` passes flags to the nodes. |
| Cores | The viewers get half of the cores, or `--viewer-cores`, with one process on each. The nodes and encoders share the others. There each edge has a worker for every second core, and a lower priority than the other nodes. A machine with fewer than four cores is not divided. |
| Shard sizes | All machines first play three quarters of the viewers for `--calibration` (10 s), and measure their own load. Busier ones get fewer viewers, and none gets over 15% more than the median. The share of a machine that does not start goes to the others. |
| Network | Viewers and hosts use their own machine's nodes, unless `--cross-network` is given. Replication, fan-out and etcd always cross the network. |
| Channels | A machine's viewers watch the small channels that it encodes, and `channels.popular_per_shard` popular ones. The sum over machines is still Zipf. |
| P1 | Every origin's files are searched for the copies of one segment in 16, so the verdict needs the results of every machine. |

## The four runs on 18 machines

These are from commit `216c139` or earlier.

| `scenarios/peak/`, scaled by 18/250 | `1m-tls` | `2m` | `3m-360p` cut to 2,500,000 | `3m-360p` |
|---|--:|--:|--:|--:|
| Viewers | 72,000 | 144,000 | 180,000 | 216,000 |
| Viewers whose load generator ran late (a valid run has at most 5%) | 0.0% | 0.0% | 2.8% | **17.7%, invalid** |
| Deal reach of an idle cluster at peak, simulated | 94.64% | 94.77% | 94.90% | 94.90% |
| Deal reach at peak; in the 5 s after the loss | 94.46%; 94.35% | 94.58%; 94.53% | **93.11%; 93.58%** | **93.61%; 92.82%** |
| Deal reach in the worst second | 94.10% | 94.24% | **93.06%** | **92.25%** |
| kbit/s at peak; of an idle cluster, simulated | 3,153; 3,155 | **2,876**; 3,131 | **586**; 619 | **510**; 619 |
| Delivery delay p99 at peak; after the loss; after the return, ms | 125; **601**; 182 | 171; **801**; 247 | 103; **523**; 136 | **282; 566**; 348 |
| Answers of `503 overloaded` | 0 | 819 | 117,930 | 137,349 |
| Late answers (P3), all on machines that kept 95% of their CPU | 0 | 0 | 0 | **3,065** |
| Subscriptions (pairs of an edge and a channel) at peak; after the zone's return | 462; 471 | 496; 509 | 729; 756 | 771; 785 |
| Cores per machine at peak: edges, load generators, origin | 1.5, 1.9, 0.3 | 2.0, 2.3, 0.3 | 1.7, 2.3, 0.3 | 1.9, 2.8, 0.3 |

No run had a violation of P1, P2 or P4 in its recorded sessions and sampled parts, and every machine's results arrived. The hosts of `1m-tls` send
through ingest nodes, without transcoding. The other runs are cleartext, and verify every byte of 2% of the parts. All but the third had
transparent huge pages set to `always`. Another valid run of `2m` gave 2,982 kbit/s, and 606 ms after the loss. In all of them, each
origin used only one processor, which origins no longer do.

The slowest few machines cause the misses of bitrate and reach. Their viewers cannot move to another machine, so their edges lower the bitrate or
refuse viewers. After the loss, each machine is nearly saturated by reconnecting viewers, and the takeovers wait for the same cores.

| Other runs, one each | Figure | Method |
|---|---|---|
| Viewers and hosts cross the network, and one machine's nodes are starved | Deal reach 94.15% before and 94.48% during; bitrate 1% lower; delivery p99 468 and 342 ms. The edges counted no late answer. The checker, whose times include the network, found **four**, none from the starved machine. | `scenarios/peak/cross-network.yaml`, with 32 busy loops on the nodes' four cores for 25 s |
| Busy cores of a control machine with 1,750 nodes and 2,000 channels | About 2; up to 5.1 in the second of a zone loss with etcd's leader, and 5.9 at its return | Real processes, packed onto 42 machines with little media. Those machines were overloaded, so the run is invalid for viewers. |
