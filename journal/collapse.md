# An overload that sustained itself

## Problem

1,000 small channels ran on six origins and eight cores, with a deal reach of 96%. After the loss of a zone it fell to 0% on every channel, and
stayed there when the zone returned. The total work after the loss is smaller than before, so the recovery itself kept the cluster down.

It was reproduced with 400 and 500 channels on four cores. These are the events of one 45 s run with 500 channels, which collapsed even before its fault:

| Event | Count | Needed |
|---|--:|--:|
| Encoder connections, of which forwarded | 4,031; 2,932 | About 670; 0 |
| Takeovers for an encoder, the first 500 included | 833 | About 670 |
| Replacements of stores | 709 | 0 |
| Handovers | 59 | 0 |

A profile showed no single cost. An origin used 6 to 7 ms of CPU time per channel and second: two fifths for encoders' connections, a sixth in the log's loop, and the rest
for writes, the disk and garbage. In the collapse, lists of headers and the search for the next payload to fetch added a sixth.

## The loops

| A timeout of | Created | Now |
|---|---|---|
| An encoder, after 300 ms | A handshake, a query, and forwarding for 5 s, which doubles the largest cost | The origin announces a longer timeout, and sends fewer heartbeats. |
| An encoder's backlog, after 6 s | The same | It returns to its writer. |
| An acceptance, after 1 s | A handshake each second | The origin holds the hello, and sends a notice each second. |
| A writer's probes | A refusal of its encoder, or new stores | A peer that lacks CPU time counts as alive while its answers, for any channel, keep arriving. |
| A query of the writer | A takeover | The same. The query is lost only once a later ping has been answered. |
| A seal | A new timeline | The same |
| A ping, or etcd's confirmation | A handover of every channel | The node's own queue delay is subtracted. |
| A barrier, after 400 ms | Probes, referrals, a handover, and a second subscription with 3 s of payloads | Results carry the queue delay. A node replaces a parent only if it passed a barrier that the parent has not. |
| Probes, loss probes, lists, seals and fetches | Repetitions at a fixed rate | Their intervals grow with the queue delay. |
| None: a full queue | Dropped barriers | Barriers have their own queue. |
| None: a takeover | 100 fetches and as many copies per channel, paced only by bytes | Copies wait for spare CPU time, and are paced by count too. |

Players still open their backups. For a suspended channel they keep their edge and wait for `Retry-After`, and an edge then sends a barrier every 800 ms.

## Options

