# Late answers: where the 600 ms went

## Problem

P3 has no exceptions, but large runs on busy machines had five late answers, of 620 to 776 ms, mostly just after a zone
loss. The guess was one long stall, from stolen CPU or a growing heap, and the only response had been a shorter hold. The
checker sees a few hundred sampled viewers, so nobody knew the real number.

## Measuring every answer

The server now times each blocking request from the lower bound of its arrival to the return of the write
(`vaselka_http_late_answers_total`). The first run with it, on six machines that were 25% idle, showed tens of thousands
of late answers by that measure and 14,254 `503 not-ready`, where the checker saw one answer of 605 ms.

The local reproduction is a whole cluster, 2,000 shaped viewers and two busy loops on 4 cores: 20 channels, three edges
of one worker, and a writer and an edge killed together, twice. The load generator is starved too, so its viewers'
figures mean nothing. An execution trace of the three edges gave the longest time in each state of the loop's goroutine:

| State | Longest, ms | Cause |
|---|---|---|
| Running | 114 | The kernel's run queue, or page faults; the trace cannot tell them apart |
| Runnable | 58 | The Go scheduler |
| Waiting for the lock of posted tasks | 48 | The poster held it while it woke the loop, and that call got the poster descheduled |
| Stopped for the collector | 31 | Stopping the world, or a stack scan, waits for other descheduled threads |
| Waiting for the fan-out node's lock | 16 | Subscribing to a channel, or requesting old payloads |
| The accepting goroutine: blocked or runnable | 25 | Not counted toward the deadline at all |

The edge with the worst answers never stalled for more than 58 ms in its trace. **The guess was wrong: the time went into the loop's
own queues.**

## Causes

| Cause | Effect | Change |
|---|---|---|
| A poll took 256 events and left the rest in the kernel. The bound on their arrival was the last poll that was not truncated. | On a saturated loop the bound aged by seconds. Fresh requests expired at once, and their retries kept the loop saturated. | A poll takes all events, into a queue that records their arrival |
| Timers ran once per iteration, which was 256 events with their media and twice as long for the other queues. Overdue reads had no limit. | Due deadlines waited behind media | Each queue gets 1 ms, or 5 ms for overdue input. Timers and urgent writes run first. |
| An urgent answer took its connection's part along, unless the worker was already 220 ms behind. After a stall shortened the hold, nearly every playlist was urgent. | At the end of a takeover, the last playlist waited for all the parts | An answer is urgent from an age of 330 ms, and then always leaves without media |
| A goroutine accepted connections, with about a dozen system calls each, and the loop needed two more polls to read one | The time before that was invisible to the deadline | The loop accepts, and passes the bound on |
| The two locks above | Priority inversion | The wake-up is outside the lock, and a goroutine per channel calls the fan-out node |

These went in together (commit c24feed), and only one was measured by itself. Alternating runs, with the hold still at 450 ms:

| Version | Answers over 600 ms, by the edge's bound | Over 500 ms | `503 not-ready` |
|---|---|---|---|
| Before | 741, 184, 931 | 848, 539, 1,408 | 127, 121, 145 |
| After | 0, 0, 0 | 0, 0, 0 | 49, 21, 28 |
| After, but with media in urgent writes as before | 0, 0 | 0, 0 | 18, 23 |

So separating urgent answers from media gained nothing in this load, where one channel's takeover wakes a few hundred
viewers. It stays, because urgent writes have no time limit and a hot channel wakes thousands. The earlier counts
overstate, since the bound was stale: the checker confirmed late answers only in the traced run, 29 of them.

The next run on six machines had two late answers, of 611 and 775 ms, on an edge that had not stalled for 30 ms. Reading
the code found two more faults. Neither was confirmed as the cause of those two.

- A deferred read could empty a socket whose next event was still queued. That event then deferred the socket again with
  the old arrival time, and this could repeat. A unit test reproduces it.
- Deferred reads were not in order of age, so a young one could keep an overdue one waiting for another 200 ms.

A playlist can also wait behind media that a full socket has not accepted: one batch, of 16 to 256 KiB. That was left
alone, because TLS records cannot be withdrawn and the client is the one that does not read. The histogram counts these
answers separately; the edge above had 5 over 600 ms.

## The kernel's scheduler

Stalls of the three loops in the reproduction, in alternating runs:

| Setting | Over 20 ms | Over 50 ms |
|---|---|---|
| Default | 55, 54, 49 | 1, 3, 4 |
| **Time slice of 0.5 ms** (`sched_setattr`, chosen) | 18, 13, 19 | 0, 0, 1 |
| `nice -10` (one run) | 10 | 0 |

