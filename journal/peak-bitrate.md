# Bitrate after a zone's loss, and beside a crowd

## Problem

`TestZoneLossAtPeak` and `TestZonePauseAtPeak` failed in most runs, with 18 to 20% of the bitrate in the worst second. They had passed once, so a later change to
admission was suspected. **That was wrong.** They had passed by a small margin, which a slower or busier machine took away.

The evidence is a row per 200 ms from each edge (viewers, busy time, capacity, the bitrate that was allowed and the one that was played), and a count of each
reason for which a player lowered its rung. A *slowed* run has a quarter of the viewers, and makes each task of an edge take three times as long.

## The bound

A viewer costs as much as 3.2 Mbit/s of media besides its own bitrate B. If a worker was 80% busy and gets half as many viewers again, it can keep
(3.2 + B) / 1.2 - 3.2 Mbit/s when it is saturated: 69% of 2.9 Mbit/s, 59% of 2.2 and 48% of 1.5. At 90% those are 47, 39 and 22%. So the last tenth of the processor
decides the test, and the bound falls fast on a machine on which the viewers start with less. These figures are calculated, and leave out the second of reconnections.

## What the rows showed

| Finding | Change |
|---|---|
| After a pause, players played half of what was allowed. Almost **all** of them had refetched their segment on the lowest rung, and not only the paused edge's. A takeover or a paused relay makes a part 1.1 s late, which looked like a dead link. Their throughput estimate fell from 57 to 4 Mbit/s, and took over 6 s to return. The refetches hit the edges together with the reconnections. | A timely answer during a pause of the media proves the link. A part is not due before it, and up to 1.5 s of its lag counts as the server's. |
| Ceilings were in force while the worker was 55 to 70% busy. Any set-up slowed the estimate in both directions, so it stayed frozen for 10 s after a failure. | It rises at once. Only a fall is slow. |
| An estimate from a worker with spare time is low, and the ceilings stopped at 90% of it. | Held rungs may use 0.9 of it over the recent busy share, which settles at 95%. This replaces the rule for a worker that had never been 65% busy. |
| During a crowd's joins the estimate doubled. A viewer who joins gets many responses per write, and their time counts as set-up. | At most two responses count per write, and none in a set-up task. |
| The crowd then stepped up to 1,300 kbit/s on a worker that had no spare time, and held that. The playing viewers lost their rungs first, because theirs were the highest. | Steps up use only what set-up leaves, and a rung is held after 5 s. |

Profiling the joins found nothing to remove: a connection costs the worker 0.4 to 0.6 ms, mostly in the writes of its first 2 s of media.

## What each change gains

Bitrate of the worst second. The first two rows are three alternating runs on a quiet machine with 6,000 viewers, of which the third had CPU time stolen by the host.

| Version | Zone killed | Zone paused | Paused, 7,500 viewers | Playing viewers beside a crowd |
|---|---|---|---|---|
| Before | 43, 49, 45% | 35, 46, 37% | 36, 39, 24% | 81, 75, 20% |
| The estimate and the limit for held rungs | 60, 64, 34% | 43, 56, 23% | 39, 43, 45% | 80, 71, 83% |

One slowed run of a pause kept 13% with those changes and lost 7.3 points of deal reach. With the players' change too, one kept 63% and lost 0.6 points.
In `simulate`, that change leaves deal reach as it was (94.70 and 94.71%; 94.41 and 94.39% with 100 ms of jitter at the edge).

**Wrong guesses.** A limit that dropped to 90% as soon as the worker had been behind oscillated in the simulation, so it now falls gradually. Excusing the wait
of a player that has just failed over made it start too high on a long round trip.

## Results, and what remains

These runs had all changes of the first table, with a limit for held rungs of 190% less the busy share. Each is one run on 16 cores, beside another on the other 16. The first column's seed is the one that had failed.

