# One hour with channel churn

## Problem

Every other run lasts minutes and keeps its channels. State that a deleted channel or a departed viewer leaves behind
shows only over time.

## Method

`vaselka up` at `78b434b`: 12 nodes, on 10 cores of a 32-core AMD EPYC virtual machine that other jobs overloaded
throughout. The commit precedes the fixes of the [independent check](independent-check.md).

| Load | Command |
|---|---|
| 3 permanent channels, and 240 shaped viewers who stay 60 s and swipe every 20 s on average | `vaselka bench --cluster`, seed 90417 |
| 2 more channels at any time, each for 8 to 22 s. One series reuses two names, and the other never reuses one. A third are deleted under their encoder, a third are ended and deleted, and the rest are left to the next broadcast or deleted. | `vaselka encode`, `channel end`, `channel delete` |
| 2 minimal clients per such channel, and every origin's files | `vaselka record` |

Every 30 s a script read each node's `/metrics` and the size of its data directory.

## Results

408 short broadcasts and 57,858 viewing sessions. Each cell is the mean over a role's nodes, in the first 10 minutes and
then in the last 10.

| Role | Resident memory, MB | Goroutines | Open files | Disk, MB |
|---|---|---|---|---|
| Control | 76, 80 | 235, 213 | 66, 56 | 125.2, 125.5 |
| Origin | 92, 93 | 89, 83 | 46, 44 | 93, 93 |
| Relay | 153, 157 | 63, 57 | 29, 27 | |
| Edge | 237, 252 | 63, 57 | 171, 169 | |
| Router | 52, 52 | 59, 53 | 27, 25 | |

| | First 10 minutes | Last 10 minutes |
|---|---|---|
| The machine's load average | 88 | 49 |
| Viewers' latency | 2.45 s | 2.45 s |
| Delivery delay, p50 and p99 | 22 and 86 ms | 8 and 18 ms |

The delivery delay fell with the machine's load, so it shows only that nothing made it grow.

`vaselka check` found no violation of P1 to P4, in 1.6 million checks on the permanent channels and 448,000 on the short
ones. No frame was lost, and no recorded blocking request was late, although the machine was overloaded. Copies in the
stores' files were looked up for the short channels only. The viewers had 31 failures in 9.3 million requests, all 404s,
which a [later run](edge-deadlines.md#unexplained-answers) attributes to requests for expired parts.

A minute after the load ended, no origin, relay or edge held a channel or a viewer, and the origins' directories were
empty.

## What grows

- etcd keeps one key for each channel name that has ever broadcast, as [storage](../docs/internals/storage.md) says, and origins,
  routers and control nodes cache it. It had 221 keys at the end. An hour is too short to show this in memory.
- The edges' memory looked like a leak after 15 minutes: 230 MB, and then 273 MB. That was a wrong guess. The least heap
  in each 5 minutes stayed between 131 and 144 MB from minute 5 to minute 50.

## The second soak

The first soak was a script outside the repository, and recorded too few viewers to explain its 404s. The second is
`scenarios/faults/soak.yaml`: the `churn` action runs the short broadcasts, every viewer is recorded, and the checker
reports each role's resources and the cause of each 404. It ran at `c0bf53a` with seed 7730021, on 2 cores of the shared
machine, and used 1.2 of them. The run was valid, with a p99 timer delay of 8 ms.
[The independent check](independent-check.md#one-hour-of-channel-churn) has the result.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Control: heap, MB | 23.4 | 24.1 | 25.4 | 25.5 | 26.3 | 27.0 |
| Control: resident, MB | 64.9 | 67.8 | 70.0 | 70.9 | 72.3 | 73.0 |
| Origin: resident, MB | 74.9 | 76.7 | 77.5 | 77.2 | 78.1 | 78.4 |
| Relay: resident, MB | 115 | 121 | 120 | 122 | 126 | 124 |
| Edge: resident, MB | 171 | 178 | 176 | 182 | 184 | 181 |
| Origin: disk, MB | 101 | 105 | 106 | 107 | 107 | 107 |
| Delivery delay, p99 in ms | 38 | 37 | 34 | 38 | 31 | 26 |

- **The control nodes' heap is not flat.** It grew by 3.6 MB in the hour, and by 14 MB in the 30 minutes of
  `random.yaml`. etcd's in-memory Raft log and the keys of deleted names are the likely causes. In a separate test, one
  control node created and deleted 200 names for 50,000 writes in 93 s. Its live heap grew by 3.4 MB in the first 5,000
  writes, and by 2.7 MB in the other 45,000. A profile put 3 MB in copied protobuf messages, which fits the retained Raft
  entries, and 3 MB in etcd's index of revisions, which is compacted every 5 minutes. The soak's heap was not profiled.
- The other roles' memory rose by 3 to 8%, most of it in the first 40 minutes.
- Goroutines and open files fell once, after 30 minutes, in every role.
- Its 80 players had no 404 at all, so it neither confirms nor contradicts the explanation of the first soak's 31. The
  233 of the minimal clients were for channels that were not broadcasting.

## Drifting clocks and a transcoded host

A run on a busy machine reported 49 late answers that the edges had not counted. Its viewers had no kernel times, so their own stalls were charged to the edges.
The next run, at about 67ec277, had those times, four cores of its own, clocks that drift by 200 ppm either way, and a transcoded ffmpeg host. None of its 1,769,065 blocking
requests was late or undecided. The machine changed too, so that does not prove the cause of the 49.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| etcd in use, kB | 546 | 914 | 906 | 909 | 975 | 889 |
| Control: heap, MB | 18.4 | 20.6 | 21.5 | 22.0 | 23.9 | 24.7 |
| Control: resident, MB | 64.6 | 68.5 | 70.8 | 72.3 | 74.6 | 76.8 |
| Ingest node without ffmpeg: resident, MB | 45.5 | 46.0 | 46.4 | 46.6 | 46.6 | 46.7 |
| Origin: disk, MB | 159 | 168 | 167 | 168 | 167 | 167 |

The control nodes' heap still grows, although etcd's data does not. [Profiles of a faster churn](bugs/hang-18-memory-under-churn.md) show where that stops.
