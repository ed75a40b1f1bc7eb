# A zone's viewers reconnect to busy edges

## Problem

Three edges of one worker served 11,000 TLS viewers, and one zone was killed or paused. The worst second lost 17 to 30 points of deal
reach, and 10 s later up to 12 were still missing. Each surviving edge reset about 1,000 handshakes a second for that whole time.

Figures are from a quiet machine with Zen 3 cores, on which these edges are nearly full even on the lowest rung, unless they say *slowed*. A slowed
run had a quarter of the viewers, and made each task of an edge take three or four times as long, so that six busy cores could hold it.

## The loops

| Loop | How it showed | Change |
|---|---|---|
| A handshake takes 0.4 to 0.6 ms, or fifteen parts. A saturated worker gave them a ninth of its time, so most were reset after 600 ms, and retried. | 70,000 to 79,000 connections for 14,500 sessions | Threads of their own, below |
| Their time counted as the cost of serving, and waiting handshakes lowered the target by 30%. | The estimate fell by a quarter, and everyone went to 240p | Set-up time is measured apart. The rule for waiting handshakes and the remembered capacity, which patched this, are gone. |
| A worker that was behind throttled accepts, which are the viewers with the emptiest buffers. | Slowed: the last one played after 3.5 s | A credit of 600 ms with the highest weight |
| The viewers of a paused *writer* raced their backup after 900 ms, although it waited for the same takeover. | Slowed: 380 useless connections beside 500 needed ones | An edge that confirms other channels answers `not-ready`, and players then wait 1.6 s. |
| A player left its backup unused for as long again as the handshake had taken, so a queue counted twice. | By reading | At most three round trips |
| In the order of arrival, every client of a long queue waits until it has started a second handshake. | By reading | The newest goes first once the oldest has waited 450 ms. |
| A refused player asked its edge every second, and other servers besides. | 1.3 requests a second | The pause grows to 3 s. |

**The load generator had the same fault.** Its handshakes waited in the same class of work, without a timeout, and its timers stayed punctual.
A valid run of a flash crowd then had 28% playing and ran out of file descriptors, beside edges that were 80% idle. A client's handshake now runs
at once, so an overloaded generator invalidates its run. All figures here use that generator.

## Where handshakes run

| Option | Verdict |
|---|---|
| On the worker, with a higher weight | Not built. 1,800 handshakes are 0.9 s of a core that has a fifth to spare, while five others idle. |
| Ordinary goroutines, limited in number | Not built. On an edge with one core a flood would take half of it, and no limit knows which cores are idle. |
| **Locked threads whose nice value is 5 higher** (chosen) | The kernel gives them every idle core, and a quarter of a busy one. |

A coroutine of a locked thread can be resumed only there, so a handshake keeps its thread. About 0.15 ms per connection stays on the worker.

| Worst second's deal reach, from 94.8% | Zone killed | Zone paused |
|---|---|---|
| Before (452c7e5b) | 69.4, 74.3, 77.5 | 65.1, 66.9, 67.1 |
| The threads and the separate measurement (95f52127), in the first 5 s | 94.4, 94.4, 94.6 | 85.6, 83.0, 74.4 |

An idle cluster loses 1.9 points to a paused zone, and its players drop a third of their bitrate by themselves. After the kill, that version then
lost a point a second by refusing new viewers at 85% of the lowest rung's capacity. The limit is now 90%. The credit and the players' changes were not timed apart.

With all changes, edges slowed twofold and 3,000 viewers at 2,000 to 2,700 kbit/s lost 2.2, 2.5 and 6.3 points to a paused zone in three valid runs, and kept 50, 36 and 36% of their bitrate.
In the last of them one edge got three quarters of the lost viewers. Ceilings undershot, because a worker that is behind writes less efficiently, so the estimate now moves slowly through that too.
One valid run after that change lost 1.3 points and kept 52%. A killed zone cost 0.3 points and left 46%, in a run whose load generator was late.

## Who gives up bitrate

A crowd's mean bitrate is low because it starts on the lowest rung, so the report now has each audience. Max-min fairness would still give a crowd
the playing viewers' bitrate within a second. Each viewer now *holds* the bitrate that it has played, and keeps it down to 1/64 of the fair bitrate. That is one
scalar for the processor and the link, as before. It holds at most 80% of the fair bitrate, or the estimate's noise would keep putting new viewers on 240p.
The cost is fairness: after a fast ramp into an overload, late viewers stay on the lowest rung for up to a minute.

Two thirds of a viewer's cost do not depend on its bitrate, so at a target of 80%, half as many viewers again leave a third of the bitrate or less (calculated). The
target rises to 90% only to keep half of the recent mean. Raising it for all held bitrate was rejected: a ramp would use up the reserve before the failure.

On 16 cores, with synthetic traces, `TestZoneLossAtPeak` then lost no deal reach and kept 53% of 2,640 kbit/s, and `TestZonePauseAtPeak` lost 1.1 points and kept 40.5%, with about 6,000 viewers, one run each.

**The slow estimate failed a crowd.** When 6,000 joined two lightly loaded workers, the playing viewers fell from 3,000 to 366 kbit/s. The likely cause is that an estimate from small bursts
is low, and was now kept through the crowd's handshakes. A worker that has not lately been 65% busy therefore takes no held rung, and learns a lower cost at once.
In six alternating pairs on a quiet machine, their worst second then kept 62, 72, 82, 83, 85 and 86% of the bitrate, where it had kept 28 to 52%. **The goal of 80% is missed in two of six**, and one run
of each version had late answers, so `TestFlashCrowdLeavesPlayingViewersTheirBitrate` passed three times. The remaining cause is not known.

## What the simulation found

`TestEdgeRecoversByItselfFromAnyOverload` closes the loops: late players reconnect, refused ones retry, and all of it takes from one CPU budget.
Its first version did not throttle a late worker's new connections, and failed three times. The last column is from the final one, over 300 seeds.

| Finding | Change | Viewers served without it |
|---|---|---|
| With set-up left out entirely, lasting reconnections took 35% beside a target of 80%. The viewers were late, and reconnected. | Set-up beyond 8% of the last seconds gets a budget. | 0.93 to 1.18 times: the throttle ends that loop too. It stays for lasting swipes, which should not be throttled. |
| The allowance for failovers saw spare time on a saturated worker, because set-up was subtracted. | It counts lasting set-up as busy. | 0.78 to 1.37 times |
| The estimate had a floor of about 700 viewers, so a worker with less admitted too many for ever. | The floor falls while the worker is behind. | 0.5 to 1.4 times |
