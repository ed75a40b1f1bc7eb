# Thousands of players behind one link

## Problem

Players that share a link each measure its spare capacity, all claim it, and then all stall. The goals, from 10 s after
a change: at most 2% stalled at once, 10% stepping up in a second and 2 switches a minute; utilization of 75%, a Jain
index of 0.85 and deal reach of 98%. The tables give ranges over the links of `scenarios/crowd.yaml`, simulated with 100
or 200 viewers each. Full-size figures are in [player.md](../docs/player.md).

The hls.js baseline shows the oscillation: up to 70% stalled at once, 48% stepping up in one second, and deal reach
from 0.4% to 22%.

## Options

| Design | Peak step-ups | Switches a minute | Utilization | Jain index | Alone, tuning half |
|---|--:|--:|--:|--:|--:|
| Deadline rule only (`73ee727`) | 5% to 95% | 0.9 to 27 | 59% to 98% | 0.56 to 0.73 | 94.26%, 2,994 kbit/s |
| Random steps with backoff after a failed one | 8% to 22% | 1.5 to 6.5 | 63% to 99% | 0.57 to 0.62 | 94.14%, 2,548 |
| Continuous limit, driven by the lag of parts | 13% to 86% | 2.6 to 15 | 75% to 99% | 0.58 to 0.82 | 94.11%, 3,012 |
| Continuous limit, driven by the lag of playlists, searched | 10% to 41% | 2.4 to 5.8 | 79% to 99% | 0.84 to 0.91 | about 94.1%, 2,940 |
| The same with random returns and slower repeated probes, searched | 10% to 12% | 1.8 to 4.0 | 79% to 98% | 0.76 to 0.90 | 94.24%, 2,885 |
| **The same with a tight lag bound while the limit is not binding** (`78b434b`) | 9% to 28% | 2.7 to 7.5 | 75% to 98% | 0.71 to 0.88 | 94.31%, 2,935 |

Every one of these kept stalls at or under 2% and deal reach over 99.9%: refetching on the lowest rung already prevents the
collapse. The work was all in steadiness and fairness. The second and third designs were not committed.

- Random steps calm a crowd but leave it spread over all rungs, and cost a viewer alone 15% of bitrate.
- A continuous limit with a fixed random rounding per player puts the crowd on two adjacent rungs, where the Jain index
  is at least 0.85. That needs a signal that all players see alike.
- The lag of parts is not such a signal. I first blamed the edge's fixed order of waking viewers, but shuffling it moved
  the index only from 0.60 to 0.65. The likelier cause is BBR, which paces a viewer on a low rung slowly, so that its
  parts look late and it stays low. The lag of playlists is the same on every rung.
- With CUBIC, one channel's bursts look like congestion, and utilization fell to between 39% and 60%.
- A floor under the limit's rate of fall halved the switches at 0.6 to 1 Mbit/s per viewer, did not improve fairness
  there, and made it worse elsewhere. It was not kept.

## Choice

The last row gives up steadiness for 0.07 points of deal reach alone (0.13 over all traces), because deal reach matters
most. The row above it is `max_lag=1.3,abandon_margin=-0.25`, approximately. The limit itself costs a viewer alone 5% of
bitrate and no reach.

The goals for switches, and on most links those for step-ups and fairness, are missed. A player cannot tell a shared
queue from a dip of its own link, and the quick drop that saves frames in the second case is followed by a return in the
first. A shallow queue is worst, since it gives no warning before loss. Beside hls.js players, ours keep their deal
reach by yielding bitrate to them, and cannot make the link steady.
