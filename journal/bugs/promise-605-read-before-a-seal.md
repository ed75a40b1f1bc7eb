# PROMISE-605: With regions, a silent writer is replaced late

**Found by** [a comparison of commits](../cost-of-the-fixes.md), and `region-leader.yaml`. The figures are longest intervals between parts, with round trips of 80, 170 and 250 ms, from valid runs on four cores of a busy machine.

**Open.** Both attempts below were built and [undone](#why-both-were-undone). `0392f1c3` has the first, and `026a6033` the second, each with its tests.

## A paused writer

**Symptom.** 885 to 1,003 ms instead of 659 to 710, against a target of 1 s.

**Cause.** The [read before the seal](hang-608-regional-takeover-seals-without-etcd.md) held the far regions' takeovers for 90 to 260 ms. One read ended 630 ms after the pause, where its start and its round trips explain 440.
By reading, etcd has one round of its read protocol in flight, so a read waits for the previous one, and a far member's clients always have one. The earlier entry had looked only at the client's queue.

**Attempt.** The seal needs to know that etcd had a quorum after the writer's last probe, and no value. The members send each other a heartbeat every 25 ms, so the nearest one knows that after half a round trip.
It adds the age of its quorum to the reply of a serializable read. A takeover still starts the linearizable read, for a member that is cut off or has an earlier release.

| | Before | After |
|---|--:|--:|
| Eight pauses, one run each | 940 ms | 725 ms |
| From the pause to the next generation, in the simulation | 760 ms | 620 ms |

The channel still outlasted a pause of 0.7 s that came 150 or 500 ms after two members had been paused or killed, in three runs. `2752ce7f`, which has no such check, stopped.

**Cost.** Heartbeats show that members run, and not that they can write. If the disks of two hang, and a writer pauses within the next 2 s, its stores are sealed again.

| Rejected, on paper | Why |
|---|---|
| Sending the read to all members | It avoids the far member's queue, but not the round trips: 420 ms each for the read and the write, if the leader is farthest. |
| A write without an effect | It has no queue, and the same round trips. |

## A writer that is paused with etcd's leader

| Change | `region-leader.yaml`, pauses | Start of the campaign |
|---|--:|--:|
| Before, as reported earlier | Up to 2 s | |
| No read follows the election | 1.54 s | 490 to 530 ms |
| The nearest member campaigns once a farther one has missed the leader for half of the timeout | 1.53 and 1.46 s | 325 to 370 ms |

The nearest member had waited for the farther one's whole timeout, and for its report. Its own timeout stays, because its link retransmits soonest. Links that lose packets can start more elections than before; that was not measured.

**What they left.** With the leader in the central region, the next generation opens 1.24 s after the pause. The vote, the first entry and the write take 250 ms each, and the far member learns of the result after 125.
Up to 300 ms of the parts before and after the fault add to that. The 1.53 s had an election that took 340 ms longer than usual, which fits a follower that lacked an entry.

## Why both were undone

An independent test of the two changes made each cost named above happen, on real processes.

| Fault | Before the attempts | With them | After `a779ab34` and `4ca69f32` undid them (one run) |
|---|---|---|---|
| The disks of two members hang for 14 s. 0.6 or 1.2 s later, a writer pauses for 0.7 s. | 1.4 to 1.6 s, no lost frame | 13.6 to 14.1 s, 288 to 300 lost frames | 1.4 to 1.5 s, no lost frame |
| All links lose 6% of their packets for a minute, and then 12% | No election | 7 or 8 elections, and 503 from the admin API | No election |

The first saved 200 ms, and lost frames that the read keeps. In the second, one retransmission over a round trip of 170 ms always exceeds half of the timeout, so the farther member's agreement proved nothing. It also missed the target.

`TestPausedWriterIsReplacedWithinASecondWithRegions` has its limit of 1 s again. Another attempt needs a sign that a majority can write, such as the time of each member's last sync.
