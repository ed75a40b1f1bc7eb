# Faults on real processes: how they are injected, and what they found

## Problem

The promises have to hold while processes are killed, paused and cut off, and while disks lose data. The seeded
simulation covers the protocol. These tests cover everything around it, on one machine, without leaving anything behind
on that machine.

## How each fault is made

**Partitions.** A network namespace per node needs a bridge, a veth pair each, and a launcher that can reach into them.
Filtering by address alone fails, because every outgoing loopback connection has the same source address. The cluster
therefore shares one private namespace: each node listens on its own address, which identifies a connection's server,
and runs with its own group ID, from which nftables marks the connections that it opens. Any set of nodes can then be cut
off in either direction, with or without their viewers. Packets are dropped on arrival, because a drop on departure is
reported to the sender, which a real network does not do.

**A backlogged relay** is the case that heartbeats cannot detect, so slowing the whole node would miss the point. Only
connections that have carried more than 1 MiB go through a 4 Mbit/s queue, and barriers and heartbeats overtake them.

**Power loss.** SIGKILL keeps the page cache, so it says nothing about `fdatasync`. Each origin and control node gets an
ext4 file system in a file, which is stopped with the shutdown ioctl and no journal flush. A server built without its
`fdatasync` fails P1 under this fault. The same disks give a real `ENOSPC`, and freezing them makes a slow disk.

**Timing.** A commit takes a few milliseconds of each 200, so uniformly random faults would rarely hit one. Half of the
faults are aimed at the 8 ms after a part's last frame is sent, and repetitions cycle through the five part indexes.

## What the faults found

| Finding | Cause | Fix |
|---|---|---|
| **P1 violation**: 404 for a part that had been listed 7 s earlier, and was intact on two disks | A writer and one store were cut off with their own edge, and committed until their lease ended. The other side started a new timeline, could not reach those disks, and its edge took "not here after 4 s" for "does not exist". | A 404 for old media needs 16 s of one unbroken timeline. Otherwise the answer is 503. |
| 869 ms between parts after a paused writer (target 800) | The encoder was connected through a forwarder. When that connection timed out, the next address in its list was the paused writer itself, which cost another 300 ms. | A forwarded encoder tries its forwarder again, which can take over. |
| 855 and 870 ms when a writer could send but not receive | Its TCP kept delivering heartbeats until the first retransmission timeout, and then its "I cannot commit" was stuck behind the retransmission. The encoder left at about 500 ms, and the successor still spent 120 ms asking the writer. | An unanswered ping counts toward the query's timeout: 745 ms. |
| 882 ms after a pause, in the same repetition as the first miss | A congestion rule added in between doubled the encoder's timeout after a false alarm. A harmless 320 ms pause was that alarm, 4 s before the real fault. | The timeout doubles only from the second false alarm within 5 s. |
| A stall of 15 s on a perfect link, after the whole cluster had been paused for 20 s | The outage committed no gap segments, so sequence numbers fell 18 s behind the clock. Four of 20 players skipped to the number that the date implied, and waited for the channel to reach it. | A player that awaits a part too far ahead returns to the live edge. |

The first nine scenarios, one fault at a time, found no violation. The P1 bug appeared in the first run of
`split-brain.yaml`, which was written because none of them kept an old writer *and its viewers* alive on the losing side.

## What looked like a bug and was not

| Report | Cause | Change |
|---|---|---|
| 7 to 116 late answers per run | The machine was at load 80; see [history-checker.md](history-checker.md). | Figures come from otherwise idle machines. |
| Answers after 0.7 to 1.8 s, a second or two after a partition ended | The minimal client reused an HTTP/2 connection whose TCP was still backing off, so the request had not reached the edge. `CloseIdleConnections` had raced with the end of the failed stream. | It closes the connection itself. |
| Two answers after 630 ms when four channels resumed at once over TLS | The load generator's event loop was up to 122 ms behind in that run, while its process was running, which was all that the recorder sampled. | Each loop records its own delay, which applies only to its own viewers. |
| A 404 that came 21.6 s after its request, with the packet-level shaper | The request was judged by its send time, although a trace's outage can hold it until the name has expired. That run's history was not kept, so this is the likely cause. | Behind a real link, the 404 itself must come within the window. |
| A restarted node could not bind its port | That machine's ephemeral ports overlapped the launcher's. | `--base-port` |

