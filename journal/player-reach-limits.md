# The last point and a half

## Problem

A first visit in Chromium was 2.1 points under the ceiling in a sample of 96 viewers, and 1.57 in simulation, against a goal
of 1.5. Two kinds of link also had 10 to 40% less bitrate than with `310412d`, and every earlier gain of bitrate had cost deal reach.

Unless they are marked otherwise, figures are for the simulated browser on the tuning half, whose ceiling is 95.41%. The mean of
16 seeds varies by about 0.015 points, and that of 4 seeds by 0.03. `a933ac8` holds the losing designs, as a patch.

## The misses by cause

Each run of missed frames is compared with the ideal player's, and classed by the condition that lasted longest in it. Figures
are points beyond the ideal player's, for `aa10d9f` with four seeds, or two in the last column.

| Cause | Whole traces | Sessions of 90 s | Lowest rung | Lowest rung, no browser costs |
|---|--:|--:|--:|--:|
| Link under 400 kbit/s | 0.53 | 0.38 | 0.40 | 0.19 |
| Loss of 5 to 99% | 0.39 | 0.38 | 0.36 | 0.29 |
| Round trip over 0.7 s | 0.28 | 0.24 | 0.26 | 0.25 |
| After an outage in which packets wait | 0.22 | 0.20 | 0.14 | 0.07 |
| After total loss, which includes TCP's backoff | 0.15 | 0.13 | 0.11 | 0.04 |
| A run that begins with the session | in the rows above | 0.31 | in the rows above | 0.05 |
| Sum, with the rest | 1.59 | 1.66 | 1.27 | 0.91 |

By mechanism, and each removed by itself: rungs above the lowest cost 0.32, the single socket 0.10, the margin under the deadline
0.08, the element's underflow 0.08, its resume buffer 0.04, and its seeks 0.03. The latency target costs nothing.

I had expected TCP's backoff to be large. It is the smallest class. The two classes that nothing moved are episodes of 10 s with 60 to 100% loss and
round trips of 1 to 4 s. The ceiling delivers through them with an ideal erasure code and out of order.

## Designs that gained nothing

The control is 93.83%.

| Design | Seeds | Deal reach |
|---|--:|--:|
| Hedging: once a request has waited 0.9 s, playlists and the lowest rung are also requested on a second socket | 16 | 93.46% |
| The same on a warm socket, and only while an oracle says that the link has over 1 Mbit/s | 16 | 93.87% |
| No repeated requests while offline | 16 | 93.87% |
| The edge's retransmission timeout capped at 1 s | 16 | 93.80% |
| Linear timeouts; linear timeouts for thin streams | 4 | 93.80%; 93.82% |
| A send buffer of 1.3 or 2 round trips of the rung, with cancellation of large parts | 4 | 93.83 to 93.84%, at 2 to 10% less bitrate |
| A window of 3 s on the lowest rung after any fast arrival | 4 | 93.76% |
| Requests 0.6 s further ahead on the lowest rung | 16 | 93.84% |
| No further request on a higher rung while a part is 0.3 s late | 16 | 93.85%, with 15% more switches |
| Cancelling requests that have expired | 4 | 93.65% |
| Skipping by the last part's rate, or with a margin of 0.7 s | 4 | 93.76%; 93.70% |
| Skipping an abandoned segment, in place of refetching it | 10 | 93.54% |
| 1.2x speed while just behind the deadline | 16 | 93.84% |
| Playlists of 250 bytes; of no size, as a bound | 4 | 93.83%; 93.90% |

Hedging loses because a player cannot tell loss from a slow link, and on a slow link both copies share one queue. Even with the oracle it would
pay a second connection per viewer for 0.04 points. Before I built it, the union of two independent runs had suggested 0.6, but those did not share a link.
Without repeated requests, the test of a changed address no longer returned within a second.

The event logs made stale requests look like the obvious waste, and every rule against them lost. A link usually returns suddenly and fast,
and requests that are already at the edge then save a round trip.

## What gained

Both gains in the browser came from logs of real Chromium, and not from the simulation.

