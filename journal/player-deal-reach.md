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
