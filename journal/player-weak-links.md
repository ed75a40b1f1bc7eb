# Links that the reference mix hid

## Problem

`1623f02` halved the player's switches, and looked free on the reference mix. On other traces it had lost deal reach on
slow links with long round trips, up to half of the bitrate on variable ones, and the quick return after a dip. Crowds on
a shrinking link stalled together again.

`vaselka trace generate --stress` and `scenarios/crowd-unsteady.yaml` now hold such links, and `vaselka tune` guards the
former. Figures are simulated. Unless they are marked as held-out, they are for the tuning half and 40 stress traces of
10 minutes per set, with 1 to 16 seeds. Differences under 0.03 points of deal reach on the mix are noise. `98126fe` holds most
losing variants, behind environment variables.

## Long round trips

My first stress set did not reproduce the loss: `bfba07e` beat `310412d` on it by 4 points. A grid of 180 kinds of link found it at a
steady 900 kbit/s with 800 ms of round trip: 89.1% with `310412d`, 75.9% with `bfba07e` and 97.2% with `e86e768`. The bound on a rung's
predicted lag was 0.42 s plus two round trips, which is the whole deadline there. It is now also at most 40% of the time
that the deadline leaves.

The grid showed a larger loss, which both releases had. A long round trip lowers the measured throughput, that shrinks the
window of outstanding bytes, and the lowest rung then starves on a link that could carry it.

| Change, by itself unless it says otherwise | `slow-distant` | Mix |
|---|--:|--:|
| None | 89.80% | 94.36% |
| The window follows a round trip that is measured from parts | 92.59% | 94.22% |
| It holds at least one current round trip of the lowest rung | 92.39% | 94.23% |
| **The skip rule allows for a whole round trip, and not half** | 91.74% | 94.35% |
| **That, and two round trips of the lowest rung while the last body arrived at over 1.3 times its rate** | 94.42% | 94.36% |

Without the condition, a larger window loses on links that really are slow, because requested bytes cannot be recalled.

## Bitrate on weak links

A step up earned credit in proportion to the bit/s that it gained, so 300 to 700 kbit/s earned a fifth as fast as 2,800 to 5,000.

| Credit in proportion to | `variable`, kbit/s | Mix | Switches a minute |
|---|--:|--:|--:|
| The difference of bitrates | 782 | 94.36%, 2,859 | 2.9 |
| That of their logarithms | 968 | 94.30%, 2,952 | 3.4 |
| **That of their square roots**, with the other parameters searched again | 940 | 94.29%, 2,976 | 3.1 |

**This bitrate costs deal reach, and I found no way around that.** A part of a higher rung that is already on its way when
the link fades delays the refetch. None of these moved the mix by more than noise at an equal bitrate on `variable`: a lower
factor after recent late parts or stalls, a factor that falls with the throughput, abandoning earlier, cancelling expired or large
parts, a shorter lookahead, attempts every 500 ms, and switching to a new connection before its first playlist. The player held on the lowest rung
reaches 94.52%. `up_factor=0.65,max_lag=0.42,half_life=1.5,switch_cost=6` gives 94.34% at 2,843 kbit/s, where the defaults give
94.27% at 3,010 and `bfba07e` gave 94.33% at 2,862 (16 seeds).

## Dips and crowds

The congestion limit fell 2^1.25 times more slowly with each rung down. Near the lowest rung it could not outweigh its own
increase, so a crowd there overloaded its link again and again. Any stronger limit, however, punishes a lone viewer for a dip.

| Change, each on top of the last | Crowd stalled at once | `fast-with-dips`, kbit/s | Mix, kbit/s |
|---|--:|--:|--:|
| More credit on low rungs | 17% | 4,266 | 2,937 |
| A standing queue, the least lag of a segment, also counts, and keeps more weight on low rungs | 2% | 4,028 | 2,764 |
| The level builds a reserve above the top rung | 3% | 4,355 | 2,894 |
| Parameters searched again | 3% | 4,371 | 2,941 |
| Slow start repeats once when the throughput quadruples after a time on the top rung | 3% | 4,484 | 3,007 |