**Seeks landed too far from the deadline.** In 10,000 s of viewing, 0.55% of the frames were presented between 2.8 and 2.9 s, and 0.03%
between 2.9 and 3 s. The margin was the sum of 70 ms for the element's lag and 50 ms for delays that no player can see. An element that can change its rate soon ends
a lag, so it now gets only the 70 ms. That is worth about 0.035 points, by interpolation. Safari keeps both. Ending the stream before an underflow
would save two frames in each of the 39 stalls of those logs, or 0.03 points, and was not built.

**A browser chose 1,400 kbit/s on a link of 340.** A TLS record arrives all at once, so its transfer time is its lateness less that of the
playlists. On a slow link the playlists wait behind the player's own parts, and the difference was a millisecond.

| The playlists' lag explains at most | Deal reach | `norway-3g` | kbit/s |
|---|--:|--:|--:|
| All of the lateness | 93.89% | 71.93% | 2,951 |
| **Half** | 93.93% | 72.08% | 2,925 |
| None | 93.92% | 72.14% | 2,874 |
| All, and a sample is at most three times the mean | 93.90% | 72.04% | 2,928 |

In 16 real browsers on 3G traces, the estimate then still exceeded twice the link's rate for 1% of the parts: when every playlist arrives behind
its part, the part seems to be on time. A part that arrives in one read now counts as at most four times the mean. That changes nothing in simulation
(93.93%, 2,911 kbit/s), and was not measured by itself in a browser.

Parts of a few packets had a similar error: their first read's bytes counted without its time. With a lowest rung of 100 kbit/s on
a link of 500, the repair (`9a5e79c`) took a browser from 99.51% to 99.97%, and from 16 to 6 switches a minute. The mix did not change.

## Bitrate on the two kinds of link

They are now the stress sets `lossy` and `near-rung`. Each row is one change by itself, with three or six seeds on the mix and one on the others.

| Change | Mix | `lossy` | `near-rung` | `variable` |
|---|--:|--:|--:|--:|
| None | 93.85%, 3,017 | 597 | 318 | 906 |
| `310412d`, for comparison | | 824 | 398 | 1,040 |
| `up_factor=1` | 93.82%, 3,082 | 811 | 365 | 1,059 |
| `switch_cost=0` | 93.77%, 3,125 | 909 | 372 | 1,151 |
| **Low rungs need less headroom, and high ones more** | 93.88%, 2,923 | 666 | 343 | 889 |
| **A probe keeps its credit through congestion** | 93.85%, 3,025 | 740 | 336 | 924 |
| Headroom in proportion to the throughput's variation | 93.86%, 3,013 | 596 | 346 | 887 |
| Congestion starts later on a long round trip | 93.85%, 3,019 | 597 | 334 | 901 |
| The latest playlist of each segment is ignored | 93.86%, 3,042 | 639 | 320 | 898 |
| Cheap steps up | 93.75%, 3,054 | 815 | 370 | 1,049 |
| **Cheap steps up, but not for a minute after an outage** | 93.88%, 2,887 | 730 | 337 | 881 |

The two kinds differ from the traces that lose deal reach in that they have no outages, so the last row separates them. A linear regression over 720 random
settings then chose the values. It found no other way to gain: 0.03 points of deal reach cost about 5% of the bitrate on weak links,
whichever parameter bought them.

## Held-out result

This is the Go player, with ten seeds on the held-out half, and three on `trace generate --stress --count 40 --duration 20m --seed 78`.
Each version runs in its own simulator. That of `bb98d7d` follows the edge's new bound on the media in a socket, which by itself cost
`mahimahi-3g-4g` 5% of its bitrate on the tuning half.

