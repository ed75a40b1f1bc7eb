# Admission by measured cost

## Problem

The [first budgets](bitrate-ceiling.md) counted a connection as a viewer after any media request, at the bitrate that the
host declared. One host that declared 900 Mbit/s cut an edge to 46 viewers, and 0.8 Mbit/s of HEAD requests filled one. After
a zone loss, edges refused viewers who fit. Under an egress limit they refused at 78% of the link.

Unless stated, figures are from a busy virtual machine, with BBR. CUBIC was not tried.

## What is a viewer

| Option | Result |
|---|---|
| A moving average of each connection's output | Not built. Keyframes and the sampling interval make it noisy, and a cap at one viewer then biases it low. |
| **A connection counts while the media that was sent to it plays** (chosen) | A player is exactly 1, a HEAD request 0, and a player's HTTP/1.1 connections add up. 15,000 idle connections left the count at the 3 real viewers. |

A new connection gets one second in advance, or a crowd would not count until it is too late. That second is the one claim
that remains: 6,000 connections that request a segment and never read lowered the ceiling for about 1.5 s. Ending the advance at the first
part (0a0fe0a) was wrong. Viewers at the live edge then stopped counting at the first shortfall, the edge looked empty, and reach
on a full link fell to 16%. For the same reason, buffers drain at a quarter of the speed while the edge itself is late.

## The processor

Three edges with two workers each shared one core, as co-located edges do.

- **Waiting for a core counted as spare time.** At 540 viewers a worker measured 19% busy, and the six together claimed 2.5 times
  the core. The loop now counts as spare only the sleep that it asked for, or the time until it was woken; at 500 viewers it
  measures 53%. `/proc/stat` was rejected, because a niced batch job leaves no idle time either. `schedstat` needs a locked thread.
- **That has a price.** With 5,000 viewers, 80% of the core, and an edge killed, both versions kept 100% reach, but the new one halved the
  bitrate for 8 s and the old one lost 13% for 2 s.
- **A fixed limit of 120% for failovers collapsed** under 9,000 viewers, to 27% reach, where the old limit gave 37%. Every viewer of a late edge
  reconnects, and so becomes a failover. The allowance now shrinks as the worker saturates. That gave 33%: this load
  is still a collapse.
- **Shrinking it at once was wrong too.** On 18 machines at 85% CPU, the reconnections of a zone loss lowered the estimate from 6,000 to
  3,800 to 4,800 for six seconds. Failovers may now fill the capacity of the last unsaturated moment, less 2% a second. Only the simulation has checked that.
- **Keeping a refused cleartext connection open** raised the refusals from 85,000 to 619,000, with a player that ignored `Retry-After`.
- **Waiting handshakes now lower the target,** which the first design had rejected. The cap of 30% means that a flood
  costs bitrate only on an edge that is over half full. It was not timed by itself.

In three runs of `scenarios/overload-cpu.yaml` on an idle machine, the step to four times the viewers cost no reach. Under the excess,
viewers who swipe fell to 98.6, 98.9 and 97.6%, and to 91% in one run on the busy machine (**a miss**). The likely cause is that their new handshake waits behind those of viewers who will be refused, and nothing before
the handshake tells them apart.

12,000 cleartext joins in one second on one core stall the present viewers for about 5 s, and for over 10 s before this change. Counting
connections from their first playlist (f4fecdd) gained nothing, because refusing that crowd already takes more than the core.

## The link

**Pacing.** The workers share one token bucket, which only the scheduled writes wait for. Due answers pass it, so the queue of a
full link cannot make a playlist late. That is what allows 90% of the payload rate as the target.

`scenarios/overload-egress.yaml` behind `tc tbf` at 200 Mbit/s with a 50 ms queue, three simultaneous pairs of runs:

| | bfba07e | Now | bfba07e, no flag | Now, no flag |
|---|---|---|---|---|
| Reach from 3 s after the step to 450 viewers, % | 90.8, 91.5, 91.3 | 99.9, 100, 100 | 87.2, 86.5, 89.0 | 98.2, 99.3, 87.1 |
| Viewers on time when 1,050 are offered | 398, 403, 401 | 533, 561, 529 | 382, 380, 389 | 515, 510, 439 |
| Reach of the first viewers, who swipe, % | 63.9, 68.7, 68.7 | 98.2, 99.8, 100 | 73.9, 76.3, 82.0 | 99.4, 94.5, 90.7 |
| Late answers that 10 viewers saw | 2, 1, 1 | 0, 0, 0 | 1, 4, 3 | 8, 29, 49 |
| Late answers that the edge counted | 0 | 0 | 0 | 385, 616, 399 |

Without the flag, more answers are late than before, because the edge now fills the link. In 2 of 6 other runs it never detected
the congestion, and reach was 81% and 89%.

**Whose congestion is it?** Each rule below was added after a wrong verdict.

| Rule | The case that needs it |
|---|---|
| Compare counters, not states | A sample every 200 ms is locked to the phase of the parts. This one was reasoned, not seen. |
| No socket is unimpaired | 300 connections that drop their own packets were 96% of the sockets. A vote per address was rejected, because carriers and test rigs share addresses. |
| 12 sockets more than a quarter | 36 viewers on 3G traces reached a quarter, with no unimpaired socket, once in a minute. |
| A quarter of the congested sockets deliver less than they used to | 80 viewers on equal links of 0.9 Mbit/s were up to 98% congested, with no unimpaired socket. When the other rules held, at most 15% of those were slowed, except at one moment that hit two simultaneous runs, probably a stall of the machine. |

