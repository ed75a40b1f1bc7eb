# What tells a shortage from stalls

## Problem

The wait for a core counted [only while channels were suspended](overload-order.md). That had two effects:

- An origin that shared its cores saw a shortage late. It takes one sample per wakeup, so at waits of 150 ms its median of seven was over a second old. One trace had the first suspension 2.8 s after the
  restriction, of 10 channels in 25, and the second 0.9 s later. The backlog of that time stopped the most watched channels for 6 s.
- The condition to resume was stricter than the one under which everything had run. Any lasting delay between 20 and 40 ms also [kept channels suspended](bugs/hang-601-stalls-keep-channels-suspended.md).

## Design

| Rule | Why |
|---|---|
| The shorter of two consecutive timer delays always counts, once for each 20 ms of it. | A wait for a core recurs at each wakeup, and a stall follows a timely one. |
| Suspensions follow samples, not ticks. | A starved origin had a tick only every 0.3 to 1.3 s. |
| Under 160 ms, the first step waits for up to 2 s while the delay is a tenth below its peak. | The queues shrink by themselves. |
| The first step waits for six expected stalls instead of three. | Series of three or four are common. |
| Stalls between which the origin catches up do not slow resumption. After 4 s under 40 ms, nothing stops it. | A state that suspends no channel must keep none suspended. |
| A busy origin resumes 5% of its running channels in a step, in fractions. An idle one doubles its step from 1 to 10% of all. | One whole channel per step was a third of what an origin with three could carry. |
| An origin that resumes quickly offers no suspended channel. | Its shortage is probably over. |

## Results

`2752ce7f` alternated with the first version of these rules, which lacks the fourth and the last, three times each on 32 idle cores. 12 origins wrote 300 small channels and shared one core.
The first two rows had 18 edges and 700 viewers, and the others are the loads of [the earlier entry](overload-order.md#method).

| Share of the seconds in which the top four channels play | Before | After |
|---|--:|--:|
| The first 20 s with 33% of the CPU time | 52, 69, 72% | 95, 100, 96% |
| The same with 42% | 79, 86, 86% | 92, 99, 99% |
| From the 12th to the 32nd second with 33% | 94, 100, 100% | 98, 99, 99% |
| 12 channels from 10 to 20 s after a return to 120% | 100% | 100% |

The last row did not reproduce the slow return on either side. In the simulation, all channels play 6.8 to 8.8 s after a return to 120%, and did after 6.4 to 9.2 s.

On a shared machine, with one run each and 33%, the first two rules took the first 20 s from 74 to 81%, and fractional steps to 96%.

| In the simulation, 40 seeds | Before | After |
|---|--:|--:|
| A shortage that moves every 3 s: takeovers per channel, mean and most | 0.99; 1.44 | 0.86; 1.10. Without the last rule 1.03; 1.54 |
| Hosts that stall: seeds with over 9 takeovers in 30 s | 3 | 0 |
| Mean time to replace a paused writer on such a host, 30 seeds | 1.4 s | 1.3 s |

## Costs

A brief shortage suspends more channels, because it cannot be told from a lasting one until it ends. 2.5 s at a third suspended 238 of 300 instead of 96, each for a few seconds. They
[lose no frame](bugs/loss-610-brief-suspension-loses-frames.md) now, but their viewers wait.

## What a suspended channel costs

Three origins wrote 240 channels for 400 viewers, and a patched build suspended all but two on each. On a shared machine, their CPU time fell from 0.67 and 0.88 cores to 0.32 and 0.36, and that of the edges by half.
So a suspension saves about half of a small channel's cost, not all. We did not measure what origins without channels use.

| Share of the origins' remaining time, one profile each | Before | With skipped ticks |
|---|--:|--:|
| Ticks | 25% | 13% |
| Go's scheduler | 24% | 27% |
| Messages from peers and children | 18% | |
| Queued writes to sockets | 5% | |
| Waiting encoders' requests | 3% | |

Suspended writers now skip ticks as covered ones do. The total, 0.27 cores of 0.79, is within the spread of these runs. The first version gained nothing, because it skipped no tick while an encoder waited,
and one always does. The rest is spread over wakeups and small messages, of which each channel still has a round of probes and an encoder's heartbeats each second.

This does not reproduce [the run on 250 machines](where-the-time-goes.md#80-channels-on-each-machine). There the machines were full, so an origin probably used whatever time it got, and the two periods differ by all viewers.
By reading, the ranking uses the viewers that barriers report, as a maximum with a half-life of a minute.

`cpu-limit` loses its additional frames where the origins have a fifth of their need, and nothing plays. In one pair of runs beside `c96e14b9`, that phase lost 8,923 frames against 5,551, and the one at half 204 against 156.
The deal reach was 75% against 64%. Origins now suspend sooner, and a channel whose backlog has overflowed replays only 1.5 s. We have not tested whether that explains it.

## What failed

- The first version compared a timer's delay with the previous sample's whole delay. A task that had waited through the same stall then made it look recurrent, and a paused writer on a stalling host
  was replaced after 1.9 s instead of 1.2 (15 seeds).
- Steps of 2.5% of the running channels needed up to 11 s for a return to 120%.
- Letting a timely sample end a saturation before it had been acted on left four stops of 600 ms without a suspension. That led to the second rule.

## What remains

- In the simulation, whose origins have one queue, the top channels still play only 70% of the first 4 s at a third. The delay grows by 2 s a second, so they are late before any rule that spares
  a burst of 250 ms can act. Only queues that are ordered by audience would end that, and Go's scheduler has no priorities.
- One origin with a fifth of its need runs for 20 ms of each 400, and its queue is seconds long within a second. If it has not handed its channels over by then, they stop for 6 to 12 s.
  On a shared machine, that happened in 4 of 7 runs of `starved-origin` or its second fault, and in 1 of 4 at `2752ce7f`; nearly all had a late load generator. The new signal may have made it
  likelier: it reports such stops at their full length, and `relocateChannels` waits for that delay before it offers a channel. With that wait capped at 250 ms, it happened in 2 of 6 runs, which shows no gain, so the cap was dropped.
  [Its own entry](bugs/starved-origin-keeps-channels.md) has the cause.
- Stalls [beyond their prediction](steal.md#what-remains) still move channels. Seed 6000010 of `TestStallsOfAllHostsMoveFewChannels` had six such takeovers, and six replacements of a store.
