# Half the switches, with 17 parameters in place of 42

## Problem

The player switched rungs 5.2 times a minute, against a goal of 3 at 94.8% deal reach and 3,000 kbit/s, and nobody knew
which of its 42 parameters mattered.

Figures are simulated on the tuning half with seeds from 100, where the goal corresponds to about 94.31% and 2,860 kbit/s.
Switches are per minute. Crowd figures are means over the seven links of `scenarios/crowd.yaml`, scaled to 60 to 100
viewers each. Differences under 0.03 points of deal reach or 0.015 of Jain's index are noise. All traces together were
looked at three times before the final values were set, once with nearly final ones; no parameter was compared on the
held-out half.

## Each old parameter by itself

Four seeds alone, and two in crowds, with the player of `6932b3c`.

| Change | Deal reach | kbit/s | Switches | Crowds: Jain | Step-ups | Switches | Utilization |
|---|--:|--:|--:|--:|--:|--:|--:|
| None | 94.29% | 2,972 | 5.49 | 0.810 | 12.3% | 2.73 | 85.0% |
| `fast_half_life=2.35` | 94.28% | 2,979 | 5.28 | 0.811 | 14.0% | 2.71 | 84.8% |
| `slow_half_life=1.58` | 94.29% | 2,990 | 5.67 | 0.806 | 12.4% | 2.85 | 84.6% |
| `up_factor=1` | 94.27% | 2,975 | 5.56 | 0.812 | 13.1% | 2.76 | 84.8% |
| `probe=0` | 94.32% | 2,960 | 5.33 | 0.812 | 11.9% | 2.63 | 83.6% |
| `caution=0` | 94.29% | 2,980 | 5.56 | 0.814 | 17.0% | 2.78 | 84.5% |
| `keep_factor=1.4` | 94.29% | 2,972 | 5.49 | 0.810 | 12.3% | 2.73 | 85.0% |
| `keep_lag=1,keep_factor=1.4` | 94.29% | 2,974 | 5.52 | 0.808 | 12.3% | 2.81 | 84.9% |
| `max_lag=2` | 94.11% | 3,066 | 3.83 | 0.845 | 12.9% | 2.03 | 86.7% |
| `max_limited_lag=0.2` | 94.31% | 2,969 | 5.74 | 0.801 | 16.8% | 3.40 | 84.5% |
| `backlog_weight=0` | 94.25% | 2,983 | 5.17 | 0.824 | 11.0% | 2.31 | 84.6% |
| `abandon_lag=0.3` | 94.30% | 2,956 | 5.81 | 0.799 | 19.9% | 4.06 | 84.5% |
| `abandon_margin=2` | 94.30% | 2,973 | 5.50 | 0.807 | 12.8% | 2.82 | 84.8% |
| `skip_margin=0` | 94.29% | 2,971 | 5.49 | 0.810 | 12.3% | 2.73 | 85.0% |
| `target_latency=2.9` | 94.30% | 2,967 | 5.50 | 0.810 | 12.7% | 2.77 | 84.9% |
| `seek_latency=1000` | 91.65% | 2,969 | 5.50 | 0.810 | 12.3% | 2.73 | 85.0% |
| `low_buffer=0` | 94.29% | 2,970 | 5.50 | 0.810 | 12.3% | 2.73 | 85.0% |
| `lookahead=0` | 94.27% | 2,976 | 5.54 | 0.804 | 12.7% | 2.91 | 84.4% |
| `min_window=0` | 94.28% | 2,977 | 5.51 | 0.813 | 11.6% | 2.91 | 84.8% |
| `window_time=0` | 94.24% | 2,989 | 5.44 | 0.818 | 13.7% | 2.73 | 85.2% |
| `max_window=500000` | 94.23% | 2,961 | 5.56 | 0.809 | 13.4% | 2.89 | 84.2% |
| `committed_bytes=500000` | 94.29% | 2,973 | 5.49 | 0.806 | 12.4% | 2.86 | 84.9% |
| `committed_bytes=0` | 94.26% | 2,981 | 5.43 | 0.801 | 12.9% | 2.91 | 84.5% |
| `timeout=600` | 93.73% | 2,929 | 5.41 | 0.809 | 12.6% | 2.86 | 85.0% |
| `attempt_interval=0.65` | 94.29% | 2,968 | 5.49 | 0.808 | 12.4% | 2.84 | 84.7% |
| `standing_lag=0.2,standing_span=1` | 94.28% | 3,018 | 5.60 | 0.793 | 15.6% | 3.31 | 86.8% |
| `standing_lag=0.042` | 94.30% | 2,941 | 5.42 | 0.811 | 12.8% | 2.51 | 83.0% |
| `standing_span=0.22` | 94.28% | 2,998 | 5.55 | 0.798 | 13.1% | 3.04 | 86.5% |
| `trend_gain=0` | 94.29% | 3,009 | 5.59 | 0.786 | 15.1% | 3.38 | 86.2% |
| `mean_lag=0.2,mean_span=0.8` | 94.30% | 3,062 | 6.04 | 0.794 | 16.2% | 3.59 | 86.7% |
| `start_level=0` | 94.29% | 2,934 | 5.71 | 0.817 | 12.4% | 2.66 | 83.9% |
| `start_rise=1` | 94.30% | 2,980 | 5.49 | 0.808 | 12.6% | 2.90 | 85.1% |
| `onset=0` | 94.29% | 2,967 | 5.46 | 0.811 | 13.2% | 2.72 | 84.6% |
| `rise=0` | 94.28% | 2,967 | 5.47 | 0.807 | 12.5% | 2.79 | 84.2% |
| `rise_growth=0,rise=0.03` | 94.31% | 2,824 | 5.08 | 0.805 | 12.6% | 2.21 | 80.4% |
| `max_rise=0.2` | 94.28% | 3,009 | 5.65 | 0.808 | 16.0% | 3.03 | 87.1% |
| `failure_backoff=0` | 94.29% | 2,994 | 5.60 | 0.805 | 13.3% | 2.97 | 85.5% |
| `fall=0,pull=0` | 94.28% | 3,096 | 5.98 | 0.702 | 19.8% | 5.60 | 90.2% |
| `fall_exponent=0` | 94.29% | 2,766 | 4.85 | 0.673 | 11.5% | 2.62 | 80.8% |
| `persistence=0` | 94.29% | 2,999 | 5.62 | 0.803 | 13.6% | 2.96 | 86.2% |
| `slack_weight=1` | 94.28% | 2,897 | 5.22 | 0.811 | 13.1% | 2.53 | 83.7% |
| `pull=0` | 94.29% | 3,008 | 5.68 | 0.808 | 13.8% | 2.82 | 85.7% |
| `headroom=0` | 94.28% | 2,962 | 5.47 | 0.810 | 13.1% | 2.72 | 84.7% |
| `hysteresis=0` | 94.29% | 2,954 | 5.46 | 0.809 | 13.8% | 2.79 | 85.1% |

