# The control plane with 20,000 channels

## Problem

With 20,000 channels on 250 machines, control nodes used 4 cores each while the channels started, and 1.7 GiB of memory. Over half of the machines waited a minute for `GET /v1/channels/{name}`.

`BenchmarkControlPlane` now takes the channels per machine as a flag, and has steps for reads, churn and the return of control nodes. Five real control nodes serve 1,750 nodes that run in one process without media.
At that size a member used 2.4 cores while the channels started, and 3.2 GiB at the zone's return.

## Who receives what

A log state goes to five control nodes and about nine origins, so a takeover is cheap to distribute. The large numbers are elsewhere:

| Event | Watchers among 1,750 nodes | Needed? |
|---|--:|---|
| A channel's creation: its key and its catalog entry | 1,500 | Yes. Each admits hosts or viewers from its cache while etcd is down. |
| A broadcast's start: two writes | 1,000 | Yes, likewise |
| An origin's or relay's registration | 1,750 | Yes. Any of them can become a parent or a store. |
| A node's start | One read of each of its tables, of 3 to 7 MB | Yes |

So 20,000 starts are 50 million deliveries. We kept them, and removed the work per delivery. In a member's profile of that step, 133 CPU seconds, etcd's loop per watcher had 34, the encoding of each watcher's messages 10,
and the matching of watchers 13. That last part runs in the apply loop, which every write waits for. At the zone's return, reads of whole tables had 13 of 53 s.

## Design

`internal/cluster/metadata/sharedread` is two interceptors in the member. The protocol stays etcd's, so clients of the previous release gain as much.

- **One watch per table.** Its events are appended to a log as encoded `WatchResponse`s. Protobuf merges concatenated messages, so any suffix of the log is one valid response, and every client gets a slice of the same bytes.
- **A client that is behind the log** gets a watch of its own until it has reached it. One that moves from a lost member continues from the log, so etcd scans no history under the lock that writes need.
- **One read per table at a time.** Requests that arrive meanwhile share the next. It starts after all of them, so it is linearizable for each, and all responses refer to one buffer. Counts, such as that of revoked viewers, are shared too.

| Option | Why not |
|---|---|
| Merging events per stream, which this replaces | It saved packets, but each event still passed the queue, goroutine and encoder of each watcher. |
| etcd's gRPC proxy | By reading its design, it shares the watch and still encodes per client. Not tried. |
| Paged reads | They bound memory, but each client still costs a read of every key. |
| Fewer watchers, with reads on demand | Nodes could no longer admit a host or viewer without etcd. |
| Compressing responses | It would save most of the 8 GB of a start. It needs a decompressor in every client, so it was left. |

## Requests for one channel

A control node decoded the JSON of every node's report to find one channel, and each report is replaced after 2 s. A client that asks for its 80 channels in turn could pay for all of them each time.
A report now has one sorted line per channel, which is still JSON for any reader. A control node decodes its head, and searches the lines.

**Wrong guess:** that a binary search would be enough. It took 4.9 ms for 1,750 reports, nearly all of it cache misses, and made 20,000 reads take 6.6 s instead of 4.6. A Bloom filter of 16 bits per line made that 0.21 ms
(`BenchmarkFindChannel`). A scrape of `/metrics` still decodes all channels.

Three tasks sorted all states or channels every second, which was 14% of an idle member's CPU time. They now filter first. A page of channels walks the sorted keys, which are kept until a channel is created.
Each confirmed change woke the pending report of every origin, and now wakes three. These were not timed alone.

## History

etcd kept 5 to 10 minutes until it held 40% of its quota, 820 MiB. Its file never shrinks, so every later join copied that much. It now keeps 30 to 60 s from 256 MiB on.
**That cost** webhooks their exact labels after 30 s, until they were [made independent of the history](bugs/state-603-late-webhook-has-later-labels.md).

## Measurements

Each cell has the step's duration, and the CPU seconds of the three members that survive. All processes share 32 cores, most of which the simulated nodes take.

**1,750 nodes and 20,000 channels,** with 2,000 writes a second in the last three steps. This is one run each, with a profiler, before the Bloom filter and the heartbeats in one region.

| Step | Before | After |
|---|--:|--:|
| Start the nodes | 9.1 s; 52 | 6.8 s; 35 |
| Create and start the channels | 61.9 s; 437 | 34.5 s; 155 |
| Idle, with one scrape | 10 s; 26 | 10 s; 20 |
| Takeovers in the zone's loss, median and p99 | 1.12 and 1.58 s | 1.11 and 1.59 s |
| The zone returns | 16.8 s; 161 | 12.2 s; 76 |
| Peak memory of a member in that step | 3,266 MiB | 1,395 MiB |
| Its two empty control nodes are ready after | 8.6 and 8.6 s | 5.0 and 5.3 s |
| Rewrite log states | 15 s; 89 | 15 s; 76 |
| An empty control node is ready after | 4.1 s | 2.4 s |
| A restarted one is ready after | 4.9 s | 3.0 s |

The database had up to 240 MiB and the network was loopback, so the old code also met the target of 10 s here.

**280 nodes and 3,200 channels,** on three saturated cores of a busy machine. This is one run each, an hour apart, so the durations say little.

| Step | Before | After |
|---|--:|--:|
| Create and start the channels | 69.8 s; 59 | 38.5 s; 31 |
| Idle, with one scrape | 10 s; 5.5 | 10 s; 5.5 |
| 40 clients read channels: median and p99 | 292 and 2,751 ms | 30 and 193 ms |
| The zone returns | 13.3 s; 14 | 16.2 s; 14 |
| An empty control node is ready after | 5.9 s | 5.4 s |
| A restarted one is ready after | 3.2 s | **7.6 s** |

The 7.6 s were not traced. They fit a first proposal that an election has lost, which etcd repeats after 6 s. Fifteen more restarts under writes, with a small database, took 0.7 to 3.3 s before and 0.7 to 3.1 s after.
Both grew with the log's files, which a start reads several times.

## What stands in the way

- **Bytes.** Starting 20,000 channels sends 8 GB from three members, and a zone's return 3 GB. Sending is now the largest part of a member's profile. Compression, or a relay of tables per machine, would be next.
- **The idle cost** follows the nodes: each has a probe, a lease and a progress request per table every second, and a status connection to every member. That is about 0.45 cores per member at 1,750 nodes, and no part of it has over 15%.
- **A write at rest** took 30 to 50 ms on 250 busy machines, and 6 to 8 ms on one. By reading, the member adds no read and no witness to it. Through a follower it needs three round trips, two syncs and a wake-up of five processes.
  Sending it to the leader would save one round trip. That was not built.
- **The benchmark's takeovers** are bound by the one process that plays all nodes, and did not change.
