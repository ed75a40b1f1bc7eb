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
