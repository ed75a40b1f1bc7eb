# Thousands of small channels through the loss of a zone

## Question

Does anything break when the number of channels grows, and not their bytes: the start, the control plane, the watches or the takeovers? The first step was to be 5,000 small channels on one machine.
A pass is a valid run with no violation and no late answer, a deal reach within 0.5 points of an idle cluster's, and no second more than 3 points lower.

## Runs

Each is a single run on a quiet virtual machine with 32 cores and files in memory, over TLS, with a zone killed at 20 s. `simulate` gives an idle cluster 96.5 to 96.7%.

| Channels; origins, nodes; viewers | Cores of origins; of the benchmark's processes | Timer p99, ms | Deal reach; worst second | Frames lost | Result |
|---|--:|--:|--:|--:|---|
| 5,000; 18, 54; 2,000, before the changes below | | | | | Not all channels started within 60 s |
| 3,000; 18, 54; 2,000, likewise | 15.3; 7.3 | 597 | 62.6%; 17.8% | | Invalid. The benchmark ran out of its 20,000 descriptors, and its audit then reported missing copies. |
| 5,000; 9, 24; 1,000 | 16.0; 8.1 | 879 | 61.7%; 5.0% | 1,277 | Invalid, with 11,238 suspensions and 47 late answers at the starved checker |
| 3,000; 18, 54; 2,000 | 14.4; 7.2 | 135 | 95.8%; 86.3% | 30 | Invalid, with 477 suspensions |
| 2,000; 18, 54; 2,000 | 10.4; 5.5 | 26 | 96.2%; 93.5% | 18 | Invalid |
| 1,800; 6, 39; 1,800, as six processes of `bench machine` with five cores each | 4.1; 3.6 | 3 | 96.15%; 95.2% | 24 | **Passes** |
| The same again, with 1.6% of the CPU time stolen | 4.6; 3.8 | 3 | 96.05%; 93.6% | 84 | **Passes**, barely |
| 3,000; 6, 39; 1,800, likewise | 7.7; 5.8 | 3 | 94.3%; 82.5% | 192 | Valid, with no violation, and fails |

**5,000 do not fit.** The limit is CPU time: an origin needs 0.0023 cores per channel with four cores to itself, and 0.005 when 18 of them share a busy machine, where the Go scheduler has 16% of their
profile. The synthetic encoders and the audit need 0.0015. The 5 s after the loss take 1.8 times the origins' steady time. Control nodes took 0.5 to 2.1 cores together, and the start took 14 to 32 s.

## What was wrong with the benchmark

- **Event loops took the encoders' processors.** A loop keeps its Go processor while it waits, and `GOMAXPROCS` was only the larger of the cores and the loops. Nine cores thus left five for 3,000 encoders.
- **Viewers cannot share a process with thousands of encoders.** Timers were 4 to 6 ms late in most seconds, and 30 to 170 ms about every fourth, which we take for the garbage collector. `GOGC=300` was not enough.
  `bench machine` gives the viewers their own processes.
- `bench machine` ignored a scenario's `origin_arguments`, and a channel that did not start was reported with the last request's timeout instead of its health.

## What remains in the servers

- **Takeovers queue.** With 300 channels per origin, five times the default capacity, encoders were back 1.3 s after the first takeover at the median and 3.0 s at most, and delivery p99 was 709 and 1,104 ms in the 5 s after the loss.
  With 500 per origin, that took 4.6 and 9 s. Half of the channels went to a store that found them abandoned, and their encoders were then forwarded for 5 s.
- **Every run lost frames,** and marked them. The cause is not established. No encoder of the second passing run came over 0.5 s after its new writer or over 3 s after the first takeover, so neither the loss timeout nor the replay's limit of 4 s explains it.
- **Lists of headers are a third of the recovery's extra work** (400 channels on three cores). Each holder decodes its 80 stored headers and encodes them again for each repair, and the receiver decodes them.
  Their messages grew by doubling, which was a seventh of the garbage and is fixed. Sending the stored bytes would save about 7% of that time (estimated), and was not built.

## 20,000 channels

From the first passing run, 370 channels and 500 viewers need 1.7 cores on a machine, and about 3.2 on a survivor in the first 5 s after the loss. We extrapolated that 54 machines with 8 cores hold `scenarios/peak/20000-channels.yaml`.
**That was wrong.** With a fifth of their CPU time stolen, [54 machines did not hold it](scale-after-the-redesigns.md), and at 8,000 channels their origins took 0.0068 cores per channel, three times the figure above.
