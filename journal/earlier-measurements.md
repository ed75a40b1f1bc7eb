# Earlier measurements

These tables were part of [the manual's measurements](../docs/reference/measurements.md), which keep their conclusions. They compare the fifth release with `219071b`, which is the fourth, or are marked as *older*:
measured on `216c139` or before, and so without the present transcoder, admission and player. None has been repeated since. **Bold** figures miss their goal.
Unless a section says otherwise, the machine is a shared AMD EPYC virtual machine with 32 cores, and traffic stays on loopback.

## Ingest

*Older.* These are four runs of `go test -tags e2e -p 1 ./e2e/ingest ./e2e/host -run '^$' -benchtime 1x -bench 'Ingest|BurntInClock'`, with transcoded hosts on 8 cores. Only the killed ingest node lost frames.

| Quantity | Figure |
|---|---|
| Latency from a clock in the host's picture to the watch page | 2.0 to 2.1 s from OBS with its defaults, and 1.8 to 1.9 s from ffmpeg with a phone's settings |
| Longest interval between parts when the writer is killed; is paused or cut off | 0.24 s; 0.46 s |
| The same when the transcoder is killed | 0.91 s |
| The same over SRT, with 5% loss each way and a round trip of 100 ms | 0.64 s |
| From a new connection to its first part, after the ingest node is killed | 0.7 to 1.0 s |

Audio stayed within 20 ms of video for 20 minutes in which ffmpeg was killed five times (`BenchmarkAudioSync`, two runs).

## Transcoding

A phone's 1080p recording was sent over RTMP at 6 Mbit/s, with ffmpeg 5.1, in three alternating runs of 8 s on a busy machine with Zen 3 cores. Cores are those of
the ingest node and its ffmpeg processes. They are scaled to a Zen 5 core, on which `219071b` takes 2.0.

| One channel | Cores | Mean delay of the transcoder | Cores on Zen 5 (extrapolated) | Goal |
|---|--:|--:|--:|--:|
| `219071b` | 2.93 to 3.19 | 102 to 349 ms; 91 ms on a quiet machine | 2.0 | |
| Every rung watched | 1.53 to 1.61 | 124 to 126 ms | 1.03 | 1.2 |
| No viewer | 0.57 to 0.61 | 114 to 115 ms | 0.38 | 0.45 |
| No viewer, recorded at 480p | 0.77 to 0.81 | 118 to 119 ms | 0.52 | |
| High effort | 2.93 to 3.35 | 134 to 144 ms | 2.04 | |

A rung's own pictures were listed 0.5 to 1.5 s after the first request of one of its parts.

The next table compares the rungs from 360p with those of `219071b`, scaled to each clip's size. ffmpeg encoded 3 s of [15 clips](rate-factors.md) with the transcoder's options. Each cell has
the share of the bits, whose goal is 0.5, and the mean changes of PSNR and of SSIM in dB. VMAF is not measured. The viewers' weights assume that 45% watch 1080p, 24% 720p, 13% 480p and 8% 360p.

| Clips | Normal effort | High effort |
|---|--:|--:|
| Eight that were used for tuning | 0.68, +0.35, **-0.16** | **0.54**, +0.47, +0.10 |
| The same, weighted by viewers | 0.63, **-0.11**, **-0.61** | 0.47, **-0.15**, **-0.38** |
| Seven that were held out | 0.92, +0.44, **-0.08** | **0.74**, +0.57, +0.17 |
| The same, weighted by viewers | 0.86, +0.12, **-0.43** | **0.66**, +0.29, **-0.09** |

The lowest rung has 122 to 130 kbit/s with its audio and container, instead of 210. It loses **1.2 dB** of PSNR on the tuning clips, and **2.2 dB** on the others.

The last table is from `vaselka simulate --traces traces --client browser --part-sizes FILE`, with seeds 500 to 502 and those clips scaled to 1080p. It leaves out the transcoder's added delay.

| Parts | Deal reach (goal: 1 point more) | Declared kbit/s | Sent kbit/s | Median stall ratio | The same with `--source-clock none` |
|---|--:|--:|--:|--:|--:|
| Those of `219071b` | 94.85% | 3,051 | 3,051 | 0.74% | 94.65%, 2,196, 2,189, 0.96% |
| `scenarios/part-sizes/normal-effort.csv` | **95.31%** | 3,081 | 1,995 | 0.56% | 94.98%, 2,976, 1,938, **1.01%** |
| `scenarios/part-sizes/high-effort.csv` | **95.34%** | 3,155 | 1,565 | 0.55% | 95.01%, 3,037, 1,522, 0.91% |

In Chromium, `scenarios/browser-transcoded.yaml` ran for 75 s with seeds 703 to 711 on a quiet machine, shortly before the last change of the encoder's settings. Its 108 viewers had a deal reach of **93.4%** at 1,830 declared kbit/s,
against 93.3% at 1,420 for `219071b` in alternating runs, and a ceiling of 94.9%. The difference has a standard error of 0.3 points.

In `scenarios/crowd.yaml` at a tenth of its size, these parts raise the mean switches from 2.3 a minute to **2.4 and 2.6**.

## Hosts on mobile uplinks

*Older.* The figure is the share of a camera's frames that an edge lists within 1.5 s of their capture. The links are 60 s each of 24 held-out downlink traces, scaled to means of 1.5 to 4 Mbit/s and applied in both directions.
Each ran once, with `go test -tags e2e ./e2e/host -run '^$' -bench Uplinks -benchtime 1x -uplink-traces DIRECTORY`. OBS itself, phone apps and encoders with their own adaptive bitrate have not been run.

| Sender | Frames listed in time | Video kbit/s |
|---|--:|--:|
| Ceiling (computed) | 94.2% | 300 |
| The host page, in Chromium; the goal is 4 points under the ceiling | **89.7%** | 1,369 |
| ffmpeg over RTMP, dropping a backlog of 0.7 s as OBS does | 82.3% | 1,200 |
| ffmpeg over SRT | 73.9% | 1,200 |
| ffmpeg over RTMP, dropping nothing | 71.0% | 1,200 |

## Viewers per server core

This is the concurrent viewers over the CPU time of all roles, without transcoding or recording. `vaselka bench` ran on a quiet machine with TLS and the reference traces,
three times side by side with `219071b`, whose viewers prefetch as its page did. Each had 8 cores for its servers, and files in memory.

| Traffic | Now | `219071b` | Ratio | Goal |
|---|--:|--:|--:|--:|
| 6,000 viewers on 4 channels, of whom 1% change each second | **2,300 to 2,420** | 1,710 to 1,730 | 1.34 to 1.40 | 1.5 |
| 4,000 viewers on 120 channels, with a mean stay of 22 s | **870 to 1,000** | 580 to 630 | 1.51 to 1.60 | 2 |
| 3,400 such viewers on 170 channels, with a Zipf exponent of 1.05; one pair | **720** | 460 | 1.56 | |

The current code delivers 3 to 10% more bitrate, at a delivery p99 of 33 to 53 ms. With the current player, the servers of `219071b` have 2,290 in the first row and 640 in the second, in one run each.
So with large channels, the gain is the player's. [The journal](system-cost.md) has each run.

## Failover

The figure is the longest interval between two parts, which is normally 200 ms. Each file in `scenarios/faults/` ran once or twice, on 4 or 8 cores. [Promises](../docs/reference/promises.md#what-a-viewer-sees) has the targets.

| Fault | Interval |
|---|---|
| Writer or store killed | 391 ms, and **423 ms** in one of five power losses |
| Writer or store paused | 623 ms |
| *Older:* killed, with a damaged disk | **491 ms** |
| *Older:* writer partitioned | 734 ms |
| *Older:* every node drained in turn | 316 ms |
| *Older:* one zone killed, paused, partitioned or without power | 1.24 s |
| *Older:* writer and one store paused or partitioned | 2.9 s, and **4.2 s** with a control node while a deal sells out |
| *Older:* writer cut off from relays and edges | 1.6 s |
| *Older:* an ffmpeg host's ingest node cut off | **5.8 s**, with the host's reconnection |

*Older.* Behind recorded uplinks (`mobile-uplinks.yaml`), **3 of 1,267 dates** were 1.0 s too recent. `soak.yaml`, with 575 broadcasts in an hour, had no violation.
Its memory rose by **19%** on control nodes, [while etcd's Raft log filled](bugs/hang-18-memory-under-churn.md), and by at most 5% elsewhere.

## Peak load

*Older.* **Small channels,** with a fiftieth of the bitrate and over TLS, go through the loss of a zone. On one machine with 32 cores, 1,800 had a deal reach of 96.1% in two runs that passed an earlier gauge, where an idle cluster has 96.5%, and
a delivery delay p99 of **0.7 and 1.1 s** after the loss. **Some frames were lost.** With 3,000, the worst second had **82.5%**, and 5,000 [do not fit](many-channels.md).

*Older.* With 1,750 nodes and 2,000 channels on 42 overloaded machines, a control machine had about 2 busy cores, 5.1 in a zone's loss, and 5.9 at its return.