The veto is strict, which is a likely cause of the missed detections: behind a queue of 5 ms, 1 to 4% of the sockets escape loss by luck.

**A cut** from 2,000 to 120 Mbit/s with a 200 ms queue, under 200 viewers:

| | bfba07e | Paced | Paced, in batches of 16 KiB (chosen) |
|---|---|---|---|
| Reach from 3 s after the cut, % | 97.3, 95.6, 96.9 | 99.9, 99.4, 99.9 | 99.8, 99.6, 98.7, 99.9 |
| Worst second, % | 89, 76, 72 | 41, 47, 59 | 94, 75, 87, 64 |
| kbit/s | 293, 286, 291 | 417, 426, 413 | 419, 423, 411, 428 |
| Refusals | 830, 1,186, 927 | 0 | 0 |
| Seconds until 90% of the bitrate is back | Over 18 | 14, 6, 14 | 6, 6, 14, 14 |

The highest delivered rate of the last second overestimated the link by 10%, so the estimate is the mean. The probe first waited for
losses, which a deep queue delays by seconds; reach then fell to 92% once per cycle. It now backs off when every socket is delayed.

## Other claims

- **Player reports.** A connection counts for no more time than has passed. Clamping alone would lose the outage that the first report after
  a failover covers, so missed time is carried over and replaces later time. A ledger by session ID was rejected: a client chooses its ID.
- **Rungs.** One connection made an edge receive every rung of 60 channels. Now it pays for each lease with the media that it takes. Charging only the
  lease's 3 s left 55 to 77 of 120 Mbit/s, because a new lease also fetches 3 s of history; charging both leaves 18 to 40 in the first 5 s.
  Each reconnection used to renew the advance of three rungs. The debt of closed connections now stays with their worker, and while it is large a
  new connection gets one rung. Refusing that one too was rejected, because the client could then keep every stock player from starting on a rung that nobody
  watches. A client with a connection for each rung therefore still gets all rungs, as that many viewers would.
- **Gray pictures** were cached for one init section per rung, so two sizes evicted each other. They now stay with their segments.

## The resulting rules

This is the state at `27bc0500`.

2. When that runs out, media playlists carry a bitrate ceiling. What viewers on slow links
   do not use goes to the others. If the fair share lies between two rungs, a matching share of the viewers gets the upper one.
   A viewer *holds* a rung that it has played for 5 s, and keeps it until everyone else is on the lowest. That advantage halves every 90 s.

The thresholds are shares of the edge's estimated capacity, for its processor and for its network link:

| Use of the resource | Processor | Link |
|---|---|---|
| The ceiling keeps it at | 80%, less the time that a crowd is taking to connect. Held rungs may use 95%, to keep 60% of the recent bitrate. | 90% |
| A new viewer is refused at | 90% | 90% |
| A viewer who fails over from another edge, at | 123% of the estimate, falling to 90% as the worker saturates | 94% |
| A viewer who swipes, or resumes on its connection, at | 130% of the estimate, falling to 95% | 110% |

If new connections keep taking over 8% of a worker's time, the excess is set aside for them, up to 30%.
The estimate understates a worker that has spare time, because viewers get cheaper as it gets busier. A swipe may
exceed the link because it frees as much as it takes. `--max-viewers` replaces these limits with a fixed one, which a
failover may exceed by 5% and a swipe by 10%. Viewers never take more than 92% of the open-file limit.

Every 200 ms the edge measures these:

| Quantity | Measurement |
|---|---|
| Viewers | A connection counts for as long as the media that was sent to it takes to play, plus one second from its first whole part or segment. It keeps counting while players wait for its channel to resume. Idle connections, and HEAD, held and failed requests count for nothing, and a fast download counts as one viewer. |
| A rung's bitrate | The size of its parts in the last four segments |
| A worker's capacity | Its output over its busy time, without the time for opening and closing connections. Waiting for a core counts as busy, so other processes on its cores lower the capacity. It rises within a second, and falls within 6 s while a crowd connects. |
| The link's rate | `--max-egress-mbps` less packet headers, or the rate at which the link was full, whichever is less |

Without `--max-egress-mbps`, a worker writes media only while less than 5 ms of its output waits for the machine's own network interface, including any traffic shaping on it.
The queue for a full interface therefore forms in the edge, where playlists overtake media, and the waits give the interface's rate.
If other programs keep a queue there for 1 s, the edge stops waiting, and each viewer gets TCP's share. It checks that every 3 s, by holding back media for up to 200 ms.
With `--max-egress-mbps` it paces its output instead.

A bottleneck beyond the machine, such as a switch or a hypervisor's policer, has to be told from the viewers' slow links. The edge takes it as congested when all of these hold:

- TCP lost or held back data on over 40% of the sockets in the last second.
- A quarter of the sockets that have been fast now deliver less than a third of their peak rate. An audience on slow links does not do that.
- No socket has been without loss and queueing delay for its last 512 KiB, or since the congestion began. One viewer with a clear path therefore outvotes any number of lossy connections.

After congestion the edge slowly tries higher rates, until their further output is not delivered. It finds a restored link in 10 to 20 s.

Once that rate is known, the workers pace their output at it. Set `--max-egress-mbps` if you know it. Detection takes a second or two, in which
answers are late. It needs at least 17 viewers, and fails while a client on another network path, such as a local probe, is playing.
