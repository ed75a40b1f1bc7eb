# What the whole system costs on a long tail

## Problem

With 120 channels and 4,000 viewers, the servers took 5.1 cores, and origins 2.3 of them. The goal was half of what `219071b` needs, about 3.3.
A profile with the kernel had no hot function. Three origins with 45 channels made 12,500 context switches a second, which is 55 for each record.

## Roofline

These are the shares of `perf` samples on the servers' cores, with 45 to 48 channels and files in memory. The second column of origins has the timer slack and the batches.

| Work | Origins before | After | Edges |
|---|--:|--:|--:|
| AES-GCM | 7% | 12% | 16% |
| Sending and receiving, which on loopback includes the peer's TCP input | 20% | 22% | 30% |
| Copies, allocation, checksums and writes to `tmpfs` | 21% | 24% | 6% |
| Scheduler, wake-ups and the runtime's monitor thread | 19% | 13% | 10% |
| Garbage collection | 7% | 8% | 2% |
| Playlists and handshakes | | | 7% |
| The rest; no function has 2% | 26% | 21% | 29% |

The first three rows are mostly paid per byte: a record makes about 27 passes through memory on its three origins. With all else free, origins would need 0.007 to 0.008 cores per channel on these machines, and edges half
of their time. The floor of the whole scenario is thus about 2 cores, and the goal allows 1.3 for everything that is not bytes (calculated from the shares).

## Method

The host's speed varied by 2x within minutes. So one cluster ran throughout, and a temporary switch in shared memory changed its behaviour every 1.5 s. A figure is the median
ratio of the threads' CPU time in 7 to 14 such pairs, with 45 channels, 900 viewers, three origins and two edges. Roles that a switch cannot affect differed by up to 6%, and small ones by more.

## What each change gains by itself

