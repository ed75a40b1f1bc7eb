# Shedding bitrate before viewers

## Problem

A full edge refused viewers while others got 1080p, although a refused viewer misses every deal and one on 240p misses
none. Players needed 25 s to shed bitrate by themselves. Nothing noticed a full network: behind saturated links, the
existing viewers fell to 51% reach. A viewer who swiped opened a new connection, and so lost their admission.

## The ceiling

| Option | Result |
|---|---|
| Step one rung down while the load is high, and up while it is low | Not built. Rungs differ twofold and players obey 1 to 2 s later, so every step up would overshoot. |
| Budget divided by viewers | Not built. It wastes what slow links leave. |
| **Max-min fair share of a measured budget** (chosen) | A joining viewer counts before its load does, so the ceiling falls within 200 ms of a step. |

Each connection draws a rank once. Between two rungs, the matching share of ranks gets the upper one, so the load is
linear in the ceiling, and noise moves only a few viewers.

CPU time is modelled as bits plus a constant per response, and only the scale is measured. A client that downloads at
line rate therefore raises both the work and the busy time, and lowers nobody's ceiling.

**A wrong first version** (4975fd3) refused at the ceiling's own target of 75%. With 12,000 viewers at 360p on three
edges of an 8-core machine, and one edge killed, the ceiling raised reach from 76% to 94%. But the survivors refused
36,000 to 51,000 requests at a delivery p99 of 110 ms: the room that was kept for a lost edge's viewers was denied to
them.

The second version (f2f28ed) refused at 95%, which the reserves took past saturation. With 8,000 TLS viewers of 240p
offered to one core, it admitted 4,129 to 4,682, whose p99 delay was 320 ms to over 500 ms. A limit of 80% admitted 3,234
to 4,041, at 163 to 173 ms. The limit is 85%, so that viewers who fail over fit up to 89% and those who swipe up to 94%.

**A step over TLS is bound by handshakes.** 2,400 joins in a second are 1.2 s of one core. Three seconds after that step,
reach was 78.0, 93.8 and 99.2%, and it passed 99% after 6, 5 and 3 s. A ceiling cannot help much: it acts a segment
later, and 3,200 viewers take more than half of the core even on 240p. Lowering the target while handshakes wait was
rejected, because a flood of handshakes would then put everyone on 240p.

## Congestion

A worker reads `TCP_INFO` of 400 random sockets a second. The difficulty is that a phone's own link congests its socket too.

| Signal | Verdict |
|---|---|
| Smoothed RTT above the minimum | Rejected unmeasured: delayed acknowledgements and a cell's own queue raise it on most sockets. |
| Busy time | Rejected unmeasured: with an RTT of 200 ms a socket always has unacknowledged data. |
| **Loss recovery, or unsent data that the receiver has room for** (chosen) | See below. A client that does not read cannot cause it. |

The congested share of 60 viewers with no shared bottleneck, through the packet-level shaper, one run each:

| Traces | BBR | CUBIC | While all join, either |
|---|---|---|---|
| Reference mix | 0.08 to 0.22 | 0 to 0.11 | 0.46 to 0.51 |
| `norway-3g` only | 0.12 to 0.29 | 0 to 0.07 | 0.54 to 0.55 |

The last column was a surprise: slow start looks like congestion. Sockets now count only after 128 KiB. One that has had
no acknowledgement for 400 ms does not count either, or a partition would set the link's rate to zero.

The first version raised the admission limit together with the probing rate. Behind a 200 Mbit/s link it went from 398 to
538 viewers, who then did not fit even on 240p. A ceiling can be lowered again and an admission cannot, so only ceilings probe.

`scenarios/overload-egress.yaml` behind a real 200 Mbit/s link, with the same player, on a busy machine. Runs whose timers
were late are left out.

| Reach, % | 3 s after the step | Of the first viewers, who swipe, over the run |
|---|---|---|
| 310412d | 83.9, 87.1 | 80.5, 75.7 |
| `--max-egress-mbps` | 100, 100, 100, 100 | 99.95, 99.99, **72.1**, 99.5 |
| Detection alone | 99.1, 99.8, 97.0, 96.9 | 99.5, 99.7, **90.0**, 99.97 |

The two bad runs were simultaneous, and both refused viewers who fit. The likely cause is that a stall of the machine
slowed the link, and that the edge kept that rate as its limit for a minute. It was not verified.

## Swipes

| Option | Why not |
|---|---|
| Reserve a released slot for the client's address | The next channel is often on another edge, and carriers share addresses. |
| A signed ticket | It needs a key on every edge, and protects nothing: a client can take a slot by playing. |
| **A query parameter that opens a reserve of 10%** (chosen) | |

New viewers refill a swiper's old slot, but are refused again until the count is below the limit, so the reserve does not fill up.