| Test | Seed 1799540105 | 1799548024 | 1799555943 |
|---|---|---|---|
| `TestZoneLossAtPeak`: bitrate kept; points of deal reach lost | **39%**; 0.3 | 58%; 0.2 | 61%; 0.2 |
| `TestZonePauseAtPeak` | **35%**; 1.0 | 52%; 1.2 | 56%; 1.2 |
| `TestFlashCrowdLeavesPlayingViewersTheirBitrate` | **69%** | **76%** | **76%** |

During the first column's zone tests the machine's cores waited 73 s for the host's, and 2 s in the others. No answer was late.

| Other sizes | Result |
|---|---|
| Pause; 4,500 viewers, 3 channels | 66%; 1.2 points |
| Pause; 6,500 viewers, 100 channels, so that the edges were 80 to 95% busy before it | **12%; 14 points**, and back within 5 s |
| Pause; 9,000 viewers, 40 channels, two workers per edge | **34%; 23 points**, in a run that the load generator made invalid |
| Crowd; 800 + 4,800 viewers, 60 channels | 89% |
| Crowd; 1,285 + 7,714 viewers, 24 channels; 1,700 + 10,200 on two workers per edge | **27%; 68%**. Much of the crowd was still connecting after 6 s, for a cause that was not traced. |
| The only router returns after 15 s; 5,000, 7,000 and 9,000 viewers on 60, 24 and 8 channels | Deal reach stays within 0.5, 0.3 and 0.3 points |
| Requests per second of 200, 400 and 900 refused viewers on 1, 3 and 2 edges, over 40 s | At most 0.65, 0.75 and 0.66 |

A crowd's held rungs are a tenth of the work, so an error of a tenth in the estimate took all of them. The limit therefore became 0.9 over the busy share, and the budget for new connections now ends with them.
In slowed runs on a busy machine, that change kept 90, 47, 37 and 69%, against 72, 69 and 54% before it.

In the bad ones the players lowered their rungs themselves, because their media was over 1.1 s late. The likely cause is the scheduler. While a worker is behind, the crowd's small parts
leave with due answers, at a weight of 35, and parts over 32 KiB wait in the burst, at 7. With a weight of 28 for the burst, two slowed runs kept 84 and 76%. It was not adopted: it also slows
a lost zone's reconnections and the due answers. **A wrong guess** was that playing viewers moved to another edge and lost their held rung there. No viewer of a high rung moved for slowness.

Three alternating pairs at full size then compared the two weights, with the final limit. The host withheld CPU time in all of them, and heavily in the first two.

| Weight of the burst | Pause, 5,900 viewers: bitrate kept; points lost | Playing viewers beside a crowd |
|---|---|---|
| **7** (kept) | 23%; 5.7. Invalid: 13%; 22. Then 53%; 1.0. | Invalid: 31 and 75%. Then 72%. |
| 28 | 54%; 0.8. Then 29%; 5.3. Then 50%; 1.1. | Invalid: 72%, and 69% with 372 late answers. Then 86%. |

The higher weight looks better, but one valid pair of crowds does not show that it keeps the 600 ms of P3. It is the next thing to measure.

## Two fixes that break P3

Four rounds of the crowd's test ran three variants side by side, on ten cores each. The second lets a due answer take media of any size along while no answer is 400 ms old.

| Variant | Playing viewers' bitrate | Runs with late answers | Pause, 6,300 to 7,200 viewers: bitrate kept; points lost |
|---|---|--:|---|
| **Unchanged** (kept) | 58, 37, 86, 52% | 0 | 44%; 1.7 |
| A weight of 28 for the burst | 86, 67, 86, 61% | 2 | 34%; 1.0 |
| Large parts in due writes | 74, 53, 77, 57% | 2 | 43%; 1.4. Then 49%; 1.2. |

Both help the playing viewers in three rounds of four, and both were late in the two rounds in which they kept the most. Neither passed the test once, so the goal of 80% is still missed.

## Against `219071b` with 11,000 viewers

The cluster and audience are those of `TestZoneLossAtPeak`, with 11,000 TLS viewers on the reference traces, a Zipf exponent of 0.78 and seed 4105. The zone fails from 25 to 40 s of 50.
The servers had 10 cores and the load generator 12, and each commit used its own. The three edges had one worker each, and were already limiting the bitrate.
"Before" is from 20 to 24 s, when deal reach was 94.7% in every run. A cell has three alternating runs on a quiet machine. No answer was late.

