# PROMISE-2: the median stall ratio exceeds 1% outside the reference conditions (partly open)

**Found by** the project's own simulation.

**How it shows.** With `vaselka simulate` on the reference traces and seeds 500 to 504, the median stall ratio is 0.88% for the reference
mix and 1.32% with equal weights. With an encoder that has no clock, it is 1.29% and 1.79%.

**Cause.** The median viewer's stalls are outages of the link that outlast any buffer within 3 s of capture. Without a clock, the player
also keeps 600 ms in reserve, because it cannot tell a source delay of 300 ms from one of 900 ms.

**First attempts**, with one or two seeds each:

| Player | Deal reach | kbit/s | Median latency | Stall ratio: mix, equal weights | The same without a clock |
|---|--:|--:|--:|--:|--:|
| Default | 94.8% | 3,085 | 2.76 s | 0.88%, 1.32% | 1.29%, 1.79% |
| `up_factor=0.1` | 94.9% | 1,690 | 2.76 s | 0.71%, 1.31% | 1.10%, 1.74% |
| Deadline 4 s later for 30 s after each stall | 83.1% | 3,057 | 2.77 s | 0.92%, 1.39% | 1.33%, 1.79% |
| Deadline 4 s later from the third stall | 72.8% | 3,074 | 2.77 s | 0.90%, 1.32% | 1.02%, 1.52% |
| Deadline 1 s later from the first stall | 53.6% | 3,062 | 3.42 s | 0.75%, 1.17% | 0.96%, 1.45% |
| Deadline 2 s later from the first stall | 53.3% | 3,065 | 3.64 s | 0.71%, 0.98% | 0.80%, 1.30% |

Other values of `max_lag`, `abandon_lag`, `max_window` and `target_latency` left the ratio for equal weights at 1.34 to 1.35%. The only
variant under 1% with equal weights breaks P5's other half, the latency of 3 s. None was kept.

## Where the stall time comes from

A log of every stall shows that viewers near 1% have one to three outages of 3 to 6 s, or episodes with 60 to 100% loss. Each costs its
length less the buffer. On the tuning half, even the ideal player misses under 1% of the frames for only 52% of the viewers with equal
weights, and for 44% with a source delay of 900 ms. Four things were the player's own:

- A third or so of the first outages met a latency of 2.45 s, and left 0.5 s of the budget unused.
- After a skip, the player waited for a full buffer.
- A seek on a link that had not recovered left 20 ms of buffer, and caused the next stall.
- A large part blocks a fading link. That matters most when the source delay shortens the buffer.

A regression over 940 random settings gave each change's gain, in points of the share of viewers under 1%. The first 720 used the
tuning half, and the rest and the final values all traces, with seeds other than 500 to 504.

| Change | Gain | Deal reach | kbit/s | Kept |
|---|--:|--:|--:|---|
| A latency of 2.9 s instead of 2.8 s | 0.7 | -0.35 | 0 | Yes |
| No wait after a skip | 0.5 | +0.1 | 0 | Yes |
| No seek while parts are 1.2 s late | 0.7 | -0.3 | 0 | Yes |
| `up_factor=0.4`; `max_lag=0.15` | 0.8; 0.9 | +0.1 each | -310; -40 | For a short buffer |
| Staying late for 8 s after the link recovers | 0.5 | -3.6 | 0 | No |
| Fetching segments that will be 1 s late | 0.5 | -0.6 | 0 | No |
| A lower rung after a drop in throughput; for 60 s after a lag | 0.8; 0.2 | +0.1; 0 | -340; -260 | No |
| Abandoning after 0.5 s | 0.8 | 0 | -80 | No: it did not move the median |
| Cancelling parts that were sent; attempts every 0.5 s | -0.7; 0.1 | 0 | -50; 0 | No |

A latency of 2.9 s on every link was wrong. On a slow link no playlist arrives without a queue, the player is later than it knows, and
the deal reach of `slow-distant` fell to 84%. The old targets therefore apply until the link has once been fast.

## Result

All traces, seeds 500 to 504. The held-out half alone is within 0.03 points for the mix.

