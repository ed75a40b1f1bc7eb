# Replication: generations, seals and one takeover procedure

## Problem

A part may be advertised only when two machines have it, its name may never change its bytes, and a dead writer must
be replaced within one part interval, 200 ms. Any node may come back with an intact, old or empty disk.

## The design, and what was rejected on paper

| Option | Why not |
|---|---|
| A Raft group per channel | An election on every failover, a slow leader disk delays its group, and an empty disk still needs a membership change. |
| Two active packagers | Twice the host's uplink, and marking a gap still needs consensus. |
| **A chain of generations, as in BookKeeper and Delos** (chosen) | The data path has no consensus. etcd decides only where a generation ends. |

The rule that does the most work is that a restarted process is a new member. Seals then need no disk write, and the
state of a restarted disk never matters for safety. The price is a new timeline when the writer and another of three
stores are lost together.

## Changes to the first sketch

| First sketch | Built | Reason |
|---|---|---|
| The intent names one candidate and expires after a random timeout | The intent is a flag that only the next generation clears. Candidates run concurrently, and the first final write wins. | Each candidate computes an end that covers every commit, so exclusion adds nothing. An expiry is a delay when the successor dies, and it would have had to outlast the 10 s fence. |
| Always wait for all stores but one | The writer's own report is final | The writer knows what it committed. Replacing a store or draining then needs no seal round and no copy, and losing both other stores keeps the timeline. |
| Copy what the second-highest store lacks | Copy only from the writer's last announced commit, out of the member's memory | Usually nothing is copied. Reading the tail from disk would block a takeover permanently once an etcd outage had outlasted the files. |
| A writer without a store reads etcd to renew its lease | It uses the time at which the node's watch was last confirmed | No etcd request per channel after a zone loss |
| Handle each compare-and-swap's result | Act only on observed states | A write that times out and applies later needs no code. |
| The controller adopts abandoned channels | Members do, then any origin once the writer has left the directory | Members have the window on their own disk, and notice in under 2 s. |

## Where a takeover's time goes

`vaselka bench scenarios/faults/origin-pause.yaml`, on one busy shared machine with etcd and all stores on one disk.
Milliseconds from the start of the takeover:

| Takeover | Query over | Intent seen | Sealed | Copied | Done |
|---|---|---|---|---|---|
| For an encoder, median of 69 | 0 | 18 | 20 | 20 | 37 |
| For an encoder, slowest | 87 | 106 | 109 | 109 | 124 |
| Store replacement, median of 103 | 0 | 6 | 6 | 6 | 15 |

The two etcd writes are nearly all of it. The query was first a fixed 120 ms wait for a silent writer. After an
inbound-only partition that gave intervals between parts of 855 and 870 ms, over the 800 ms target. An unanswered
ping now counts as the query (f0e0dae), so the median wait is 0.

## Overload: the first version amplified it

The first run at 80 replicas per origin, on separate virtual machines with a nearly saturated network, collapsed. One
origin made 2,785 store replacements in 90 s and committed 2,238 of 12,000 records. Probes shared a connection with
records, so a backlog looked like dead stores. Each replacement resent the backlog to the new members.

Reproduction: `BenchmarkCommit/staggered -origins 6 -channels 96 -record-size 64000` in a network namespace, with
`tc qdisc add dev lo root tbf rate 410mbit burst 512kb latency 50ms`. Three copies need 491 Mbit/s, which is 120% of
that. Three runs each, side by side; 96 etcd writes are the minimum.

| Version | Committed in 22 s | etcd writes | p99 commit |
|---|---|---|---|
| Before (9a4cf54) | 24 to 28% | 1,768 to 1,917 | 9.2 to 13.0 s |
| All fixes but the separate control connection | 69 to 96% | 1,102 to 1,174 | 3.1 to 7.3 s |
| All fixes but the yielding third store | 97 to 98% | 96 to 106 | 7.8 to 8.1 s |
| **All fixes** (213e07e) | 100% | 96 | 0.37 to 0.42 s |

- **Control messages have their own connection.** Loss detection still needs a message behind the records, so that
  became a probe of its own. A retransmission timer would resend payloads to a store that is only slow.
- **Only a store may call itself slow.** A writer cannot tell a slow store from its own full link. This and the
  repair backoff were not measured alone.
- **The third store yields** while a quarter of a node's writers are waiting. It is fed at once if one of the other
  two has acknowledged nothing for 100 ms.

With all fixes and one run each: at 170% everything committed with a p99 of 0.5 s, as the third copies were dropped.
At 245%, where even two copies do not fit, 59% committed, with 146 etcd writes and no storm.

Yielding also shortens a burst. With every channel in the same instant on a 1 Gbit/s link, three copies take 98 ms and
two take 49 ms:

| Third store | p99, simultaneous | p99, staggered at 90% of the link |
|---|---|---|
| Always fed | 110 to 148 ms | 25 to 73 ms |
| Yields | 68 to 99 ms | 12 to 49 ms |

An earlier set of the same runs, while the machine's load average was 87, had p99 values of 0.1 to 5.8 s in both
versions and shows nothing about either.

**CPU starvation amplified in the same way.** With 30 origins and 2,000 channels in one starved process, the version
with fixed timeouts (f234d3c) did not finish `BenchmarkZoneLoss` within 100 s in either of two runs. Extending every
timeout by twice the median round trip to the peers recovered all 667 channels in 0.9 and 7.9 s. The median ignores one
dead peer, so a single fault is detected as fast as before.

