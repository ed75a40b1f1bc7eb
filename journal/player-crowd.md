# Thousands of players behind one link

## Problem

Players that share a link each measure its spare capacity, all claim it, and then all stall. The goals, from 10 s after
a change: at most 2% stalled at once, 10% stepping up in a second and 2 switches a minute; utilization of 75%, a Jain
index of 0.85 and deal reach of 98%. The tables give ranges over the links of `scenarios/crowd.yaml`, simulated with 100
or 200 viewers each. Full-size figures are in [player.md](../docs/reference/player.md).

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

## First choice

The last row gives up steadiness for 0.07 points of deal reach alone (0.13 over all traces), because deal reach matters
most. The row above it is `max_lag=1.3,abandon_margin=-0.25`, approximately. The limit itself costs a viewer alone 5% of
bitrate and no reach.

The goals for switches, and on most links those for step-ups and fairness, are missed. A player cannot tell a shared
queue from a dip of its own link, and the quick drop that saves frames in the second case is followed by a return in the
first. A shallow queue is worst, since it gives no warning before loss. Beside hls.js players, ours keep their deal
reach by yielding bitrate to them, and cannot make the link steady.

## Second design: abandon later, and follow lasting congestion

Counting each switch by its cause showed two things that the search could not fix:

- Behind a shallow queue, about three of every four steps down were abandonments. One retransmission stops a part for
  300 ms, the rate of that part then reads as almost zero, and the segment was refetched on the lowest rung.
- Below 1.2 Mbit/s per viewer, half to nine tenths of the players were under their limit, which fell too slowly to matter. The
  lag rule then decided, and it spreads a crowd over all rungs.

Each row is one change from the first, with 80 viewers per link and one seed. Ranges cover the seven links and the
1 and 0.6 Mbit/s link of `crowd-packet.yaml`.

| Change | Switches a minute | Jain index | Alone, tuning half |
|---|--:|--:|--:|
| None | 2.3 to 7.2 | 0.67 to 0.86 | 94.25%, 2,960 kbit/s |
| No abandonment under 0.6 s of lag | 1.3 to 5.2 | 0.72 to 0.89 | 94.26%, 2,958 |
| None under 1.2 s, and the wide lag bound, while the limit has lately been binding | 1.6 to 4.7 | 0.71 to 0.89 | 94.26%, 2,951 |
| That, and congestion pulls the level towards the rung in use | 1.1 to 3.8 | 0.74 to 0.89 | 94.28%, 2,805 |
| That without the pull, and a fall that starts lower and grows with recent congestion | 1.1 to 5.6 | 0.70 to 0.89 | 94.26%, 2,977 |

Two searches of 18 and 14 generations followed, scored on the tuning half, idle and with jitter, and on crowds of 50 or 60.
The first moved the general abandonment lag to 1.1 s, which made the special case for a binding limit unnecessary. I had
expected late abandonment to cost frames alone. It does not: 94.28% against 94.26% over eight seeds.

The searches ended near 2 switches a minute, but lost 0.02 to 0.04 points of deal reach and raised the median stall ratio
by a tenth of a point, and the second left one-channel links at 75% utilization or less. `7fa9057` takes about half of
their step, with `abandon_lag=1.1`, `persistence=2` and `pull=0.15`. At 300 viewers per link:

| Parameters | Switches a minute | Peak step-ups | Jain index | Alone, eight or ten seeds |
|---|--:|--:|--:|--:|
| Before | 2.2 to 6.9 | 10% to 19% | 0.68 to 0.89 | 94.26%, 2,989 kbit/s |
| The second search | 0.8 to 3.2 | 5% to 11% | 0.70 to 0.92 | 94.24%, 2,979 |
| **Chosen**, another seed | 1.7 to 4.9 | 7% to 32% | 0.71 to 0.90 | 94.26%, 3,028 |

Fairness hardly moved. On one channel every part arrives in one burst, so a viewer's measured throughput depends on its
position in the burst, and about half of the viewers stay under their limit. After a wave of joins, the levels of old and
new viewers probably converge more slowly than the 10 s that the goal allows; that was not isolated.

At full size, these parameters (`c0bf53a`) gave 1.4 to 3.9 switches a minute, step-ups of 6 to 11%, utilization of at
least 76% and a Jain index of 0.69 to 0.91. But the held-out half showed that they had traded deal reach for bitrate, so
`9e02b47` tightens three of them again ([player-deal-reach.md](player-deal-reach.md)), at the cost of utilization and fairness on
one channel:

| Player, 5,000 viewers per link | Switches a minute | Peak step-ups | Lowest utilization | Jain index |
|---|--:|--:|--:|--:|
| First choice | 2.5 to 5.7 | 9% to 19% | 76% | 0.71 to 0.88 |
| `c0bf53a` | 1.4 to 3.9 | 6% to 11% | 76% | 0.69 to 0.91 |
| **`9e02b47`** | 1.1 to 4.6 | 4% to 11% | 69% | 0.61 to 0.91 |

With 300 viewers, `max_lag=0.15` alone caused most of that loss: a burst of one channel's parts looks like a slow link to
the lag rule.