About half change nothing. Most of the others move along one trade between bitrate and calm in crowds, which one gain
covers as well.

## What changed

Each row is one change from the row before it, or from a nearby prototype, with two or three seeds.

| Change | Deal reach | kbit/s | Switches |
|---|--:|--:|--:|
| The window may hold one request, and not always two | 94.29% to 94.33% | 3,085 to 3,076 | 5.70 to 5.81 |
| A step up must earn a credit for the bitrate that it gains | 94.29% to 94.32% | 3,085 to 2,734 | 5.70 to 3.16 |
| A due step goes to the highest safe rung | none | +33 | -0.11 |
| The credit grows with the rung's headroom | +0.01 | -28 | -0.17 |
| Throughput is a geometric mean over segments | -0.01 | +158 | +0.04 |
| The mean is over parts | none | +33 | -0.02 |
| Parts that end together are measured together | +0.05 | -13 | -0.03 |
| The limit rises at a constant rate | within noise | | |

The estimator was the surprise. A ratio of total bytes to total time is dominated by one outage for ten seconds, in which
the player climbs rung by rung. My first guess was that the rule for stepping down caused the switches.

These gained nothing: a cost that grows with recent steps down, a separate lag bound for stepping up, a deeper step down,
cancelling the parts of an abandoned segment after 1.5 to 2.5 s, and ignoring the lag of a playlist that follows our own
bytes (4% more bitrate alone, but Jain's index fell from 0.76 to 0.67). None was committed.

## Each new parameter by itself

Four seeds alone, and one in crowds. `skip_margin` then became a constant. `min_window` matters more with a shorter
`window_time` (0.11 points at 0.1 s).

| Change | Deal reach | kbit/s | Switches | Crowds: Jain | Step-ups | Switches | Utilization |
|---|--:|--:|--:|--:|--:|--:|--:|
| None | 94.34% | 2,862 | 2.85 | 0.762 | 14.7% | 1.99 | 86.9% |
| `half_life=0.1` | 94.28% | 2,894 | 3.28 | 0.754 | 15.1% | 2.22 | 88.0% |
| `half_life=10` | 94.22% | 2,825 | 2.77 | 0.779 | 11.4% | 1.94 | 82.3% |
| `up_factor=1` | 94.28% | 3,011 | 3.61 | 0.785 | 16.9% | 2.44 | 88.7% |
| `switch_cost=0` | 94.24% | 3,039 | 3.90 | 0.826 | 16.9% | 1.97 | 88.6% |
| `max_lag=2` | 94.23% | 2,925 | 2.60 | 0.769 | 12.6% | 1.83 | 86.9% |
| `abandon_lag=0.3` | 94.40% | 2,744 | 3.98 | 0.692 | 20.2% | 5.58 | 86.0% |
| `abandon_lag=2` | 94.29% | 2,877 | 2.81 | 0.753 | 13.5% | 1.93 | 86.4% |
| `skip_margin=0` | 94.34% | 2,861 | 2.85 | 0.763 | 14.7% | 2.00 | 86.6% |
| `probe_interval=1000` | 94.38% | 2,818 | 2.58 | 0.698 | 9.7% | 1.53 | 83.6% |
| `onset_lag=0` | 94.38% | 2,768 | 2.59 | 0.735 | 10.5% | 1.58 | 81.5% |
| `increase_rate=1` | 94.35% | 2,997 | 2.85 | 0.670 | 17.6% | 2.67 | 90.9% |
| `decrease_gain=0` | 94.35% | 2,997 | 2.86 | 0.677 | 20.9% | 2.82 | 91.1% |
| `decrease_exponent=0` | 94.38% | 2,561 | 2.67 | 0.691 | 10.8% | 2.03 | 77.9% |
| `hysteresis=0` | 94.35% | 2,833 | 3.00 | 0.772 | 13.5% | 2.46 | 87.7% |
| `unsteady_latency=2.45` | 94.34% | 2,862 | 2.85 | 0.763 | 15.4% | 1.98 | 86.9% |
| `target_latency=2.8` | 94.35% | 2,859 | 2.85 | 0.754 | 12.1% | 1.84 | 87.3% |
| `target_latency=2.9,unsteady_latency=2.95` | 94.34% | 2,858 | 2.85 | 0.744 | 15.6% | 2.08 | 86.4% |
| `min_window=0` | 94.32% | 2,864 | 2.85 | 0.759 | 14.0% | 2.09 | 86.6% |
| `window_time=0` | 94.19% | 2,817 | 3.26 | 0.730 | 15.6% | 2.56 | 90.1% |
| `max_window=500000` | 94.30% | 2,857 | 2.88 | 0.771 | 13.3% | 1.99 | 86.5% |
| `timeout=600` | 93.80% | 2,823 | 2.85 | 0.757 | 13.8% | 1.91 | 86.8% |

## Crowds

On one channel, viewers stayed on 240p beside idle capacity. All parts leave in one burst, and each viewer measured about
twice its own bitrate whatever its rung. A probe of the next rung, which backs off unless the throughput grows with it,
raises the worst link's Jain index from 0.51 to 0.68.

The credit costs fairness, because a viewer that fell to a low rung returns slowly. A credit that ignores the size of the
step gave a mean index of 0.80 in place of 0.76, and cost 0.05 points of deal reach alone. Deal reach decided.

| 1,000 viewers per link, seed 1: mean and worst link | Jain | Step-ups | Switches | Utilization |
|---|--:|--:|--:|--:|
| 42 parameters | 0.80, 0.60 | 9%, 11% | 2.6, 4.7 | 85%, 69% |
| 17 parameters | 0.77, 0.70 | 11%, 19% | 1.9, 3.3 | 88%, 76% |

### A ceiling per client prefix

`f59b77d` simulates the edge-side design. Edges raise a common level for a prefix until its sockets' least queueing
delay reaches a target, or 15% of the samples follow a retransmission, and round it per viewer. The client's limit is off.

| Design | Jain, mean and worst | Step-ups | Switches | Utilization, mean and worst | kbit/s alone |
|---|--:|--:|--:|--:|--:|
| No limit | 0.68, 0.58 | 21% | 2.8 | 91%, 76% | 2,997 |
| **Client only** | 0.76, 0.68 | 15% | 2.0 | 87%, 71% | 2,862 |
| Prefix, 50 ms, one edge sees the crowd | 0.82, 0.72 | 15% | 2.1 | 87%, 67% | 2,555 |
| Prefix, 50 ms, one edge per channel | 0.82, 0.73 | 13% | 2.2 | 85%, 67% | 2,555 |
| Prefix, 25 ms, one edge sees the crowd | 0.85, 0.80 | 13% | 2.4 | 84%, 65% | 1,850 |
| Prefix, 25 ms, clients take the ceiling as their rung (earlier prototype) | 0.93, 0.91 | 14% | 2.1 | 75%, 29% | |

The prefix is fairer by 0.06 to 0.09 when it equals the bottleneck, and no variant meets all goals. It throttles a viewer
who is alone in a prefix, so it would need a least crowd size. Behind a carrier's address it must do nothing, which leaves
a crowded cell, the usual case for phones, on the first row. It could thus only be added to the client's limit, at the
price of `TCP_INFO` calls and state per prefix on the edge. The client-only design stays.