## The target that is missed

A p99 of 30 ms with all of 80 channels in the same instant is below the roofline of a 200 MB/s disk: two thirds of
20 MB take 68 ms. Even with the files in memory it measured 38 to 91 ms, with three origins on six threads.

## What the simulation found

| Seed | Fault | Fix |
|---|---|---|
| 2146 | After a failed write, a store still held later records. The old timeline then served a record whose predecessor had one copy. | Serve only a gapless prefix of an abandoned generation. |
| 51215 | A failed sync at start-up skipped a whole file, acknowledged batches included. | Drop only the last batch. |
| 484715 | After 40% message loss, history requests held their slots for 4 s. | Cap the backoff at 2 s. |
| 536145 | A limit on the number of recovered files deleted part of the window after 55 restarts. | Limit their age instead. |

With these fixed (909163b), seeds 1 to 1,000,000 passed, in 15 minutes on six threads: 6.8 million faults, 4.9 million
takeovers, 707,000 abandoned timelines, 37 million commits and 29 million confirmed barriers.

Seeds in the table refer to the commit before each fix. The simulation has no bandwidth or CPU model, and at most five nodes, so it
found neither overload failure.

Of 18 rules that a test removes one at a time, 17 were detected within the first 1,500 seeds. Acknowledging after the seal
survived over 2,000: it needs slow syncs on two stores while the candidate cannot reach the writer. A fault that sets this
up finds it at seed 52. The rules are removed with the compiler's `-overlay`, so the product has no switches for them.

## The resulting rules

This is the state at `27bc0500`.

1. Ask the writer whether it can commit. If it says so within 100 ms, forward the encoder to it and stop. The other
   members are asked too, and the wait extends to 600 ms while one of them still hears from a working writer.

The new writer can commit at once. In the background it loads the channel's recent records: first their headers, in one round trip,
and then their payloads, newest first. A payload that a relay or an edge is waiting for is loaded at once. The others start after
0.6 s, and a node limits them to 320 Mbit/s.

A holder that is disconnected, silent for 300 ms, or has let a request time out is asked only for records that no other has.

A takeover's writes to etcd fail unless the origin has the newest revision of the channel's stream keys. An origin that has
missed a revocation therefore cannot start or take over a broadcast.

A takeover marks each member that may lack records of earlier generations as **incomplete**, in etcd. That member copies the
retained records that it lacks from their holders to its own disk, newest first, and then removes its mark. The copies
share the node's 320 Mbit/s, so a window of 10.2 Mbit/s takes about 1 s. However many channels a node repairs, the
missing records expire after about 30 s of further media.

A draining origin that holds retained records waits until two members of each of those channels are complete, or until no running
member is incomplete. If the other two members were complete before the drain, it does not wait.

A writer probes each of its stores' nodes every 100 ms, once for all channels, and each channel's own stores every 400 ms or for a barrier.

| Fault | Response |
|---|---|
| The writer is killed, paused or cut off | The encoder's next origin takes over. Without an encoder, a member does so after 0.3 to 1.75 s. |
| The writer is slow, or cut off from viewers or from etcd | It hands the channel to a member that does not share the fault. It does so after 1 s, or after 3 s if it has lost only etcd. |
| One of three stores is lost | Commits continue. After 1 s the store is replaced, or dropped without a takeover. |
| Four origins fail within 2 s, as when a zone is lost | Their stores are dropped after 4 s. For 60 s, no third store is added in a zone that the channel already uses. Origins that return receive stores after 10 s. |
| etcd's leader is lost too | The election starts at once if its process has ended, and otherwise after 0.5 to 1 s. The encoder stays with its origin meanwhile. |
| The writer cannot commit without a lost store | It replaces the store at once if the connection was refused, and otherwise after 300 ms. The timeline continues. |
| The writer has no other origin left | After 2 s, edges get its committed parts without a barrier, while it reaches etcd. Playlists get 503. |
| The writer and another store are lost | The channel starts a new timeline. A broadcast that had ended stays ended. |
| All nodes lose power | The channel starts a new timeline, and the old one's records are loaded from the disks. |
| All stores are lost for good | With regions, they are fenced. Otherwise the channel waits, because they may be cut off and still serving. `vaselka node remove` for each of them releases it. An origin that has drained needs no removal. |
| A disk is full, or a sync fails | The store acknowledges nothing more in that generation, and is replaced. Channel health names the disk. |
| A write takes over 500 ms | The node reports itself as degraded for 10 s, and is replaced where another node is healthy, unless the cluster is overloaded. It hands over the channels whose commits wait for its disk. |
| A write has not returned after 2.5 s | The disk counts as failed, also during an overload, and the node hands over all of its channels. `vaselka_log_disk_errors_total` rises every 10 s. |
| A file is torn or corrupt | Checksums reject the record, and another store supplies it. |
| etcd has no quorum | Channels whose stores are all up, or of which one restarts within 5 s, continue for at least 24 hours, or 4,000 discontinuities. For the first 172,800 sequence numbers after a recovery from a backup, it is 30 minutes. Nothing can be taken over. |
| Links, disks or processors are saturated | See Overload. |
| An origin drains | It hands its channels over, is replaced as a store, and exits when no repair needs it. |