| Option | Result |
|---|---|
| A lower cost per channel: heartbeats and probes per pair | Not built. It moves the threshold by perhaps a third (estimated from the profile), and removes no loop. |
| Priorities inside the loop's queue | Not built. The loop has a sixth of the CPU time, and the goroutines that decode, package and write have no priorities. Order must come from admission. |
| Longer timeouts everywhere | [Tried before](bugs/hang-16-takeovers-at-the-onset-of-an-overload.md): real failovers miss their targets. |
| Infer the overload from round trips | That [exists](placement.md#shared-slowness), and needs three separate delays. A standing queue is one. It also cannot tell a slow link, which a handover cures. |
| Shed by commit latency | Not built. A slow disk or link would suspend channels for nothing. |
| **Measure the node's own queues, announce that, and admit work by it** | Chosen |

## Measuring the lack of CPU time

| Signal | Result |
|---|---|
| The wait of a task for a processor and for the loop, one sample at a time | Enough on shared cores. Under a quota of 0.12 cores it saw nothing, since the queues were in the kernel while the process was stopped: 3% deal reach. |
| Also half of a stop, if three stops cover most of the time | 24% in the same run |
| The median of the three stops | On a busy machine, two pauses of 2 s and one of 20 ms were suspected of counting, and a failover took 2.2 s. The shortest of the three counts now. |
| Samples that do not wait for each other, and ticks that count an overdue one | In the simulation, a node with 18 s of queue had reported far less, and handed all of its channels over. |

## What each step gained

The steps are cumulative, with one run each. 360 channels had 0.3 of their origins' CPU time for 20 s, and the figure is the deal reach from the 5th to the 19th second of that.
Single runs differed by as much as 24 points.

| Step | Deal reach |
|---|--:|
| Announced delays, slots for takeovers, and suspensions of up to 30% | 3% |
| Stops count as delay | 0 and 24% |
| Suspensions of up to half | 35 and 40% |
| A suspended channel's barriers carry the delay, are 800 ms apart, and renew no lease; a long delay sheds after 250 ms | 45% |
| Resumption under 20 ms instead of 10; timeouts that start to grow at 10 ms | 52% |

The first step alone ended the collapse after a zone's loss, with 400 channels on four cores: 40 and 64% before, 97% after. Its parts were not measured apart.

The wrong guess was that a suspended channel costs nothing. Its barrier results lacked the queue delay, so its edges took their lateness for a fault, and the origins
answered 4,000 barriers a second instead of 900.

## Full size

Six origins, three relays, six edges, three routers and 400 viewers ran over TLS on an idle machine with 32 cores. The generator had eight cores of its own, and frames
had a fiftieth of their size. Old and new alternated, with a new seed each. A zone was killed at 20 s for 15 s, and the deal reach is that from 25 to 35 s.

| Channels, server cores | 219071b | Now | Suspensions |
|---|--:|--:|--:|
| 1,000, 8; six pairs | 0 to 39.3% | 95.1 to 96.9% | 0, and once 201 |
| 1,000, 7 | 0%, also before the fault | 96.2% | 1,102 |
| 700, 5 | 0% | 96.2% | 561 |
| 1,200, 8 | 0% | 97.4%, in an invalid run | 1,264 |
| 1,000, with 4 of 8 cores from 10 to 30 s and no other fault; deal reach from 20 to 30 s | 0% three times, and still 20 s later | 82.8, 96.0 and 96.6% | 956 to 1,343 |

The 201 came within 2 s of the loss, from the rule that sheds after 250 ms. A node that is taking channels over now waits for 2 s, since its takeovers yield first.
Three more pairs compared that change alone: 96.4 to 97.4% before and 94.4 to 95.9% after, each within 0.9 points of its seed's ceiling for the whole run. After it, nothing was suspended.
One run before it suspended 125 channels when the zone returned and its nodes started on the same cores. The change does not cover that case, and the other rows were not run again.

The last four rows shared the machine in pairs. Their load exceeds the cores, so channels were suspended: never one of the eight most popular, and most have no viewer.
In the last row, all had resumed within 3 s of the cores' return. In the rows for 7 and 5 cores, a probed channel missed the target of 3 s after the zone's return, with 5.7 and 3.6 s.

On idle cores, the longest interval between parts was 596 ms in `origin-pause.yaml` and 735 ms in `writer-partition.yaml`. On two cores, ten pauses of a writer took at most 630 ms before
and 689 ms after, and ten inbound partitions 897 and 971 ms (one run each).

Three more pairs at `336c9347`, with new seeds and `ladder_kbps`, gave 0, 19.5 and 0.2% before, and 97.1, 96.5 and 97.2% after. Suspensions were not counted.

## The simulation

`overload_test.go` gives each node a processor with a budget, and charges each task, message, part, handshake and write to etcd. It found that:

- A zone that returned got no work, because suspended channels moved only to their own members, and an origin without spare time adds no members. They are now offered to any peer.
  At four channels per step the returned origins got twice their share, since a node with a long queue learns its peers' loads late. It now offers 2%, and nothing while its delay exceeds 1 s.
- A writer whose node had committed nothing for 2 s gave its encoders up, although it was only slow.
- Two members that fell silent together, before the median had risen, caused a new generation for each channel. On real processes that made 168 takeovers, and 9 afterwards.
- Suspended writers probed in one burst, which kept the delay too high for any resumption.

Its limits were set from its own results. After a zone's loss a survivor can have twice its channels, so the CPU time that "returns" is three times the need without a fault. With 2.5 times,
2 seeds of 100 had a last channel still resuming after 10 s. 150 seeds pass.

## Wrong answers in the collapse

**404 for live channels.** Three runs that recorded every viewer had 2,514, all for parts. Each name was looked up in the stores' files and in all other answers.
None had been listed as media or served to anyone. Players had asked for the predicted next part, and the log had a gap or a shorter segment there. 56 of the 792 names
were on two disks, but their writer had stopped before it committed them, and its successor discarded them. The answers were right.

**Wrong content.** All 39 bodies were the init section that `prepareFirstGap` generates. Its name is the hash of its bytes, and it belongs to the gray pictures of a gap, so the checker
was wrong. It now accepts that section, and reports a playlist that lists media with it. The real fault was that those channels had a new timeline at all: a takeover gave up a member that was only slow.

## Harm without an overload

An independent test paused and starved real origins that wrote ten channels each, on otherwise idle cores. Single pauses of 0.2 to 5 s suspended nothing. These cases did harm:

| Case | Result | Cause | Change |
|---|---|---|---|
| Three stops of 0.6 s or 1 s, and then none | Over half of the channels were suspended, after the last stop | The delay of stalls outlasts the last one by up to 1.5 stops, and that time counted as saturation. | Saturation lasts only until its newest evidence. |
| Three stops of 50 or 200 ms, and a pause 1 s later | Parts were 0.8 and 2.6 s apart, and one host was reported as away | A burst was announced for 2 to 4 s. | It is announced for as long as it has recurred. |
| The same, 8 s after the notice had ended | The encoder still waited for 2.4 s | It took the slower heartbeats for congestion. | It subtracts them. |
| One origin of three starved for 15 s | Five channels stayed suspended beside idle peers | They were offered only to peers with fewer writers. | Any peer with spare CPU time and capacity takes them. |
| All origins paused once for 1.35, 1.45, 1.55 and 1.65 s | 98 gaps with `broadcast.away`, in 120 possible, for hosts that never stopped | Only a loss timer that was 250 ms late showed a pause, and this one had just expired. | The timer runs for at most 0.8 s, so any such pause makes it late. |
| A deal of 5 s, requested on a suspended channel | 503 with "use of closed network connection", and the deal started 26 s after its request | A bound assumed that a record follows within 2 s. | The bound counts the wait, and a suspended writer refuses the request with its reason. |

## The margin of a lasting shortage

Resumption continued until the node was saturated again, and each saturation suspended at least an eighth of the channels. A node now remembers the level at which that happened, and
stays below it until it has had spare CPU time for 2 s. In the simulation, with eight seeds, for 30 s from the 10th second of a shortage, at half and at three quarters of the need:

| Rule | Suspensions | Share of channels that play | Longest return after the shortage |
|---|--:|--:|--:|
| No memory | 147, 185 | 46%, 72% | 7.2 s |
| 10% below, until no single sample has 10 ms for 2 s | 1, 1 | 39%, 68% | 9.2 s |
| 10% below, until the median has not for 2 s | 1, 1 | 39%, 68% | 8.2 s |
| **5% below, likewise** | 1, 1 | 41%, 70% | 8.4 s |

A quota shows no delay until it is exceeded, so real origins gain less. With 200 channels and 0.4 of their CPU time for 35 s, suspensions after the 20th second were 150 in one run before, and 10 and 0 in two runs after.
Deal reach from the 12th second was 89.3% before, and 96.6 and 98.8% after. It was 99.3% at 452c7e5b, whose [higher need](channel-cost.md) gave it 0.24 cores per origin instead of 0.13.

A zone's return now counts as a failover, whose burst may last for 2 s. That rule has a unit test; the run that suspended 125 channels was not reproduced.

## What remains

- Under a quota, the marginal channels of a lasting shortage can still be suspended and resumed several times. Only trying shows whether the quota has grown.
- Under a quota of a fifth to a third of the need, the most watched channels stall for 5 to 10 s, until the backlog has drained.
- A writer that is paused during a shortage is replaced after up to 2.4 s. Its channels were back after 2.6 to 6 s.
- The channel of a new host that waits for CPU time is `offline`, without a reason.
- Only origins shed work. A relay or an edge without CPU time keeps its parents, but takes every channel.
- An edge still counts handshakes as the cost of serving.
- The first stop of a process [looks like a fault](bugs/hang-16-takeovers-at-the-onset-of-an-overload.md).

## The resulting rules

This is the state at `27bc0500`.

Every 20 ms an origin measures its **queue delay**: how long a task waits for a processor and for the log's loop. It uses the median of seven samples or,
if it is stopped for most of the time as under a quota, half of a stop. It tells its peers, its encoders and its children the highest value of the last 2 to 4 s.
It withdraws that value once it has had spare CPU time for as long as the delay had recurred, or for 250 ms after a single burst.

| Queue delay | The origin |
|---|---|
| Under 10 ms | Runs up to 16 takeovers at once, and copies up to 1,000 records a second |
| From 10 ms | Runs two takeovers at once: first those whose encoder waits, by audience, and new broadcasts last. It copies no record that nobody waits for, adds no third store, and probes less often. |
| From 40 ms, for 1 s; from 160 ms, for 250 ms; during a failover or a zone's return, for 2 s | Starts no broadcast, and **suspends** from an eighth to half of its running channels every 500 ms, those with the fewest viewers first. Four always run. |
| Under 20 ms again | Resumes channels by audience: 1% every 250 ms, rising to 10% while the delay stays under 10 ms. If that saturates it again, it stays 5% below that level until it has had 2 s under 10 ms, or for 30 s. |

A new host waits on its connection while no origin admits it, and its channel is `offline` meanwhile.

A node that reports a queue delay and keeps answering is slow, and has not failed. Its peers keep it as a writer and as a store, its edges
probe no other parent, and its encoders wait for 16 times that delay, up to 2.4 s. A refused connection is still acted on at once.

A suspended channel keeps its writer, its stores and its listed parts. It lists no gaps, and its idle timeout does not run.

| Who | Sees |
|---|---|
| A viewer | `503` with the reason `suspended` for playlists, and a discontinuity afterwards if frames were lost |
| An RTMP, SRT or WHIP host | Nothing. Its connection stays open, and all but the last 1.5 s of its frames are lost. |
| A native encoder | The refusal `suspended`. Its next hello waits on one connection until the channel resumes. |
| An operator | The channel's health `cluster` with that reason, and the metrics `vaselka_log_suspended_channels` and `vaselka_log_queue_seconds` |
| The admin API | `503` for listing, starting or updating cues. The end of a cue is pending until the channel resumes. Ends of the broadcast, revocations and privacy apply at once. |

After 2 s, the origin offers its suspended channels to peers that have spare CPU time. If most of them have some, it offers all channels after 0.5 s, the most watched first. A channel's **audience** is the number of its viewers, which
barriers carry from the edges. It falls by half per minute at most, so a channel keeps its rank during an outage.