A short slice gives a thread an earlier turn and no larger share, so it needs no privilege. `nice` takes the time from
whatever shares the machine, which in a benchmark is the load generator; the systemd unit keeps it.

Not tried: a real-time policy, under which a saturated loop would starve the threads that receive its parts, and locking
the loop to a thread. Collections and rendering stay on the loop, because the trace shows no wait that comes near the margin.

## The hold

What remains is a stall of the whole process, such as stolen time, which no ordering can prevent. The longest hold is now
400 ms, which tolerates a first stall of almost 200 ms and still outlasts the interval between parts when a writer is
killed (309 ms at worst). The shortest rose from 260 to 300 ms, because at 260 ms a part that was 50 ms late caused a
503. A shorter hold for an unconfirmed channel was not built: that is the state of every new subscription, and its 503
sends the viewer to yet another edge.

With all of these changes, three more runs of the reproduction had no answer above 450 ms, and no stall above 150 ms.

## A starved worker

A run on 147 virtual machines had 1,852 late answers, of up to 978 ms. All were on the two machines whose hosts withheld
34 to 38% of their CPU time, and up to 65% in some seconds. Their edges had hundreds of stalls of 30 to 150 ms, and a few
dozen longer ones, in clusters. A hold of 300 ms does not survive two or three of those in a row.

The reproduction has 2,000 shaped viewers on two edges of one worker, with a fixed viewer limit, and kills writers. For
13 of its 23 s, both edges get `SIGSTOP` and `SIGCONT` in a seeded pattern: clusters of stalls (72% of 30 to 75 ms, 20% up
to 150 ms, 8% up to 300 ms), with half of the time between them stopped too, in slices of 5 ms. That stops them for 62 to
65% of the time. The checker sees 100 of the viewers. Each cell gives seeds 1, 2 and 3:

| Version | Late, by the edge's bound | Late, by the checker | `503 not-ready` | Deal reach, % | Bitrate, kbit/s |
|---|---|---|---|---|---|
| Before | 2,048, 482, 288 | 52, 7, 22 | 1,887, 564, 304 | 94.2, 94.2, 94.3 | 1,910, 1,740, 2,121 |
| **[Starvation](../docs/internals/edge.md#starvation) from a sum of 130 ms** (chosen) | 0, 0, 0 | 0, 0, 0 | 24,351, 24,020, 22,797 | 94.0, 93.8, 93.3 | 1,518, 1,316, 1,567 |
| From 220 ms, counting 200 ms of a stall (seed 1) | 966 | 20 | 20,113 | 93.7 | 1,125 |
| The same, with a hold down to 0 (seed 1) | 758 | 19 | 35,385 | 93.9 | 1,256 |

**The first guess, that the hold only had to go lower, was wrong: it has to go lower earlier.** In seed 1, stalls of 43,
127 and 296 ms are 5 ms of running apart. A worker that reacts after the second cannot write a thousand answers before
the third. The three stalls of about 60 ms before them are the only warning.

The promise costs 20 to 26% of the bitrate and up to 1 point of deal reach in these runs, where no healthy edge exists.
The reference player does not leave an edge for a 503: it asks again 400 ms after its request. So only new viewers avoid
a starved edge, through the router.

The shorter hold and the order of work were not measured separately. The chosen version also divides a starved worker's
urgent writes into slices. Otherwise a hot channel's answers would delay the ticks, count as stalls, and keep the worker
starved for ever; this was reasoned, not observed.

A harsher pattern, in which 18% of the stalls last 150 to 300 ms, still gives late answers: 576 in one run, against 1,081
before (with the default viewer limit). It has 670 ms of stalls with 15 ms of running in between, which no hold survives.

## Unexplained answers

- **`503 not-ready` in loaded benchmarks** fits the first cause, and the loop's long iterations also counted as stalls,
  which shortened the hold. The edge that gave 6,820 of them on six machines gave 1 in the next run.
- **404s without a fault** (31 in the [soak](soak.md)) are correct. We logged all 12 of a 100 s run with 3,500 shaped
  viewers. Each named a 240p part that had left the 16 s window 1 to 11 s earlier, and they came in three groups, as the
  requests do that a trace's outage has held back.
- **Answers of 460 to 800 ms in `edgebench` with 8,000 viewers** on one core, about 2.7 times its capacity, are the
  client's. Its own loop had left them unread for up to 460 ms, and the edge's histogram had none above 400 ms.