| Set | `310412d` | `bfba07e` | `87da2dd` | `bb98d7d` |
|---|--:|--:|--:|--:|
| Reference mix | 95.49%, 3,367 | 95.50%, 3,246 | 95.45%, 3,398 | 95.50%, 3,297 |
| `ghent-4g` | 98.69%, 4,422 | 98.69%, 4,402 | 98.66%, 4,562 | 98.68%, 4,495 |
| `lumos-5g` | 98.29%, 4,380 | 98.30%, 4,349 | 98.28%, 4,559 | 98.29%, 4,474 |
| `mahimahi-3g-4g` | 91.91%, 1,446 | 92.04%, 1,304 | 91.81%, 1,458 | 91.94%, 1,292 |
| `norway-3g` | 84.49%, 625 | 84.73%, 551 | 84.55%, 614 | 84.70%, 598 |
| `nyu-mets-4g` | 96.39%, 2,989 | 96.32%, 2,728 | 96.27%, 2,910 | 96.34%, 2,726 |
| `ucc-5g` | 95.49%, 3,775 | 95.47%, 3,642 | 95.48%, 3,760 | 95.48%, 3,682 |
| `fast-with-dips` | 99.70%, 4,454 | 99.79%, 4,321 | 99.81%, 4,582 | 99.81%, 4,463 |
| `lossy` | 99.87%, 736 | 99.92%, 428 | 99.89%, 598 | 99.86%, 727 |
| `near-rung` | 89.03%, 335 | 98.32%, 309 | 97.92%, 356 | 99.25%, 356 |
| The same with half the jitter of the round trip, as in tuning | 96.02%, 416 | 99.29%, 350 | 99.12%, 382 | 99.55%, 394 |
| `slow-distant` | 79.38%, 323 | 89.75%, 302 | 94.19%, 349 | 95.41%, 347 |
| `variable` | 99.59%, 989 | 99.60%, 741 | 99.59%, 952 | 99.60%, 968 |

The held-out traces of `mahimahi-3g-4g` are 10.7% under the bitrate of `310412d`, where the bound is 10%. I tried `onset_lag=0.012` on them afterwards,
which changed nothing there, and kept the tuned value.

## In real browsers

