# One write per connection and round

## Problem

After a zone's loss at peak, playing viewers got their parts over a second late, and a crowd made them refetch on the lowest rung.

## The limit

A worker does about 19 Gbit/s of work, in which a viewer's part costs 34 µs and 0.42 ns per byte. A failover costs it about 0.12 ms for the socket and the handshake's input and output,
and 0.3 ms for the first playlist and the media that catches up. The handshake's computation runs on other threads. A profile of the joins was flat.

With 8,000 viewers, a surviving worker is 80% busy and gets 1,400 more within half a second, which is 0.6 s of work. Ceilings act only at each player's next segment, and free about 0.1 s in the first second.
So **0.3 s of work does not fit**, by calculation. Somebody waits for it: all viewers for 0.3 s, or the newcomers for a second or more, which costs deal reach. A p99 of 150 ms with unchanged deal reach is beyond this limit.

This is the busier worker's time in %, before the change. The kill takes effect at about 0.5 s.

| From, s | Idle | Playing viewers' reads and writes | Due reads and answers | New connections | Oldest write, ms | Mean rung, kbit/s |
|--:|--:|--:|--:|--:|--:|--:|
| 0.0 | 7 | 81 | 0 | 3 | 81 | 2,396 |
| 0.8 | 0 | 18 | 16 | 57 | 212 | 2,415 |
| 1.2 | 0 | 19 | 20 | 50 | 555 | 2,144 |
| 1.6 | 0 | 49 | 18 | 23 | 683 | 1,758 |
| 2.0 | 0 | 56 | 16 | 18 | 529 | 1,494 |
| 2.4 | 0 | 69 | 16 | 4 | 60 | 1,351 |

The scheduler multiplied that shortage. Reads were deferred until the end of a burst, which never ends on a saturated worker, so each request lay unread for 200 ms. Its answer then became due, and left without a large part.
A player of a high rung awaits one part at a time, so it fell further behind with each, until it refetched at 1.1 s.

## The design

- A deferred read waits only for the writes that were scheduled before it.
- A write first reads the connection's queued input.
- A due answer takes all of its media along, while its request is within the budget and no input has waited for 300 ms.
- A connection that has written everything loses its position in the queue of writes.

## Results

*Full size* is three edges of one worker and TLS viewers, on 16 cores of a 32-core machine beside another run. Its runs last 24 to 29 s and have 30 probes, so their p99 is higher than that of a run of 50 s.
The *model* has an eighth of the viewers, and its edges spin for seven times the cost of each read, write and handshake. It reproduced the table above on six busy cores. A star marks an invalid run.

| Case | Before | Now |
|---|---|---|
| 6,000 join 1,000: playing viewers' bitrate; p99, ms | 85%; 490. Then 73%\*; 615. | 87%; 172 |
| 8,000, zone killed: p99, ms | 975, 868, 1,193\* | **1,052** |
| The same: points of deal reach lost | 0.2, 0, 0\* | 0.3 |
| 11,000, zone killed: p99, ms; points lost; bitrate kept | 894\*; 0; 51%. Then 1,916\*; 18; 27%. | 669; 0.4; 37% |
| Model, crowd: bitrate kept | 65% | 79%\* |
| Model, zone killed: p99, ms | 775\* | 293\* |

These pairs ran at the same moment, with new seeds. The host withheld a tenth of the CPU time in the first and third.

| Case | p99, ms | Points of deal reach lost | Playing viewers' bitrate kept | Late answers |
|---|--:|--:|--:|--:|
| 8,000, killed | 727\* to 439 | 0.1 to 0 | 67 to 72% | 0 |
| 8,000, paused | 1,128 to 1,043\* | 1.1 to 1.0 | 42 to 51% | 0 |
| 11,000, killed | 1,440\* to 1,195\* | 8.6 to 9.2 | 69% | 25 to **83** |
| 11,000, killed | 1,731 to 836 | 4.6 to 1.8 | 38 to 44% | 0 to **265** |
| 6,000 join 1,000 | 587 to 266 | 1.2 to 1.1 | 61 to **77%** | 0 |
| 7,700 join 1,283 | 993 to 907\* | 0.5 to 0.4 | 52 to **67%** | 0 |

