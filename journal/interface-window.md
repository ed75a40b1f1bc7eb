# A full link without a configured rate

## Problem

Behind `tc tbf` at 200 Mbit/s, `scenarios/overload-egress.yaml` without `--max-egress-mbps` had 526 and 872 late answers in 40 s. The [detection](link-detection.md)
needs losses on 40% of the sockets, and a lost playlist is repaired only after 200 ms or more. Afterwards the edge paced at 1.1 times the rate to probe it, and each probe
caused the losses again. No estimate from losses can have no late answer, because the losses are the late answers.

## Options

| Signal | Verdict |
|---|---|
| Unacknowledged bytes over all sockets | Not built. It needs a system call per socket, and phones' outages look the same. |
| The queue's statistics, over netlink | Not built. It takes a global lock, and a 50 ms queue fills in 1 ms of writing. |
| A socket's bytes in the machine's queues (`SO_MEMINFO`) | `fq` holds most of every part for as long as its client needs, so every socket would look queued. |
| **Whether the *start* of a write has left** (chosen) | The socket has fewer bytes queued than TCP has sent since. `fq` lets the first packet go at once. |

Scheduled writes wait while 5 ms of output has not begun to leave. That is backpressure, and needs no estimate. It costs one system call per 64 KiB on an
interface without a queue. The time spent waiting gives the rate for ceilings and admission, and no client can forge it.

## Results

One run each on busy cores, with 25 viewers, then 450, then 1,050.

| Version | Late answers | On time of 1,050 | Worst second of the first 25, at the step to 450 |
|---|--:|--:|--:|
| Before | 526 | 505 | 92% |
| The window; rate = output / share of waiting | 0 | 430 | 73% |
| The share includes the refills within a burst | 0 | 540 | 12% |
| Batches of 16 KiB while the window is full | 0 | 530 to 560 | 5 to 41% |
| **Whole parts, and a lower estimate below saturation** (chosen) | 0 | 545 | 71%; 76% behind a queue of 5 ms |
| `--max-egress-mbps` | 0 | 515 | 84% |

Queues of 5 and 800 ms, three workers, 12 channels and mobile traces had no late answer either.

**Wrong guesses.** Output over waiting time overestimates the rate by 15 to 25% below saturation, because each burst's first window is free. The edge then admitted 640 viewers
where 550 fit, and lowered its ceilings a second late. Small batches, which help after a cut in bandwidth, gave a viewer of 1080p the same share as each of 425 newcomers.

**Cost.** When the load triples in a second, the first viewers lose more frames for 3 s than before, because no loss warns their players.

The rule for `fq` is reasoned: the test kernel lacks it, and no physical interface was tried.

## Other traffic on the interface

A window of 5 ms behind a queue that others keep at 20 ms never grows, so the edge took the interface to be a fifth of its rate. With eight bulk
transfers in the same `tbf`, it refused half of 200 viewers, where the version without a window served about 90%.

The loops now share the shortest wait of the last 0.5 to 1 s. What exceeds 5 ms is taken for other traffic, and the window grows by twice that. The edge's
own output must not count, or the window would grow for ever. So while there is such a delay, all loops write one piece at a time at the start of each
period, as in BBR's ProbeRTT. A factor of 1 was not built: the edge would have 5 ms of a queue of any length. One run each, on an overloaded machine:

| Version | Share with 16 connections beside 16 others | Deal reach of 200 viewers beside 8 transfers |
|---|--:|--:|
| No window, as now with `--max-egress-mbps` | 52% | 80 to 96% |
| A window of 5 ms | 7% | 51% |
| **With the others' delay** (chosen) | 27 and 31%, from 15 to 50% over 2 s | 78%; 100% with three workers |

Beside 16 transfers with BBR, deal reach stayed at about 50%, where it is 60% without a window. Without other traffic, the first table's load had no late answer
behind queues of 5 and 50 ms, as before. **The share still does not grow with the number of viewers.**

Clients behind a second, slow queue of the machine can each hold back a burst for 100 ms. Ten of them cost the other viewers up to 10% of one second's bitrate, and no frame.
Routers had the window too, although they have no media to hold back.

## A bottleneck beyond the machine

The same `tbf` on an `ifb` device behind the interface stands for one. It is still detected from losses, **with late answers**. After a verdict the edge paced at 0.99 times the measured
rate, or above it near capacity, so the bottleneck's queue stayed full for 5 to 8 s. One run each:

| Pacing after a verdict | Late answers, queue of 50 ms | Of 200 ms |
|---|--:|--:|
| 0.99 of the rate | 723 | 1,405 |
| 0.9, until the probe reaches the rate | 371 | 44 |
| 0.9, for about a second | 566 | 267 |
| **0.92, until the probe reaches the rate** (chosen) | 556 | 47 |

At 0.9 the simulation of a cut in bandwidth delivered under 99% of the media.

## No window on a shared interface

The larger window still left 200 viewers 79% of deal reach beside eight Reno transfers, against 99.8% without one. The edge took its own small share for the link's rate, paced at it,
and refused a quarter of them. A window cannot shorten a queue that others keep, so it is now **off while a queue stands through a drain**, and the rate that it measured is forgotten.

The difficulty is the false verdict, which turns the window off in the edge's own overload and then sustains itself. These runs have no other traffic, and 25, 450 and then 1,050 viewers.

| Version | Late answers |
|---|---|
| Off until a wait is short; every loop writes one piece during a drain | 1,083 with 8 workers: their pieces are a standing queue |
| Only one loop writes during a drain | 463, 15, 847: the drain ended early, because its length followed the falling wait |
| A drain of 100 ms, and the verdict expires after 4 s unless another drain renews it | 0, 0 with 8 workers. With 12 and a queue of 200 ms: 298, 264, 386, 0 |
| **A drain of up to 200 ms** (chosen) | 0, 0, 0 in that case, as before this change |

Deal reach of the 200 viewers is now 99.8 and 100% beside 8 Reno transfers, 98.1 and 100% beside 16 with BBR, and 99.8 and 100% beside 8 with CUBIC in a queue of 200 ms. The transfers keep
about half of the link. The cost is their losses: the viewers saw up to 2 late answers in 50,000.

## Probes end before the losses

Seven eighths of the late answers behind a remote bottleneck came from the probes, which paced 10% above the measured rate for 2.5 s until losses gave a new verdict. A probe now ends when two intervals
of higher output deliver under 96% of it. Pacing after a verdict also stays under 98% of the measured rate, which is about 1.5% too high. Three simultaneous pairs of runs with a queue of 50 ms:

| Late answers | Before | Now |
|---|---|---|
| Counted by the edge | 629, 333, 331 | 31, 32, 37 |
| Seen by 300 viewers | 224, 115, 118 | 7, 14, 8 |

**The goal of none is missed.** In the one run that was traced, most of the rest came with the first detection, which needs losses.