| Case | Stall ratio: mix, equal weights | Worst seed, mix | Deal reach | kbit/s |
|---|--:|--:|--:|--:|
| Reference | 0.66%, 1.13% | 0.72% | 94.67% | 3,086 |
| No clock | 0.89%, 1.44% | 0.93% | 94.59% | 2,317 |
| Source delay of 900 ms | 0.88%, 1.46% | 0.92% | 94.39% | 2,343 |
| Both | 0.87%, 1.46% | 0.90% | 94.31% | 2,324 |
| Browser | 0.87%, 1.35% | 0.94% | 94.34% | 3,058 |
| Browser, no clock | 1.12%, 1.78% | 1.16% | 94.18% | 2,256 |

**Cost.** A quarter of the bitrate without a clock or at 900 ms, and 0.1 points of deal reach in the reference case. Steady viewers are 0.45 s
further behind, and the margin for delays that no player can observe is 100 ms instead of 200.

**Tests.** `TestBufferUsesTheLatencyBudgetBeforeTheFirstOutage` and `TestShortBufferNeedsMoreSpareCapacity` in `simulate`, and those of `player/latency`.

## Open: equal weights

The lowest rung alone gives 0.86% in the reference case, and 1.24% without a clock. Staying late for 8 s, with `up_factor=0.4` and the
other losing changes, gives 0.87% at a deal reach of 89.3% and 2,219 kbit/s. That was not kept: a lower `up_factor` fails the bounds of
`TestPlayerOnStressSets`, and staying late for even 30 s leaves 1.2% without a clock. Never seeking gave 0.94% there on the tuning half, at a
deal reach of 56% and a median latency of 3.09 s.

## A second search, which failed

All traces, with one to six of the seeds 1 to 6. Seeds move a median by about 0.1 points. Each cell is the stall ratio of the mix and of equal weights.
Deal reach and bitrate are those of the reference case.

| Player | Reference | Browser | No clock | Browser, no clock | Deal reach | kbit/s |
|---|--:|--:|--:|--:|--:|--:|
| Default | 0.62, 1.05 | 0.89, 1.33 | 0.86, 1.44 | 1.12, 1.77 | 94.7% | 3,095 |
| A: the lowest rung only | 0.33, 0.89 | 0.49, 1.14 | 0.63, 1.28 | 0.85, 1.56 | 95.0% | 286 |
| B: a browser that can replace its sockets | | 0.82, 1.30 | | 1.09, 1.70 | | |
| C: every cautious setting | 0.43, 0.94 | 0.59, 1.18 | 0.72, 1.36 | 0.92, 1.64 | 94.9% | 2,417 |
| D: a milder C that stays late for 8 s | 0.47, 0.95 | 0.64, 1.17 | 0.71, 1.36 | 0.90, 1.58 | 91.1% | 2,538 |
| E: no reserve of 600 ms for 180 s after a lag of 0.4 s | | | 0.66, 1.06 | 0.78, 1.34 | | |
| F: no reserve and a deadline 1 s later, for 30 s after a lag of 0.8 s | 0.48, 0.87 | 0.75, 1.11 | 0.74, 1.09 | 0.95, 1.32 | 60.1% | 3,073 |
| G: the same with 2 s, for 60 s after a lag of 0.6 s | 0.29, 0.61 | 0.40, 0.86 | 0.50, 0.94 | 0.61, 1.04 | 35.9% | 3,072 |

C has `abandon_lag=0.3`, `max_lag=0.1`, `unsteady_latency=2.95` and a slow rate of 0.95. It limits the throughput to that of the last part, and
lowers `up_factor` by 80% after a lag of 0.3 s, with a decay of 60 s.

- A shows that the choice of rungs cannot fix equal weights in a browser or without a clock, and B that new sockets cannot.
- C fails `TestPlayerOnStressSets` (319 kbit/s on `lossy`, where 602 are required) and `TestTopRungReturnsSoonAfterADip` (22 s instead of 12). Of seven
  milder settings, six failed a test of `simulate`, and the seventh did not move the median of equal weights.
- Parts of C for a short buffer only would leave those tests alone. They gave the browser without a clock 0.99 to 1.09% on the mix, and cost up to 36% of its bitrate.
- E spends the reserve that a source delay of 900 ms needs, so such a source would be played about 3.5 s late.
- G comes closest, and has a median latency of 3.3 to 4.7 s with equal weights.

None was kept. This is a search and not a proof. A lower lowest rung is the remaining option, and that changes the ladder and not the player.