Two of three runs with 11,000 viewers had more late answers. The first guess, the media in due answers, was wrong: see [below](#the-late-answers).
Viewers per server core were 2,340, 2,204\* and 2,258, against 2,112, 2,161 and 2,055\*, with 3,000 viewers on six cores.

## The late answers

A trace recorded which task read each late request, and when. In the four runs with late answers, 1,361 of 1,644 had lain unread in the queue of first events, for a median of 630 to 800 ms per run, and were answered at once when read.
They belonged to open connections whose input was queued while the worker had setup credit. The credit ended 1.5 to 2 s after the kill, or during the ramp. That queue then got 5 to 10% of the worker,
and was never due. Events of open connections now have a queue of their own, which [becomes due](bugs/requests-stranded-without-setup-credit.md) like any other input.

The runs are at full size, two at the same moment, with a zone killed under 11,000 viewers. Each cell has the late answers, the p99 in ms, and the points of deal reach lost.

| Seed | Before | Own queue (chosen) | No media with due answers | Both |
|--:|---|---|---|---|
| 11 | 682; 560; 7.5\* | 0; 640; 3.9\* | 1,094; 789; 0.9\* | 0; 1,077; 0.6 |
| 12 | 372; 677; 1.3\* | 0; 578; 0.3\* | | |
| 13 | 102; 474; 0.6 | 1; 483; 0.5\* | | |
| 14 | 488; 575; 1.0\* | 1; 500; 0.5\* | 0; 1,108; 0.7\* | 1; 870; 0.5\* |
| 15 | 0; 1,000; 1.4 | 0; 821; 0.5\* | | |
| 16 | 0; 831; 2.6 | 1; 640; 0.8 | | |

The first two columns are pairs, and so are the last two. The host withheld 3% of the CPU time in the first pair. Most runs are invalid, so the delays only indicate a direction.
An earlier cutoff for the media is no fix: without any, one run still had 1,094 late answers. Other loads had one pair each:

| Case | Before | Own queue |
|---|---|---|
| 8,000, killed | 0; 421; 0.2 | 0; **656**; 0.2 |
| 8,000, paused (without the paused edge's own answers) | 0; 570; 0.9\* | 0; **747**; 0.9\* |
| 12,500, killed | 0; 1,184; 1.6 | 0; 583; 0.4 |
| 7,700 join 1,283 | 0; 839; 0.3 | 0; 484; 0.7 |

**One late answer remains in three of six runs,** after 679 to 844 ms. It too was read from the queue of first events, where a connection's event still waits if it was queued before the connection was open.

## What lost

| Option | Result |
|---|---|
| **Separate queues for joining connections,** until the worker has been idle for 100 ms, with an eighth of its time | At full size, the p99 was 180 and 545 ms, for 1.7 and 1.8 points of deal reach. It cost 7 points with 11,000 viewers, and 18 in a pause: handshakes timed out, and admitted newcomers starved. With half of the time, a pause still cost 10\* to 21\* points. |
| **Equal weights** for new connections and the burst (`79543d09`) | With 8,000 viewers, the p99 was 646 ms against 1,052, and 501 against the old code's 706 in a run of 50 s. A crowd left 91%. **With 11,000 it cost 5.4 points and 855 late answers**, so it was reverted. The model had not been run at that density. |
| **A write with each due read** (`a73c3d82`) | As good in the model's kill. But when a worker lost half of its speed, deal reach fell to 82% instead of 93.5%: rounds became shorter, and the queue of writes waited for 2 s. |
| Scheduled writes that become due at 333 ms | No gain once canceled writes leave the queue |
| No media with due answers | The model's crowd left 63%\* instead of 87%. |
| A wider request window in the player, by the server delay | No gain in the model |
| A limit on ceilings by the square of the time that a worker gets a core for | It put everyone on the lowest rung when a host withheld 14% of the CPU time. |
| The same limit, linear and only for steps up | 40% less bitrate on shared cores in two of three pairs, with equal deal reach in those |

The other changes were not timed apart.

**Workers that share cores.** In a model of six workers on four cores, a zone's return took deal reach to 71%\*, because the empty edge took a third of the CPU time from two full ones. With the equal weights it stayed at 94%\*
in three runs, of which one fell to 83% at the loss. With the final weights it ran only while other work took its cores. Those three runs were degraded before the fault, and fell to 16 to 62%\*.

## What stands in the way

- The 0.3 s above. Only a larger reserve, which costs bitrate at all times, or joins on other cores would remove it.
- While new connections have their credit, the burst gets a twentieth of the worker, and a player of a high rung gets one part per round. A weight that rises only when new connections have waited
  for 200 ms might keep the gain of equal weights and the deal reach. It was not built.
- Admission lets held rungs fill a worker for about 4 s after the loss, so its backlog drains slowly.

## Against the fifth release

`e70ce452` and `4c6a5ae4` alternated three times on a quiet machine, with both cases side by side. All runs were valid, each by its own commit's check, and had no late answer.

| Case | `e70ce452` | `4c6a5ae4` |
|---|---|---|
| A zone's loss with 8,000 viewers on 18 cores, seed 8311: delivery p99 of the run, ms | 859, 779, 948 | **466, 501, 415** |
| Its deal reach in the worst second | 93.2, 93.4, 93.7% | 93.6, 93.7, 93.7% |
| Its lowest kbit/s in the 10 s after the loss | 1,057, 1,188, 1,186 | 1,201, 1,196, 1,245 |
| 6,000 viewers on 14 cores without a fault: viewers per server core | 1,869, 2,207, 2,085 | 2,055, 2,091, 2,143 |

The delay has halved, and is still three times its goal of 150 ms. Viewers per core are equal within the spread.