With `c0a0489`, 348 first visits were [1.95 points under their ceiling](../docs/reference/measurements.md#deal-reach-in-a-browser), and their simulated twins 1.97. **The goal is
still missed.** That sample is a hard one, and its standard error of 0.2 exceeds the whole gain, so only the simulation can compare the versions:

| Points under the ceiling, simulated browser, all traces | `87da2dd` | `c0a0489` |
|---|--:|--:|
| Whole traces | 1.57 | 1.43 |
| 5,000 sessions of 90 s | 1.77 | 1.70 |

**The smaller margin had a cost that the mix did not show.** On 450 kbit/s, 24 first visits fell from 98.9% to 96.9%. The first playlist's newest part is up to 200 ms
old, and on a saturated link the next playlist comes 3 s later. Until then the player was later than it knew, and the old margin had hidden half of those cases.
`f9bddb6` adds one part duration to the margin at a join, and halves that with each playlist. The same visits then had 99.7%, on another machine. Simulated, the mix did not
change, and joins on 380 kbit/s rose from 95.2% to 100%.

## Crowds

The same regression covered crowds. An increase that is slower on high rungs added 0.01 to 0.03 to Jain's index, and a step down whenever the throughput is under
a bound that grows with the rung added 0.04 at 60% more switches. Neither was kept. With rungs a factor of two apart, a crowd that is divided
perfectly between two adjacent rungs has an index of 0.89 to 0.95 at the scenario's three capacities. The goal of 0.9 therefore leaves almost no room for
viewers who cannot see each other. [A ceiling per prefix](player-switching.md#a-ceiling-per-client-prefix) reached it only at a utilization as low as 29%.

At 5,000 viewers per link, the new values raised the mean index from 0.81 to 0.83 and the lowest utilization from 77% to 81%. The most switches fell from 4.1 to 3.1 a minute.

## The simulated results

These are from commit `216c139` or earlier.

`vaselka simulate --traces traces` on the 310 reference traces, with seeds that tuning did not use. Figures are for
the reference mix, whose ceiling is 95.85%.

| Case | Deal reach | kbit/s | Median latency | Median stall ratio: mix, equal weights | Switches a minute |
|---|--:|--:|--:|--:|--:|
| Goal | 94.8% | 3,000 | 3 s | 1%, 1% | 3 |
| Default, seeds 500 to 504 | 94.67% | 3,086 | 2.88 s | 0.66%, 1.13% | 3.1 |
| TLS | 94.63% | 3,074 | 2.88 s | 0.67%, 1.19% | 3.2 |
| `--client browser` | 94.34% | 3,058 | 2.81 s | 0.87%, 1.35% | 3.2 |
| `--source-clock none` | 94.59% | 2,317 | 2.28 s | 0.89%, 1.44% | 2.8 |
| `--source-delay 900ms` | 94.39% | 2,343 | 2.88 s | 0.88%, 1.46% | 2.8 |
| `--client browser --source-clock none` | 94.18% | 2,256 | 2.21 s | 1.12%, 1.78% | 2.8 |
| Audio of 64 kbit/s | 94.42% | 3,123 | 2.88 s | 0.72%, 1.21% | 3.1 |
| A lowest rung of 150 kbit/s | 95.41% | 3,061 | 2.88 s | 0.47%, 0.85% | 3.2 |

The rows for TLS, audio and the lower rung have two seeds. The worst seeds of the default give 94.63% and 3,080 kbit/s. More deal reach would cost bitrate on weak links.
Deal reach is 92.3% with equal weights, and by set 98.0% (`ghent-4g`), 97.8% (`lumos-5g`), 94.0% (`mahimahi-3g-4g`), 78.2% (`norway-3g`),
96.8% (`nyu-mets-4g`) and 94.7% (`ucc-5g`). Startup takes 0.36 s at the median.

The stress sets are synthetic links of kinds that are rare in the reference mix:

| `trace generate --stress --count 40 --duration 20m --seed 78`, seed 500 | `slow-distant` | `variable` | `fast-with-dips` | `near-rung` | `lossy` |
|---|--:|--:|--:|--:|--:|
| Deal reach | 95.52% | 99.53% | 99.68% | 99.29% | 99.81% |
| kbit/s | 347 | 961 | 4,477 | 351 | 716 |

The next table gives deal reach by the source delay, which is the time from capture to ingest. With a `trusted` clock, the encoder reports
its capture times. With `none`, the cluster has to assume them.

| `--source-delay`, seed 500 or seeds 500 to 504 | 100 ms | 300 ms | 500 ms | 900 ms | 1,500 ms |
|---|--:|--:|--:|--:|--:|
| Ceiling | 95.9% | 95.9% | 95.8% | 95.5% | 95.0% |
| `--source-clock trusted` | 94.8% | 94.7% | 94.6% | 94.4% | 93.8% |
| `--source-clock none` | 94.6% | 94.6% | 94.5% | 94.3% | 0.3% |

The median stall ratio is under 1% up to a source delay of 900 ms. With a trusted clock and 1,500 ms, it is 1.5%.

The next table compares the default player with other players' algorithms, each tuned for deal reach.

| `--half held-out`, `-tuned` baselines | Ours | `robustmpc` | `lolp` | `bola` | `l2a` | `hlsjs` | `exoplayer` |
|---|--:|--:|--:|--:|--:|--:|--:|
| Deal reach (the ceiling is 96.48%) | 95.37% | 95.11% | 94.84% | 94.60% | 94.49% | 92.36% | 72.28% |
| kbit/s | 3,301 | 3,295 | 3,301 | 3,348 | 3,300 | 3,091 | 2,921 |

In a crowd, many viewers share one link. Each row below is one link of the scenario, and Simulation defines the columns.

| `scenarios/crowd.yaml`, our players | Stalled at once | Step-ups in a second | Switches a minute | Utilization | Jain's index |
|---|--:|--:|--:|--:|--:|
| Goal | 2% | 10% | 2 | 80% | 0.9 |
| `one-channel-deep` | 0.0% | 9% | 1.2 | 81% | 0.80 |
| `one-channel-shallow` | 0.1% | 11% | 1.0 | 83% | 0.85 |
| `many-channels-deep` | 0.0% | 8% | 3.1 | 89% | 0.81 |
| `many-channels-shallow` | 0.1% | 11% | 2.6 | 95% | 0.85 |
| `half-hlsjs` | 0.3% | 10% | 2.2 | 91% | 0.78 |
| `cross-traffic` | 0.4% | 7% | 2.2 | 98% | 0.87 |
| `wave-of-joins` | 0.2% | 7% | 2.1 | 98% | 0.84 |

The goals for fairness and switches are missed, because a player cannot tell a shared queue from a dip of its own link.

On the links of `scenarios/crowd-unsteady.yaml`, whose capacity changes sharply or fails, at most 1.4% of the viewers stall at once
from 10 s after a change.