## Thirty minutes of random faults

`random.yaml`: 17 nodes, 6 channels, 500 viewers, and three overlapping sequences of faults.

| Run | Faults | Requests | Parts looked up in store files | Violations |
|---|---|---|---|---|
| `213e07e`, a virtual machine of 8 cores | 640 | 8.9 million | 58,787 | 5, all late answers |
| `aab6121`, seed 2, 15 minutes, 250 viewers, a virtual machine of 6 cores | 316 | | 28,392 | 0 |
| `78b434b`, 10 cores of a shared machine, disks in memory | 644 | 9.1 million | 59,125 | 0 |

Two of the five (697 and 1,265 ms) were at minimal clients, and fit their reuse of a connection. The other three (601,
607 and 619 ms) were at the load generator, and came before the edge shortened its wait when it is scheduled
late, and before loops recorded their delay, so either side may have been late. P1, P2 and P4 held in all three runs. In the last, the longest interval
between parts was 7.0 s, under overlapping faults.

## The suite on a busy machine

The figures in `docs/reference/promises.md` are from idle virtual machines, at commits `213e07e` to `141e1ec`. The whole suite ran
again at `86591de`, three scenarios at a time on 10 cores of a machine whose load was 100 to 160. P1, P2 and P4 held in all
eleven. Time limits did not:

| Scenario | Result on the busy machine |
|---|---|
| `cold-start`, `quorum`, `split-brain` | 2, 4 and 16 late answers, and two recoveries of 3.4 and 3.6 s. The examples that the reports print fall in the same 3 s in all three clusters, except one. The runs are invalid by the load generator's timer delay. |
| `origin-crash` | 7 of 30 faults above 400 ms, the worst 528 ms |
| `host`, `storage` | Three kills of a writer took 550, 759 and 1,300 ms, the last two within a second of each other |
| `origin-pause` | One pause of 31 took 833 ms |

To tell load from a regression, `origin-crash` then ran alone on those cores at `41ef505`: the worst of 20 kills was 286 ms.
The same scenario gave 278 and 354 ms on idle virtual machines. Failover meets its targets only with spare CPU.

## Separate machines, with real power loss

Six virtual machines of 2 cores ran four origins, three control nodes, and two each of relay, edge and router. A seventh
ran four encoders, 60 shaped viewers, 8 probes and 12 minimal clients for 5 minutes. The virtual disks dropped unsynced
writes at each power loss. The history had no violation: 252,168 events, and 6,009 parts looked up in the origins' files.

| Fault | Count | Longest interval between parts | Frames lost, all channels |
|---|---|---|---|
| Power loss of one origin machine | 4 | 1,018 ms | 0 |
| Power loss of one edge machine | 2 | 580 ms; 709 ms at a viewer | 0 |
| Wall clocks stepped by -9 to +7 s, and back | 2 | 220 ms | 0 |
| One origin machine paused for 2 s, with those clocks | 4 | 1,660 ms | 0 |
| Power loss of all six, once with disks limited to 400 operations/s | 4 | 3,262 ms, of which at most 957 after the restart | up to 60 |

After each total loss the files were read before any origin started. All 857 parts that had been advertised in the
preceding seconds were on two disks.

The single-machine intervals exceed the 400 and 800 ms targets. Three of the four origins shared a machine with an etcd
member, so these were double faults. In the slow cases etcd's logs show a change of leader, and the takeovers, which need
two writes to etcd, took 358 to 618 ms instead of 10 to 150. Control nodes belong on machines of their own.

## The suite after the last fixes