| | Killed, `219071b` | Killed, `2c52e41d` | Paused, `219071b` | Paused, `2c52e41d` |
|---|---|---|---|---|
| Deal reach of the worst second | 76.3, 77.3, 78.0% | 94.2, 94.4, 94.3% | 66.9, 68.6, 66.3% | 93.2, 92.1, **91.0%** |
| kbit/s before | 1,226, 969, 1,222 | 1,191, 1,445, 1,525 | 1,256, 1,275, 1,368 | 1,427, 1,334, 1,534 |
| kbit/s of the worst second | 260, 255, 264 | 568, 479, 551 | 249, 268, 274 | 645, 388, 402 |
| Share kept | 21, 26, 22% | 48, **33, 36%** | 20, 21, 20% | 45, **29, 26%** |
| p99 delivery delay of the whole run, ms | 109, 65, 62 | **1,172, 1,073, 961** | 752, 156, 196 | **1,130, 1,308, 1,075** |
| Servers' cores before | 3.74, 3.58, 3.45 | 3.30, 3.44, 3.52 | 3.84, 3.37, 3.56 | 3.37, 3.41, 3.49 |
| Violations | 0 | 0 | 0 | **5, 9, 20** |
| Invalid runs | None | None | The first: a timer delay of 23 ms | None |

Deal reach is far better, and the worst second has about twice the bitrate after a kill, but four of six runs miss 40%. **The p99 delivery delay is worse** than in `219071b`, for a cause that was not traced.

Six more pauses ran with `5b017901` on another machine, which gave less bitrate before the fault. Its cores waited 204, 187 and 76 s for the host's in the first three, and under 6 s in the others. The rows are in the order of the runs.

| `--direct-edge-limit` | Deal reach of the worst second | kbit/s before; worst | p99 delivery delay, ms | Violations |
|---|--:|--:|--:|--:|
| 0; invalid, one late answer | 46.0% | 543; 253 | 1,676 | 5 |
| 2 | 89.8% | 659; 266 | 1,280 | 16 |
| 0 | 83.6% | 735; 288 | 1,676 | 2 |
| 2 | 88.9% | 952; 275 | 1,414 | 15 |
| 0 | 88.1% | 952; 284 | 1,823 | 1 |
| 2 | 87.0% | 1,215; 314 | 1,700 | 13 |

### The violations

Each of those nine pauses had violations of P1, "advertised before two copies". Those that were read lie about 1 s after the pause. The audit found the surviving copies up to 0.3 s after the part was listed, on all origins at once.

**The cause was in the test equipment.** Viewers open backup connections during a pause, and the load generator reached its limit of 20,000 file descriptors. The auditor runs in that process, and took a file that it could not open for a missing copy.
Pauses of 6 s, three runs of each row, with the last two rows side by side:

| Viewers | Descriptor limit | Most descriptors | Reports of P1 | Deal reach of the worst second | p99 delivery delay, ms |
|--:|--:|---|---|---|---|
| 11,000 | 20,000 | At the limit | 9, 0, 4 | 92.7, 93.3, 93.2% | 1,535, 873, 1,389 |
| 7,000 | 12,700 | At the limit | 38, 14, 19 | 92.9, 92.6, 92.9% | 832, 618, 1,029 |
| 7,000; the third run was invalid | 20,000 | 15,114, 15,044, 13,648 | 0, 0, 0 | 93.2, 93.4, 93.1% | 1,423, 647, 1,181 |

Since `5340b720`, such a scan proves no absence. In a smaller run with a low limit, that took the reports from 650 to none, with all 1,200 parts audited. The runs with 11,000 viewers were not repeated with it.

At the limit, viewers' connections fail too, although the report says that the run is valid. So the pauses with 11,000 viewers include that fault of the load generator. Descriptors were not counted in the kills, or for `219071b`.
The high delivery delay has another cause, because the last row has it too.
