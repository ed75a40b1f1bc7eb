# A deadline that counts from an unknown capture time

## Problem

The player assumed 300 ms from capture to ingest. With a true 900 ms, as from OBS with its defaults, its deal reach was
0.6%. It also slowed to 0.86x, only because 0.85x counted as a stall.

## Design

The playlist now carries the delay, and says whether it is measured. If it is not, the player allows for 600 ms more when
it seeks and sets its latency, and for none when it decides what to fetch. It so loses 0.4 points when the setting is
right, and nothing more when it is 600 ms too low. Figures are simulated on the tuning half, with two seeds.

| Latency by the dates, delay not measured | 300 ms: deal reach | Median stall ratio | 1,200 ms | 1,500 ms |
|---|--:|--:|--:|--:|
| 1.85 s, and 2.35 s for 20 s after a lag of 1 s | 93.95% | 1.53% | 73% | 2% |
| The same for 60 s | 93.95% | 1.42% | 54% | 2% |
| **2.2 s** (all traces) | 94.45% | 1.19% | 0.6% | 0.3% |

Staying nearer to live only moves the cliff by 300 ms, and costs every such channel more stalls and changes of speed. An
encoder that slow needs its delay set.

## Buffer against margin

Stall time is close to skipped time, so only a longer latency lowers it. At 0.97x a low buffer cannot be refilled in time,
and the player has to hold the latency beforehand.

| Time at 2.95 s after a part is 0.4 s late, from 2.45 s | Median stall ratio: mix, equal weights | Time not at 1x |
|---|--:|--:|
| None | 1.02%, 1.48% | 6% |
| 20 s | 0.82%, 1.35% | 25% |
| 60 s | 0.77%, 1.27% | 13% |
| 600 s | 0.77%, 1.20% | 10% |
| Always 2.9 s or more | 0.69%, 1.18% | 6% |

I chose 180 s, and 2.8 s in place of 2.95 s. The player cannot see the least time from origin to edge, or an error of the
encoder's clock, and at 2.95 s a sum of 80 ms would make every frame late. The goal of 1% with equal weights is missed either
way: on all traces the player has 1.26%, and 1.07% even when it is held on the lowest rung. A lowest rung of 150 kbit/s gives 1.00%.
