# What a channel costs on the origins

## Problem

A channel cost three origins 0.018 cores and 62 MiB, and a third of that CPU time even without viewers and with a fiftieth of the bytes.
[Earlier attempts](origin-data-path.md) had aligned probes and removed processors, and gained little. In a profile of unwatched channels, half of the samples
were in the Go scheduler and the kernel's wake-ups. A record crossed about 20 goroutines, and a channel had 30 reads of frames, 20 writes to its encoder and 60 probes and answers a second.

## Design

| Was | Is |
|---|---|
| A connection passed each frame to the broadcast's goroutine | It packages the frame itself, under the broadcast's mutex. |
| Every task was queued for the log's goroutine | A goroutine that finds the loop idle runs its task. Under load, the queue returns, and up to 64 tasks share their writes. |
| Every send woke the connection's writer | `Flush` encrypts and writes on the caller's goroutine. What the kernel does not take is kept, and only then does the writer run. |
| Ten rounds of probes per channel and second | One probe per pair of origins and 100 ms shows that they run. A channel's own round renews its lease every 400 ms. |
| A heartbeat to the encoder every 50 ms | The acknowledgements, and one heartbeat per part while the channel is watched |
| A write per frame from the encoder | An acknowledgement says which frames cannot complete the next part. Adapters, and encoders of unwatched channels, send those with the part's last frame. |
| A replication and a sync per record | Records without viewers wait for the next tick, and share them. |
| The writer kept 23 s of payloads in memory | It keeps five segments, as an edge does. Older ones come from the stores. |

## Roofline

The bytes of one channel and second pass through five encryptions or decryptions, two sends, three receives, four copies, three writes to `tmpfs` and three checksums. In a profile of the result
those take 39% of 0.0155 cores, which is the earlier estimate of 0.006. The rest is paid per event, on a core whose caches are cold:

| Share of the samples | 48 watched channels | 240 unwatched, 1/50 of the bytes |
|---|--:|--:|
| Bytes, with their system calls | 39% | 17% |
| Scheduler, wake-ups and the runtime's monitor thread | 29% | 28% |
| Allocation and garbage collection | 14% | 18% |
| Log, packager, encodings and the rest; no function has over 2% | 18% | 37% |

## What each step gained

Three origins shared three cores of a busy machine, with files in memory. The steps are cumulative, and each figure is from one run unless it is a range. Equal code differed by 9%.

| Step | Cores per channel: watched, unwatched | MiB per watched channel |
|---|--:|--:|
| 452c7e5b | 0.0253, 0.0078 | 64 |
| The design above without its last row, and no search of filler SEI for captions, which had taken 15% of the first profile (1b6aaf46) | Not run, 0.0035 | |
| Five segments in memory; idle writers skip ticks; the boot clock is read without waking the monitor thread | 0.0174 to 0.0189, 0.0034 | 15.7 |
| Watched encoders hold frames on fast links; aligned timers; the store's index holds encoded headers (046d0ea4) | 0.0155, 0.0031 | 15.5 |

The parts of a step were not measured apart. Garbage collection of the unwatched channels fell from 13 to 6% of the samples with the encoded headers.

On an idle machine with eight cores for the servers, the third row alternated with 219071b three times. Both had the new encoder:

| Load | 219071b | Third row |
|---|--:|--:|
| 120 channels and 4,000 viewers, 6 origins: cores per channel | 0.0236, 0.0238, and 0.036 in a run whose host withheld CPU time | 0.0185, 0.0202, 0.0212 |
| The same: MiB per channel | 64 | 17 |
| 1,000 unwatched small channels: cores per channel | 0.0062, 0.0063, 0.0065 | 0.0029, 0.0032, 0.0035 |
| Longest interval between parts in 12 kills of a writer, ms | 278, 295, 322 | 256, 293, 306 |

The final code, with the heartbeat that [watched channels got back](#trade-offs), alternated with 219071b three times on the three busy cores: 0.0160 to 0.0165 cores per watched channel
against 0.0189 to 0.0200. The first row of the steps is higher than the release because of the search for captions. `origin-crash.yaml` had at most 313 ms between parts, in one run.
With 360 small channels on three cores, the deal reach after a zone's loss was 99.5% before and after, with 126 and 72 suspensions, in one run each whose load generator was late.

**The goals of 0.008 and 0.002 cores were missed.** That of 25 MiB was met.

## Trade-offs

- **Fewer heartbeats delay the notice of a pause.** At first every encoder waited for 430 ms after an acknowledgement, which is within the earlier worst case of 450 ms. In 15 pauses of a writer, side by side,
  encoders then returned after a median of about 430 ms instead of 305, and parts were up to 746 ms apart instead of 646. Only unwatched channels keep that rule. A watched one gets one heartbeat per part:
  in a second pair of runs, about 365 ms against 325, and 658 ms against 682. The watched figures above predate that heartbeat.
  A pause of 215 ms can now cost a reconnection, where 250 ms were needed.
- **A lease is up to 400 ms old** on an unwatched channel, so it outlasts the loss of etcd and a store by that much less.
- **Held frames leave in a burst.** On a tight uplink that would delay a part by most of its duration, so the encoder of a watched channel holds them only after a commit within 5 ms.
- **A late viewer's payload comes from a disk.** If the writer's disk hangs, it waits 500 ms for another store.

## Tried or considered, and left

| Idea | Result |
|---|---|
| One connection and heartbeat per ingest node and origin | Not built. Acknowledgements remove the same heartbeats, also for public encoders, and channels keep their own flow control. |
| A counter of seals per pair, so that one probe confirms all barriers | Not built. The probes of a batch of barriers already share a write, and it would be a new safety rule for about 3%. |
| Reading the clock once per task | Written and removed. A watch and an end must be dated no earlier than they happen. |
| `GOMAXPROCS=1` | 0.0167 cores in one run. With few hand-offs left, it gains little. |
| A timer slack of 0.5 ms | 0.0163 and 0.0149 cores, against 0.0174 and 0.0189. Each write to the disk wakes the runtime's monitor thread, which then polls every 20 µs, and caused 43% of the context switches. A process cannot set that thread's slack, so the systemd unit does. |
| Writing to the disk on the connection's goroutine | Not built. One connection's records would no longer share a sync. |
| Recycled payload buffers | Not built. About 6% (estimated from the profile), for lifetimes that span takeovers' copies. |

The wrong guess was that context switches were nearly all of the overhead. Removing a third of them with the slack saved an eighth of the CPU time.
