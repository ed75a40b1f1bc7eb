# Latency control, and where the missed frames come from

Figures are simulated, on the reference mix of 310 traces, as in [player-fetching.md](player-fetching.md).

## Knowing the latency without a clock

A deadline of 3 s needs the age of a frame to within a few tens of milliseconds. A phone's wall clock can be a minute
off, and one that is 300 ms off cannot be told from a right one. So the player reads none. The least delay ever seen
between a part's date and its playlist's arrival is the path without queues; half the least round trip and the
configured source delay are added to it. A discontinuity starts a new estimate, because it may bring another encoder's
clock. The cost is that a host with a slower uplink than `SourceDelay` makes every viewer later by the difference.

## Speeding up against skipping

| After a stall | Deal reach | Median stall ratio |
|---|--:|--:|
| Play everything, at up to 1.1x | 91.81% | 0.63% |
| Play everything, at up to 1.25x | 93.36% | 0.65% |
| **Skip to the deadline as soon as a timely frame is buffered, then 1.1x** | **94.80%** | **0.71%** |
| The same at 1.25x | 94.80% | 0.73% |

Late frames are decoded and dropped, so a skip needs no keyframe. They are still displayed when nothing newer has
arrived. Under this rule a frame counts exactly if it arrives in time, and the target latency no longer affects reach:

| Option | Deal reach | Median latency | Median stall ratio: mix, equal weights |
|---|--:|--:|--:|
| Target 2.45 s | 94.81% | 2.44 s | 0.96%, 1.44% |
| **Target 2.45 s, 0.86x while the buffer is under 1.6 s** | **94.80%** | **2.47 s** | **0.71%, 1.18%** |
| Target 2.9 s | 94.78% | 2.89 s | 0.60%, 1.12% |

Holding 2.9 s for a while after each delay did no better than slowing down, and from a hold of 20 s it moved the median
viewer to 2.8 s.

## Where the missed frames come from

Each missed second is classed by the trace during its delivery window. Figures are points of deal reach, for one seed.

| Cause | Player | Player held on the lowest rung |
|---|--:|--:|
| Outage: under 30 kbit/s | 2.84 | 2.82 |
| Link under 350 kbit/s | 1.59 | 1.48 |
| Round trip over 1 s | 0.26 | 0.25 |
| Loss of 5% to 99% | 0.23 | 0.21 |
| A shorter dip under 350 kbit/s | 0.11 | 0.07 |
| A shorter total loss | 0.08 | 0.07 |
| Within 3 s after one of these | 0.01 | 0.02 |
| Startup, and anything else | 0.02 | 0.02 |

The ceiling misses 4.15 points. Of the other 1.05, only 0.21 is the price of bitrate: held on the lowest rung, the same
player reaches 95.01%, with median stall ratios of 0.43% and 0.98%. My first guess was the opposite. The rest is what
the ceiling does not pay for: headers and playlists (it falls by 0.13 if the lowest rung costs 335 kbit/s), TCP under
loss and long round trips, and not knowing when a slow link will recover. So no bitrate rule can halve the 1.58 points
of the best tuned baseline, and a median stall ratio of 0.5% is within reach only near 240p.

## Tuning

`vaselka tune` fitted the numeric parameters on the tuning half, together with six small crowds. A few that trade reach
against crowds or load were then set by hand ([player-crowd.md](player-crowd.md)). Deal reach is flat in nearly all of
them: the first search over 22 parameters gained 0.17 points, less than any of the structural changes. The structure and the
values set by hand were chosen with both halves in view, so the held-out half is a clean test of the search only. It is 1.00
points under its ceiling, and the tuning half 1.12.

## The avoidable misses, by cause

The table above includes what the ceiling misses too. This one compares the player with the ideal player frame by
frame, and classes each run of misses by the condition that lasted longest in it. Figures are points of deal reach beyond the ideal
player's, as the mean of four seeds, with `a4676f1` on the tuning half and `c0bf53a` on the held-out half.

| Cause | Tuning half | On the lowest rung | Held-out half | On the lowest rung |
|---|--:|--:|--:|--:|
| Loss of 5% to 99% | 0.45 | 0.46 | 0.33 | 0.33 |
| Link under 400 kbit/s | 0.26 | 0.20 | 0.34 | 0.19 |
| Outage: under 30 kbit/s | 0.20 | 0.11 | 0.30 | 0.13 |
| Total loss | 0.20 | 0.17 | 0.09 | 0.08 |
| Long round trip, startup, other | 0.08 | 0.08 | 0.05 | 0.04 |
| Sum | 1.19 | 1.01 | 1.10 | 0.78 |

Partial loss is the largest class over both halves, and the rung does not affect it. Its worst runs have 40 to 80% loss
with round trips of 0.2 to 2.6 s. The ceiling multiplies the bandwidth by the share delivered, as an ideal erasure code
would. An ideal player that instead repeats each lost packet after exactly one round trip, with no window and no
backoff, misses 0.23 points more on the tuning half and 0.15 on the held-out half. Nothing that a TCP client controls moved the rest:

| Option, tuning half | Partial loss | Sum |
|---|--:|--:|
| None | 0.45 | 1.19 |
| A window of at least 20 kB; 60 kB | 0.43; 0.49 | 1.37; 1.68 |
| Requests one second ahead | 0.44 | 1.22 |
| A connection attempt every 200 ms | 0.46 | 1.19 |
| A silence timeout of 1.5 s | 0.45 | 1.19 |
| Attempts stay open for 3 s although the old connection delivers again | 0.44 | 1.22 |
| Race a new connection after 0.8 s without a complete part | 0.45 | 1.16 |
| Both, with an attempt every 300 ms | 0.45 | 1.32 |
| Cancel everything on abandonment | 0.43 | 1.18 |

Differences under 0.03 are noise, and none of these was committed. Halving the best baseline's misses would need
95.04%, and the player held on the lowest rung reaches 94.97%, with median stall ratios of 0.50% and, with equal weights, 0.94%.
A transport with forward error correction is the remaining option.

## A trade that the tuning half hid

The parameters of `7fa9057` matched the old deal reach on the tuning half, with more bitrate. The held-out half and the
kernel's TCP both showed a loss. Simulated figures are means of eight seeds.

| Player | Tuning half | Held-out half | Packet level, all traces, seed 1 |
|---|--:|--:|--:|
| Before | 94.27%, 2,933 kbit/s | 95.48%, 3,311 | 94.75%, 3,080 |
| `c0bf53a` | 94.26%, 3,028 | 95.42%, 3,424 | 94.62%, 3,188 |
| With `max_lag=0.12` | 94.32%, 2,921 | 95.49%, 3,290 | |
| **With `max_lag=0.15,up_factor=0.8,max_limited_lag=0.6`** (`9e02b47`) | **94.29%, 2,972** | **95.48%, 3,362** | **94.77%, 3,135** |

The last choice was made with both halves in view, so the held-out half is not a clean test of it.