The eleven scenarios other than `random.yaml` ran again at commit 8b81dd9, each on its own idle 6-core virtual machine,
after the bounded probes, the 450 ms hold and the player's gap fixes. All were valid, and none had a violation.
`docs/reference/promises.md` has these figures. The partition of a whole zone took 1,245 ms, against 670 ms in the earlier run; its
cause was not traced, but that zone also holds an etcd member. One scenario first failed to start, because its machine's
ephemeral ports begin at 16384 and one collided with a port that the launcher had chosen; it ran with `--base-port`.

## Further measurements

These are from commit `216c139` or earlier.

Parts normally appear at a steady pace, so the longest interval between two of them shows how long a fault interrupted a channel. The figures
are from one valid run of each file in `scenarios/faults/`, each on a virtual machine of its own with 4 or 8 cores, and with the origins' files
in memory. Hosts withheld up to 9% of the CPU time. Bold figures miss their target.

| Fault | Repetitions | Interval |
|---|---|---|
| Writer or store killed | 30 | 394 ms |
| The same, with its disk emptied, replaced or corrupted | 24, in two runs | **491 ms** in one run, and 284 ms in the other |
| Writer or store paused | 31 | 613 ms |
| Writer partitioned | 35 | 734 ms |
| Every node drained in turn; a channel's three stores | 5; 3 | 316 ms; 297 ms |
| One zone of three killed, paused, partitioned or without power | 14 | 1.24 s |
| Zones killed in quick succession | 12 | 659 ms, and no frame lost |
| etcd and one store paused, killed or partitioned for 3 s | 18, in two runs | 241 ms, but **1.1 s** once, when the returning store took the channel over |
| Writer and one store paused or partitioned, with or without a control node | 13 | 2.9 s |
| Writer, store and control node cut off while a deal is marked as sold out there | 8, in two runs | **4.2 and 3.1 s** |
| Writer cut off from relays and edges; slowed by 450 ms | 2; 2 | 1.6 s; 0.8 s |
| An RTMP host's origin slowed by 450 ms | 1 | 1.4 s |
| An ffmpeg host's ingest node cut off from the cluster; killed or cut off together with its zone | 2; 6 | 5.8 s; 6.8 s, with the host's reconnection |
| Nine tenths of all CPU withheld for 20 s | 1 | Parts resume 0.6 s after it |

The next table has the same interval for faults of the uplink of an ffmpeg host that sends 1.4 Mbit/s to an ingest node.

| Uplink | RTMP | SRT |
|---|---|---|
| 92% of the stream's bitrate; 80% | 2.2 s; 2.5 s | 1.5 s; 2.4 s |
| Nothing for 4 s, and then 110% | 3.9 s | 4.0 s |
| 2 s more delay in each direction | 5.0 s | 1.5 s |
| Every packet lost for 1.2 to 2.5 s, 20 times | | 2.3 s, and every loss is marked |
| Largest error of a date in these runs | 27 ms | 91 ms |

With eight hosts on recorded traces (`mobile-uplinks.yaml`), **3 of 1,267 dates were 1.0 s too recent**, which the checker counts as a violation.
They were the first of a host that had reconnected over a slow uplink. The others were within 0.5 s. The longest interval there was 22 s, because these hosts cannot lower their bitrate.

The two long scenarios have one valid run each.

| Scenario | Result |
|---|---|
| `random.yaml`: 640 overlapping faults in 30 minutes | The recorded history had no violation of P1 to P4, with 690,000 timed requests. The run still failed with **one violation outside that history**, whose cause is unknown. |
| `soak.yaml`: 575 short broadcasts in an hour, beside a transcoded host and clocks that drift by 200 ppm either way | No violation of P1 to P4, with 1.8 million timed requests. Deal reach was 99.1% of a ceiling of 99.3%, and dates were within 4 ms. Open files, disks and etcd's size stayed flat. Resident memory rose by **19% on control nodes**, from 65 to 77 MB, while etcd's Raft log filled, and by at most 5% elsewhere. |
