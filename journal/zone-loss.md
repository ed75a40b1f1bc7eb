# Zone loss: who must learn of a takeover

## Problem

At 2,000 channels with 240 origins and 240 routers, takeovers after a zone loss took 3 to 4 s, nearly all in etcd
([peak load](peak-load.md#why-the-zone-loss-did-not-recover)). Each of a takeover's two writes went to every origin and router.

## Reproduction

`BenchmarkZoneLoss` in `e2e` runs five control processes, and in one more process the logs of 18 origins and the watches
of 232 routers. It stops a third of the origins and kills two etcd members. With 450 channels, 150 lose their writer.
Everything shared four cores of a virtual machine that lost 2 to 32% of its busy time to its host, so the times include
CPU starvation, and the counts say more. The cores could not carry 125 origins with 2,000 channels. Each cell has the range
of its runs, which alternated, from the loss until the last channel commits again. Figures are those of the three surviving members.

| Lost members | Version | Runs | Median, s | Slowest, s | Watch events | MB | etcd CPU, s |
|---|---|---|---|---|---|---|---|
| Followers | Before (parent of `8bfc554`) | 3 | 5.9 to 9.3 | 8.8 to 20.4 | 314,000 to 753,000 | 450 to 1,060 | 13.5 to 37.0 |
| | Before, with gRPC on its own listener | 2 | 4.9 to 5.5 | 6.7 to 9.2 | 239,000 to 319,000 | 310 to 451 | 9.3 to 12.4 |
| | After, without that listener | 2 | 0.9 to 2.0 | 1.2 to 2.2 | 3,500 to 6,000 | 6 to 12 | 2.2 to 4.0 |
| | **After** (`50dc369`) | 3 | 0.5 to 0.9 | 0.8 to 1.2 | 2,200 to 2,900 | 4 to 5 | 1.3 to 1.8 |
| With the leader | Before | 3 | 7.6 to 10.5 | 9.5 to 14.9 | 245,000 to 353,000 | 338 to 487 | 13.8 to 27.5 |
| | After, with writes hedged by time | 3 | 1.5 to 2.3 | 1.5 to 2.5 | 4,300 to 5,400 | 8 to 9 | 2.3 to 3.9 |
| | **After** | 3 | 1.8 to 2.7 | 2.0 to 2.9 | 3,600 to 6,300 | 7 to 12 | 3.2 to 4.6 |

Two single runs with 600 channels gave medians of 2.2 s without the leader and 1.1 s with it, which shows the noise.
The watches are nearly all of the gain. The listener (`3f7fdb9`) gains a little: on a port that also serves HTTP, etcd runs
gRPC through `net/http`, and warns of it at each start.

## Who watches a log state

| Option | Verdict |
|---|---|
| Routers watch only a table of broadcasts | Needed, but it only halves the events. |
| Many swaps in one transaction | On paper: the same bytes to the same watchers, and one lost request would hold up all of a node's channels. With nine watchers, 1,300 writes are no problem. |
| A small table of writers that every origin watches | On paper: still 667 times 240 events. |
| The swap copies the state into a key range of each member | On paper: one watch per node, but seven times the bytes through Raft, and copies to clean up. |
| Poll the node's own keys | On paper: a steady 19,000 key reads a second, and a handover waits for the next poll. |
| **One watch per key, on one stream** (chosen) | 4 to 9 events per write in the runs above |

The full cache had four other uses, and each needed a replacement.

| Use | Now |
|---|---|
| Naming the writer, also while etcd is down | Six locators per channel: the origins that fan-out children ask first. One in 730 channels loses all six with a zone (calculated), and the next origin then reads etcd. |
| Adoption when no member does it | The locators |
| Load counts | [Pongs](placement.md#loads-from-pongs) |
| The writer's lease | A confirmation counts only if the key was watched before it. A new generation's lease starts at its proposal. |

A key is watched from the present and then read, not read and then watched from that revision. etcd serves a watch that
starts in the past only every 100 ms, and reports no progress for the whole stream meanwhile.

A broadcast's start is still two writes to every origin and router.

## A write that the leader took with it

The guess was that a write forwarded to a dead leader, and its hedged duplicates, are all lost before the election ends,
so that the takeover waits for its 2 s timeout. `8bfc554` therefore repeats an overdue write only after a linearizable
read, which ends with the election. **It gained no time**, whatever that commit's message says. With 48 channels on 12
origins and idle cores, the slowest takeover took 0.67 to 0.97 s with it and 0.70 to 0.91 s without, in four runs each:
that is the election. Encoders won 28 of 64 takeovers instead of 16. It stays because it sends no duplicate while no
member answers.

Members still win most takeovers when the leader dies, since they start 400 ms after the loss and already have the state.
That is harmless: the member has the window on its disk, and the encoder is forwarded to it.

## Reactions that added load

Each has a test in virtual time in `internal/partlog/scale_test.go`, but for the last. None was measured alone under real load.

| Reaction | Change |
|---|---|
| An encoder whose takeover waited 1 s for etcd went to the next origin, which competed. | The refusal says "pending", and the encoder stays. |
| A query to a live writer needs two handshakes. After 120 ms the channel was taken over, and its window copied. | The members, which hear the writer every 100 ms, are witnesses. |
| A writer with two stores had 50 ms between presuming the other dead and sending its encoder away. | It has 700 ms if it reaches other peers. |
| Each new writer loaded its whole window at once: 160 MB per surviving origin (calculated). | 320 Mbit/s beyond the last 3 s |

One remains. On starved cores, a store that is silent for 300 ms is replaced although it is alive, up to 211 times in
one of the "After" runs. Each costs two writes and no media, and the writer backs off to one per 2.4 s.

## Repair

126 origins with 2,016 channels, in virtual time without records. An origin stores 43 to 53 channels before the loss.

| Rule | Channels per origin after the loss | Dead stores are gone after |
|---|---|---|
| Third stores at once, and 20 repairs a second in the cluster | 50 to 100 | over 170 s |
| **No third store in the remaining zones for 60 s, and one removal per 400 ms and writer** | 43 to 53 | under 15 s |

All takeovers choose in the same instant, so under the first rule they chose the same few peers, and some origins would have
received 1 Gbit/s. A dead store in a generation matters too: if the writer then dies, the timeline ends.

In a run of 15 real origins, the returning zone received its first stores within 3 s, while its etcd members were rejoining and
its processes starting. Those changes stopped their channels for 0.3 to 0.8 s, so a returning zone now waits 10 s. That run
starved its four cores and was invalid as a test of the promises.

## Three wrong results

| Fault | Fix | Cost |
|---|---|---|
| A cache that was up to 2.5 s behind denied a new broadcast with a 404. | An absence waits for a confirmation that starts after the request. One read serves all names, so its cost does not follow viewers. | 77 reads a second instead of 30 in a cluster of 12 nodes, under 200 viewers of unknown channels; up to 100 ms more for a 404 |
| The duplicate of a creation, delayed by a paused member, could apply after the deletion. | A deletion writes a tombstone, and a creation compares its revision. | One read per creation, and one small key per deleted name |
| A draining store was replaced at the cluster's rate: one channel per 6 s and writer, with 120 origins. | The rate does not apply to it. | None: 120 origins with 8 channels each release the store within 2 s. |

## What grows with the cluster

Delivery p99 in the 5 s after a zone loss was 872 ms on 250 machines and under 300 ms on 18, at the same density. We first
suspected the fan-out tree's cold connections. Simulated, they add about 60 ms to a small channel at any size; only channels
with over 100 edges were slow ([fan-out tree](fanout-tree.md#the-edges-of-a-failed-relay)). The other thing that grows is the
load on five control machines. Each machine below has 6 nodes and 8 channels, and the times run from the loss.

| Machines; cores per control machine | etcd's leader | Takeovers end after: median, last | Delivery p99 | Busiest control machine, cores: before, after |
|---|---|---|---|---|
| 18 with full load; 2 (four runs) | Survives | 281 to 312 ms, 458 to 563 ms | 430 to 637 ms | |
| 18 with full load; 2 (five runs) | Lost | 254 to 370 ms, 425 to 695 ms | 617 to 1,290 ms | |
| 90 with 600 viewers each; 8 | Survives | 297 ms, 553 ms | 330 ms | 2.4, 3.9 |
| The same machines; 2 | Lost | 2,784 ms, over 3.4 s | 3,153 ms | 1.4, 2.0 |

Size itself costs nothing while etcd has CPU time. The last two rows also differ in the leader, but its loss costs little on 18
machines, and here the election began after 0.2 s. Then two of the three surviving machines stayed saturated for seconds, and the new
leader missed heartbeats. In proportion, 250 machines need about 11 cores per member in that second, which is more than those runs
had. That was inferred, and [the load has since been reduced](control-plane-scale.md#1750-nodes-through-a-zone-loss). In a profile of another run, about half of a control machine's busy time was its network tunnel,
so the thing to reduce is the number of small messages: each node's reports to all five control nodes, its lease renewals and its reads.

A first attempt, on 100 machines with 2 cores, showed nothing about takeovers: one core cannot carry six nodes and the tunnel, and the
cluster had collapsed before the loss.

## Who watches each key

This is the state at `27bc0500`.

| Keys under `/vaselka/v1/` | Written when | Watched by |
|---|---|---|
| `nodes/upstream/`: origins and relays | A node starts, drains or expires | All nodes |
| `nodes/other/` | The same | Routers, relays, archivers and control nodes |
| `roster/` | A node starts or drains | Control nodes. A relay or an edge watches its origins once it has needed one whose registration has expired. |
| `channels/`: key hashes | An operator changes a channel | Ingest nodes, origins, archivers and control nodes |
| `outputs/`: targets, and their relay | An operator changes one, a show starts or ends, or its health changes | Relays and control nodes |
| `revoked-certificates/` | An operator revokes one | All nodes |
| `catalog/`: names, IDs, access rules, and below `.viewers/` the revoked viewers | The same, or revokes a viewer | Routers and edges |
| `broadcasts/`: the ladder and the stream | A broadcast starts, changes its ladder or is released | Origins, routers and archivers. An edge watches for 10 minutes after clients have asked it for over 256 channels that are off the air. |
| `logs/<name>`: stores and generations | The same, twice per takeover, and per change of a cue or absence | The channel's stores, its locators, an origin that was asked for it in the last 10 s, and control nodes |
| `cue-ids/`: the IDs that open broadcasts have used | The admin API confirms a cue, or an encoder starts one | Control nodes. A new writer reads those of its broadcast once. |
| `webhook-events/`: the outbox of undelivered events | An origin writes a log state that has events; the receiver accepts them | Control nodes, without the values |
| `witnesses/set`: the origins that keep etcd's newest position | etcd's leader replaces one, or an operator removes one | Nobody. Each member reads its own copy. |

A channel's **locators** are the first six origins in its rendezvous order. Fan-out children ask them for the writer, and
so does an origin that has an encoder to forward while etcd is down.