| Change | Origins | Edges | Control nodes | Kept |
|---|--:|--:|--:|---|
| Timer slack of 0.5 ms instead of 50 µs | 0.83 | 0.88 | 0.83 | |
| 1 ms instead of 50 µs, with batches | 0.92 | 0.91 | 0.74 | Yes |
| 2 ms instead of 0.5 ms | 0.94 | 0.92 | 0.84 | No: each hop may wait that long |
| Append every 20 ms | 0.90 | 1.02 | | |
| Every 40 ms | 0.81 | 1.02 | | Yes |
| Every 100 ms, with the barriers | 0.79 | 0.96 | | No |
| Barriers wait for the batch too | 1.01 to 1.04 | 1.03 | | No |
| All origins' batches at the same wall-clock instants | 0.94, 0.95 | 0.95, 0.98 | | No: within the noise, and it makes bursts at each edge |
| `GOMAXPROCS=1` at origins | 0.86; with batches 0.88 | | | No, [as before](origin-data-path.md#one-processor-by-default) |
| Receive buffers that are not zeroed | 1.00 | 1.01 | | No |
| Push large records on the committing goroutine | 1.04 | 1.02 | | No |
| Encrypt and write 128 KiB at a time, for the L2 cache | 1.04 | 0.99 | | No |
| Huge pages under the heap (one node, before and after) | 0.96 to 1.00 | No gain | | No |
| An idle event loop sleeps for 4, 5 or 10 ms instead of 2 | | 0.94 to 0.96, 0.96, 0.89 | | No: it delays the parts of large channels too |
| The loop yields through `runtime.goyield`, so that no signal preempts it | | 0.96 | | No: within the noise, for a private function |
| A barrier that changes no window wakes no wait list | | 1.00 | | No |
| An idle loop releases its processor (in `3c720f3f`, then reverted) | | | | No: a router had a third more context switches |

- **Timer slack.** The runtime's monitor thread polls every 20 µs after a blocking system call, and an idle thread sleeps for 3 µs before it steals a goroutine. Each is a timer that the hypervisor must program.
  Only the origin's systemd unit had a longer slack, so containers, `up` and the other roles paid in full. A process cannot set it for threads that exist without `CAP_SYS_NICE`, and `syscall.AllThreadsSyscall`
  does not work with cgo. A node therefore executes itself again, which adds 40 ms to its start. An event loop counts the slack as spare time, or admission would take it for load.
- **Batches.** They cost a channel 20 ms on average and 40 ms at most, so only channels with under 50 viewers wait, and only at an origin with at least 8 channels. A new generation does not wait for 5 s, which keeps batches out of a failover.
  The first limit was 250 viewers. An encoder took a commit within 5 ms as evidence of a fast link, which a batch, or a real disk, would have ended. An acknowledgement now says how much of that time was the writer's.
- **Karatsuba's multiplication** with 256-bit vectors had been left out for lack of registers. The folded powers fit on the stack. Sealing and opening take 7% less time (six pairs side by side on one core), which is about 1% of the system.
  Prefetching the input gave another 2%, within the noise, and was left.
- **Control nodes** asked for each other's status over a new mutual TLS connection each second, which was 12% of their profile. They now keep it. That was not timed by itself.
- **`GOGC=100` at origins,** instead of 50, should halve their 8% of collections. The switch could not time it, because the heap needs longer to settle.

On a quiet machine, two runs side by side with 8 cores for the servers of each:

| Pair | Cores of edges, relays, origins | Viewers per server core | Delivery p99, ms | Deal reach | Handshakes per swipe |
|---|---|--:|--:|--:|--:|
| `0e54f5dc` | 2.32, 0.11, 2.29 | 786 | 22 | 94.84% | 0.82 |
| Batches up to 250 viewers, and the slack but not at edges (`0be0a253`) | 2.27, 0.10, 1.80 | 888 | 50 | 94.83% | 0.81 |
| The same | 2.21, 0.11, 1.78 | 903 | 38 | 94.80% | 0.81 |
| A swipe stays from 24 viewers on the edge or 250 per edge, instead of 4 or 16 | 2.09, 0.04, 1.64 | 978 | 45 | 94.81% | 1.21 |
| The same | 2.11, 0.05, 1.64 | 969 | 50 | 94.82% | 1.22 |
| The slack at edges too, and loops that sleep for up to 5 ms | 2.01, 0.04, 1.62 | 1,001 | 47 | 94.83% | 1.22 |

[Staying on an edge](swipes.md#stay-on-the-edge-or-move) saves a channel of V viewers the handshakes of 0.04 V viewers, and on three edges costs two more subscriptions, one of them through a relay. It pays from about 300 viewers
per edge (calculated). With those thresholds, four large channels had 0.38 handshakes per swipe instead of 0.15, so the chosen ones are 12 and 100.

## Considered, and not built

| Idea | Why not |
|---|---|
| Send a record to the third store only when the second is late | About a quarter of the origins' time (estimated). A member's log would have holes, which seals and repairs do not allow, and a paused store would delay commits. |
| Write payloads without the copy to the aligned buffer | 2.4% of an origin, for padding in every entry and aligned receive buffers |
| Profile-guided optimization | Not measured. The main package's dependencies would be compiled apart from those of the tests. |

The wrong guess was that batches would also help the edges, by warming their caches. A record's viewers are its own, so its cost there does not depend on when the others arrive.

## Against the release

`219071b` and `7c8aa72d` ran side by side on a quiet machine of 32 cores, each with 8 for its servers, and changed sides between pairs. The release's viewers are those of `bdd65459`, which prefetch as its page did.
That is the comparison of two products. The release's servers with the current player, which does not play the next channel unseen, show what the servers alone have gained.

| Scenario | Viewers per server core, old | New | Ratio | Goal | kbit/s, old and new | Delivery p99, ms |
|---|--:|--:|--:|--:|---|---|
| 4,000 viewers on 120 channels | 576, 615, 637 | 855, 949, 979 | **1.48, 1.54, 1.54** | 2 | 2,770; 2,930 | 23 to 45; 40 to 48 |
| 6,000 viewers on 4 channels | 1,468, 1,714, 1,717 | 2,095, 2,274, 2,243 | **1.43, 1.33, 1.31** | 1.5 | 2,970 to 3,050; 3,160 | 56 to 78; 37 to 50 |
| Not tuned on: 3,400 viewers, 170 channels, Zipf exponent 1.05 | 460 | 719 | 1.56 | | 2,710; 2,950 | 197; 53 |
| 120 channels, old servers with the current player (one run, not paired) | 643 | | About 1.5 | | 2,940 | 26 |
| 4 channels, the same | 2,285 | | **About 1.0** | | 3,150 | 45 |

Deal reach agreed within 0.15 points, except in the first pair of 4 channels, where the release had 92.6% against 94.4%. **Both goals are missed**, and with large channels the whole gain is the player's.

| Quantity | Now | Goal |
|---|--:|--:|
| Origins' cores per channel; the release has 0.023 | 0.0136 to 0.0155 | 0.008 |
| The same for 1,000 unwatched small channels, one run | 0.0023 | 0.002 |
| Origins' MiB per channel; 17 with `GOGC=50` | 23 | 25 |
| An edge with 200 channels against one with one, 2,000 viewers, one pair | 1.52 | 1.3 |
| Handshakes per swipe on 120 and on 4 channels; 0.82 and 0.15 with the earlier thresholds | 1.18; 0.31 to 0.33 | 0.3 |
| The load generator over the edges, on 120 and on 4 channels | 1.5 to 1.6; 1.1 | 1 |

The thresholds of 12 and 100 did not keep large channels under 0.3 handshakes, as I had expected. The cause is the ramp, in which every viewer prefetches while the channels are small.
1,500 viewers on three channels and three edges made about 490 handshakes for 477 swipes in 30 s, and about 500 for 1,676 in 90 s (one run each). That is about 0.01 for each further swipe, so the thresholds stay.

Failover had 40 channels on four origins, in four clusters of each version at once, with two kills and two pauses of a writer in each. Their longest intervals between parts, in ms:

| Fault | `0e54f5dc` | `7c8aa72d` |
|---|---|---|
| Kill | 290, 393, 419, 425 | 326, 329, 365, 451 |
| Pause | 457, 515, 655, 763 | 511, 584, 754, 790 |

The ranges overlap, and that sample cannot resolve a difference under about 100 ms. Both versions exceed the 400 ms of a kill with ten channels per origin. On busy shared cores, both took up to 1.5 or 1.7 s.

## A second look

`984864fe` ran against `219071b` in the same way. No server was made cheaper in between, and **both goals remain missed**.

| Scenario | Viewers per server core, old | New | Ratio | kbit/s, old and new | Delivery p99, ms | Generator over edges |
|---|--:|--:|--:|---|---|--:|
| 4,000 viewers on 120 channels | 607, 576, 628 | 926, 869, 1,005 | **1.53, 1.51, 1.60** | 2,640 to 2,780; 2,920 | 21 to 50; 42 to 51 | 1.43 to 1.50 |
| 6,000 viewers on 4 channels | 1,714, 1,711, 1,726 | 2,350, 2,299, 2,424 | **1.37, 1.34, 1.40** | 3,050; 3,160 | 55 to 67; 33 to 40 | 1.14 to 1.16 |

Deal reach agreed within 0.2 points, except in the second pair of 120 channels, where the release had 92.8% against 94.8%. Origins took 0.013 to 0.015 cores per channel.

New profiles of every role had no avoidable item above 5% of a role but the Go scheduler, with 15% of an origin. With 10 viewers per channel, 18% of an edge receives its channels, of which two thirds are paid per byte,
and 6% builds playlists; a ratio of 1.3 allows 23% for everything. Each remaining idea was estimated at 1 to 2% of an origin, and none was built: sharing decoded ladders, not cloning frames or stored headers, and holding frames without an acknowledgement.

## The second execution

It had two faults. It used the resolved path, so a node that was started through a symbolic link changed its process name. And Go's `Exec` lowers the soft `RLIMIT_NOFILE` to the inherited one
before the system call, so a node whose binary had been deleted continued with 1,024 descriptors. None of 600 `SIGTERM`s in the first 150 ms was lost.

| On five shared cores, one run each | Slack of 1 ms | 50 µs |
|---|--:|--:|
| Longest interval between parts in 20 kills of a writer, four channels, side by side | 386 ms | 307 ms |
| Lowest kbit/s of 400 viewers, sampled every 2 s, while 1,600 join their edge; 3,105 before | 2,959 | 2,958 |

One pair cannot tell whether the slack causes the first row's difference. The edge of the second row was not full.