The last row came from a direct test and not from a mean: after 6 or 20 s at 400 kbit/s the top rung was displayed again after 33 or 47 s,
and after 20 or 35 s with `bfba07e`. It now takes 8 or 9 s, of which 2.5 s is the buffer. A rise that accelerates with the time
since congestion gained less, and raised a crowd's peak step-ups from 11% to 19%.

**Jain's index of 0.9 is still missed.** Printing each player's level showed why. Behind a deep queue with many channels the levels
agree to within 0.1 rungs, and they bind. Behind a shallow queue, or on one channel, playlists lag too little, and the level stays
about a rung above the fair share. Each viewer there measures 1.3 to 2 times its own bitrate, whichever rung it is on, so the throughput rule
keeps the spread. A gain that is two to four times as high at the top rung added 0.02 to the mean index, and cost lone viewers 4 to 11% of their bitrate.
Counting the lag of parts, pulling the level towards the rung in use, and probing every 6 s did no better.

At 5,000 viewers per link, the mean index rose from 0.77 to 0.81 and the worst step-ups fell from 24% to 11%, but the mean switches rose from 1.8 to 2.3
a minute. With 200 viewers, `hysteresis=0.6` saves 0.3 switches and costs 0.02 of the index. At 0.8, 11% of a crowd near the lowest rung stalls at once again.

## The clock after a join

The first playlist's newest part is up to 200 ms old, and on a saturated link every later playlist queues, so a browser
played 200 ms later than it knew. For 10 s after a join the clock now subtracts the queueing that the edge's send times reveal.
The simulated mean did not move (93.74% and 93.73% on sessions of 90 s).

The first version (`85cfd16`) believed any amount. The load generator had long added the edge's send time to its modelled one while a bitrate
ceiling was set, so that clock seemed to step back by 15 s, and players requested parts 15 s in the future. The correction is now at most one part.

## Held-out result

Ten new seeds on the held-out half, and three on new stress traces of 20 minutes. Each cell is deal reach and kbit/s. A few
comparisons of connections, and one late look at the stress sets, had used these traces; the rung choice was not tuned on them.

| Set | `310412d` | `bfba07e` | `df8ef8c` |
|---|--:|--:|--:|
| Reference mix | 95.49%, 3,367 | 95.50%, 3,246 | 95.45%, 3,398 |
| `ghent-4g` | 98.69%, 4,422 | 98.69%, 4,402 | 98.66%, 4,562 |
| `lumos-5g` | 98.29%, 4,380 | 98.30%, 4,349 | 98.28%, 4,559 |
| `mahimahi-3g-4g` | 91.91%, 1,446 | 92.04%, 1,304 | 91.81%, 1,458 |
| `norway-3g` | 84.49%, 625 | 84.73%, 551 | 84.55%, 614 |
| `nyu-mets-4g` | 96.39%, 2,989 | 96.32%, 2,728 | 96.27%, 2,910 |
| `ucc-5g` | 95.49%, 3,775 | 95.47%, 3,642 | 95.48%, 3,760 |
| `slow-distant` | 78.59%, 310 | 89.99%, 296 | 94.56%, 326 |
| `variable` | 99.66%, 1,030 | 99.67%, 747 | 99.64%, 965 |
| `fast-with-dips` | 99.40%, 4,353 | 99.65%, 4,187 | 99.63%, 4,467 |
| Switches a minute on the mix | 5.0 | 2.7 | 3.0 |
| `crowd-unsteady.yaml`, two seeds: most stalled at once; mean Jain index | 2%; 0.86 | 6%; 0.77 | 1%; 0.82 |

Narrower kinds of link still fall short of `310412d`, in grids with only two to four traces each. Links of 680 to 900 kbit/s with round trips of
250 ms or more get up to a third less bitrate, mostly with equal or better reach. Variable links with a constant loss of 2% get 10 to 40% less.
