# Edges whose host withholds CPU time

## Problem

On real machines that lost a third or more of their CPU time, the new code had 2 to 6 points less deal reach than `219071b`, [in every pair of runs](scale-after-the-redesigns.md#second-answer).

## Reproduction

Three edges share two cores, and the other nodes and the viewers have four more. A real-time thread takes both of the edges' cores together, in seeded slices of exponential length. Its share changes
by up to 30% every second or two. Viewers join for 15 s, and a zone is killed at 25 s. Figures are from a quiet 32-core machine that ran five such clusters side by side, unless they say otherwise.

| Case | Viewers | Stolen | Mean slice |
|---|---|--:|--:|
| TLS | 3,400 | 57% | 20 ms |
| Long stalls | 2,400 to 3,000, TLS | 50% | 40 to 55 ms |
| Short stalls | 3,600 to 3,800, TLS, two workers per edge | 60% | 4 ms |
| Cleartext | 7,000 | 45% | 10 ms |

**Each cell below is one run at the edge of a collapse.** Variants that should hardly differ were up to 10 points apart, and most variants did not run at the same moment. Only large effects that repeat count. Many runs are invalid by the load
generator's timers, mostly those of the collapsing variants. The new player against `219071b`'s servers kept 94.3% in an easier case, so the servers were examined first.

## Causes

| Cause | How it showed | Change |
|---|---|---|
| A starved worker holds a request for 100 ms, so it refuses half of the timely parts. Each refusal made the player connect to its backup, which was as starved. `219071b` has this loop too. | 22,000 connections for 2,600 viewers in 36 s, and 30 to 50% of the worker's time in set-up | The reason is `busy`, after which a player pauses and stays. One refusal in 32 still says `overloaded`, so that a single starved edge loses viewers. |
| The credit for a lost zone's viewers went to those connections, with twice the weight of due answers. Their handshakes ran on other threads, so no class paid for them. | The largest effect over TLS, below | A starved worker has no credit, and charges handshakes to their class. |
| A stall looks like an overload, so the limit on viewers lost its floor. Set-up time lowered it further, and a refused viewer causes more of that. | Limits of 500 on a worker that was serving 830 | Only a second of continuous backlog counts. Set-up lowers ceilings, and no limit. |
| The slow estimate and the protection of held rungs assume that a shortage passes. | Ceilings stayed at 2,200 kbit/s through 2 s of saturation | A starved worker uses its newest estimate and a target of 65%. |
| With a scheduler budget of 100 ms, every answer is due at once. | By reading: more writes, and no time for accepts | The budget stays at 280 ms. The hold still falls to 100 ms. |

## What each change gains

Deal reach over the run, and late answers. The last five rows each change one thing in the row "Longer hold", which also has the new admission and a budget of 300 ms.

| Version | TLS | Long stalls | Short stalls | Cleartext |
|---|---|---|---|---|
| `219071b` | 74.2; 13 | 91.4; 205 | 72.6; 307 | 86.2; 2,464 |
| Before | 54.0; 1,422 | 77.7; 741 | 67.2; 331 | 87.9; 2,549 |
| The new limits and ceilings | 63.9; 2,021 | 87.2; 1,524 | 74.8; 1,519 | 93.1; 775 |
| Longer hold | 90.4; 122 | 94.1; 579 | 79.2; 1,073 | 85.7; 735 |
| No credit | 89.0; 0 | 94.1; 0 | 94.0; 24 | 83.8; 3,334 |
| Handshakes on the worker | 94.3; 35 | 94.3; 563 | 93.0; 2,574 | 83.9; 2,774 |
| The old limits | 76.5; 306 | 93.9; 625 | 84.0; 2,609 | 85.4; 2,720 |
| The old ceilings | 78.1; 1,253 | 93.1; 1,081 | 71.6; 830 | 84.2; 2,654 |
| A timer slack of 50 µs | 80.8; 2,116 | 94.3; 84 | 87.1; 1,762 | 84.8; 5,494 |

In the first column, the last three rows and "No credit" ran together, on a busier host. The reason `busy` was not timed by itself. These rows ran at the same moment, with new seeds:

| Version | TLS | Long stalls | Cleartext | 8,000 cleartext, 30% stolen |
|---|---|---|---|---|
| `219071b` | 47.4; 529 | 92.7; 0 | 86.2; 5,232 | 89.8; 13,904 |
| All changes but the budget | 71.1; 2,874 | 94.0; 1 | 87.8; 3,981 | 92.1; 656 |
| **All changes** | 76.4; 3,605 | 93.8; 195 | 90.1; 2,191 | 93.9; 117 |

**The first two columns have more late answers than `219071b`.** An earlier pair of each had 11 against 10, and 0 against 49. `edgebench stress --experiments starved` had none in three runs.
Deal reach comes first, so the budget stays. Starved workers lose bitrate: at 25% stolen, on a busy machine, the ceilings and a longer hold left 1,820 kbit/s, against 2,219 before and 778 with `219071b`.

Alternating runs of 3,000 TLS viewers on a shared machine give deal reach, kbit/s and late answers:

| Stolen | `219071b` | All changes |
|--:|---|---|
| 0, two seeds | 94.5 and 94.2%; 2,792 and 2,767; 0 | 94.5 and 94.1%; 2,825 and 2,846; 0 |
| 25% | 94.4%; 715; 0 | 94.4%; 1,064; 0 |
| 50% | 94.3%; 359; 0 | 94.4%; 313; 0 |

## The losing design

`779215f2` holds a request for 300 ms unless the worker is nearly full. At 25% stolen, its delivery p99 was 353 ms instead of 889, with equal deal reach. Under long stalls it had 133 late answers instead of 1, and it does not survive
the stall of 480 ms that the hold is tested for. On 18 real machines the two were within noise. It would suit an operator who values delay above P3.

## A pause only for a full worker

[At full size](where-the-time-goes.md), machines that lost a third of their CPU time had a delivery p99 of 900 ms with only a few hundred viewers. That was the pause after `busy`, which gains nothing while a worker has spare time.
Below 80% of utilization, a starved worker now answers `not-ready`, after which a player asks again at once. The hold is unchanged, so this has none of the losing design's late answers.

Three edges on two cores were stopped by signals, in slices of exponential length, for 36 s. All cases but the first lose a zone. Each pair of builds ran three times, alternately. Nine of the 30 runs were invalid, most of them in the first pair.

| Viewers; stopped share; mean slice | Pause | Deal reach | Worst second | kbit/s | Delivery p50 | p99 | Late answers |
|---|---|--:|--:|--:|--:|--:|--:|
| 1,000; 35%; 30 ms | Always | 94.0-94.1 | 93.2-93.4 | 1,803-1,826 | 281-310 | 865-896 | 0 |
| | If full | 94.1-94.3 | 92.8-93.0 | 1,887-2,057 | **28-34** | **238-302** | 0 |
| 3,000; 25%; 30 ms | Always | 93.6-93.7 | 92.8-93.2 | 744-971 | 266-306 | 903-977 | 0 |
| | If full | 93.8-93.9 | 93.2-93.5 | **585-694** | **36-43** | 781-813 | 0 |
| 2,400; 50%; 45 ms | Always | 94.0 | 93.3-93.6 | 292-356 | 292-325 | 981-1,067 | 0-20 |
| | If full | 94.1 | 93.1-93.4 | 314-344 | 82-106 | 896-914 | 0-2 |
| 3,400; 57%; 20 ms | Always | 88.6-93.7 | 81.5-85.6 | 249-276 | 306-341 | 1,027-1,383 | 0-27 |
| | If full | 91.0-93.6 | 78.6-86.3 | 266-279 | 238-273 | 1,064-1,290 | 2-14 |
| 7,000 in cleartext; 45%; 10 ms | Always | 90.6-94.6 | 83.2-94.3 | 267-304 | 133-242 | 933-1,572 | 0-798 |
| | If full | 91.0-94.3 | 79.2-93.1 | 286-309 | 120-192 | 1,165-1,466 | 78-1,968 |

It costs a half-full starved edge a quarter of its bitrate, because its viewers no longer take five parts in one write. In the last case, the worst second was 0.7 to 4 points lower in each pair. No other threshold was tried.

## Wrong guesses

- **The timer slack** made no consistent difference. **The handshake threads** were not starved by their priority: they took too much.
- **Never refusing a timely part** is worse for a full edge. In cleartext it kept 78.9%, against 93.0%, because a paused player takes five parts in one write.
- **Leaving once in 30 s** is still too often, since all players do so at the first stall: 79.5% against 92.2% without leaving, on a busy machine, although that variant also kept some credit.
- **A higher weight for a starved worker's new connections**, 7 instead of 1, had less deal reach in four of six cases.

## What remains

When a zone is lost while the others are starved and nearly full, its viewers wait in the listener's queue for seconds, and their first answers are late.
