# The order of work in an overload

## Problem

[Origins shed channels](collapse.md), but the other roles turned their lateness into more work. With a third of the CPU time that the origins needed, the four most watched channels
played 0% of the time, and 300 channels had 2,483 subscriptions on edges and 1,383 on relays. On 250 machines with 20,000 channels nobody played.

## Method

Three loads ran as small processes on eight cores of a shared machine, whose speed varied by a quarter between runs. Each measures what the nodes use, and then leaves them a share of that.
A channel plays in a second in which a probe gets a new playlist.

| Load | Nodes | Shortage |
|---|---|---|
| Origins | 12 origins, 12 relays, 48 edges, 300 channels, 1,100 viewers | The origins get 33 or 42% of their CPU time, on one core. The figure is that of the top four channels, from the 12th to the 32nd second. |
| Return | The same nodes, 220 channels, 900 viewers | All roles get 50% for 10 s, and otherwise 120 or 150%. The figure is that of 12 channels, 8 of them the smallest, from 10 to 20 s after the return. |
| Arrival | 18 origins, 18 relays, 54 edges, 900 channels, 2,000 viewers | All roles share four cores, about half of their need, before the first viewer. The figure is that of the top ten, from the 25th to the 45th second. |

## Results

The runs did not alternate, and `c96e14b9` ran once each.

| Load | `c96e14b9` | `270301ed` | Goal |
|---|--:|--:|--:|
| Origins, 42% | Not run; 0 to 75% in the last release | 98, 96 and 100% | 98% |
| Origins, 33% | 0% | **90**, 98 and **90%** | 98% |
| Channels on edges in that shortage, from 260 | 2,483 and rising | 472 to 491 | |
| Return, 150% | Not run | 100% | All |
| Return, 120% | 2%, and 67% after 50 s | **83** and 100%. **Two more runs suspended channels before the shortage.** | All |
| Arrival | 0%, with 6,359 channels on edges | 93%, with about 1,280 | |
| TCP segments per second without a shortage | 52,700 | 47,000 to 48,000 | |
| One probe's choice among 750 origins | 1.0 ms and 1.5 MB | 2.9 µs and 2 kB | |

## What each step gained

The steps are cumulative. Each figure is one run with 33%, and equal code differed by 60 points while the origins were near their limit.

| Step | Top four |
|---|--:|
| Routers stop at a few stale edges; edges end idle stale channels; candidates come from `topology.Ranking`, grow with the logarithm of an outage, and are probed by audience | 62 and 60% |
| One unanswered probe per origin; queued barriers are merged; light links open no second connection when several are late | 66 and 75% |
| Minor channels lose the minimum of four; suspended channels ask every 2 s; minor ones resume only with spare time | 90% |
| Without that rule for resumption, which left only half of the channels running at 75% in the simulation | 45% |
| The wait for a core counts while channels are suspended; minor channels yield at once | 66% |
| Aligned barriers, and slow heartbeats in an overload | 90 and 31%, the second under a profiler |
| Relays answer what they cannot pass; no direct subscriptions at an overloaded writer; late barriers are not repeated; "minor" is a quarter instead of an eighth | 96% |
| The round trip paces barriers | 96% |

With 120%, the first step alone took the return from 2 to 69%. On arrival, the last two rules of the list below took 88 to 93%, which is within the noise.

## The rules, and why

- **A router cannot see that an edge without the channel would be stale too.** It now infers that from three stale subscribers that are a majority. A hard limit would trap a channel in a large location
  that is cut off, so edges that reach some writer stay admitted while the stale ones reach none. If few edges reach any, those are the top channels' edges, and must not inherit the rest.
  The first version admitted no edge without channels, so an independent test found routers naming three cut-off edges beside three idle ones, and no other region. Idle edges in a fixed prefix of the
  channel's order are now tried, and a cut-off region has no limit.
- **A timer must not repeat what is only queued.** A model with origins of a fixed speed kept a queue of seconds although every channel's work was bounded: each answer released the next barrier.
  It drained only when the interval grew with the round trip.
- **Barriers are aligned on the wall clock,** a relay's 10 ms later, and an origin with many channels gathers them for 3 ms. A relay with 30 edges sends 5 barriers a second, where it could send 25.
  A wrong clock only loses that sharing. A lease instead of the round would have put a clock into the proof of freshness.
- **A short queue delay is no overload.** Hosts that stall an origin make it report one too, so only a suspension or 160 ms changes the choice of parents.
- **A starved child allows its parents its own lateness,** so its probes do not make a healthy writer hand over.
- **A shedding writer reports at least 120 ms.** Its 10 ms between bursts had let each burst start a search at every edge.
- **Players are told that the edge waits for the writer,** and not that it is unconfirmed, while a busy writer answers.

## Wrong guesses

- Handshakes seemed to be the cost of the onset. They were 3 to 8% of the origins' time. No part had over 15%: with a third of the time, about 40% of what is left is the fixed cost of twelve processes.
- Origins that shared a core waited 30 to 80 ms for it while their median queue delay was 0, so each resumed channels until all were late.
- Waiting a second between resumptions after one had failed gave 87% on arrival, against 88%. It was dropped.
- A slow relay seemed to cause the tail of the delivery delay on 250 machines. Records there were as old at relays as at edges, and the tail was the commit's, so edges got no rule for slow relays.

## Costs

- With aligned barriers, no edge notices a paused relay early. The longest interval at the first edge with a part was 606 to 621 ms in `relay.yaml`, against 508 to 566.
  That of a viewer was 620 to 699 ms against 619 to 655 (one run each; 578 to 801 ms in a run beside a compiler).
- A link to an overloaded writer times out after 6 s instead of 2.
- While its relays answer and pass nothing, an edge's smaller channels turn to the origins up to 16 s later than its largest. An independent test found that this stopped 16 channels for 6.9 s
  instead of 1.9 when relays were cut off from the origins. The first timely answer of an origin now ends that delay for all.

## What remains

- **The onset.** An origin needs about 2 s to suspend, and the backlog of that time drains at the small difference between its load and its CPU time. With 33%, the top channels stop for 10 to 15 s.
- **Players raced their backup** also for a suspended channel in these runs, so most channels had two edges during a shortage and for some seconds after it. That exceeds 20% of spare time.
  They now try another edge only every 15 to 25 s: a simulated player opens no connection in the first 14 s instead of 7, and 11 in 134 s instead of 21. The runs were not repeated.
  The check cannot be omitted, because an edge that is cut off during a suspension keeps reporting it. Its viewers now need up to 25 s to leave.
- **Three of six runs with aligned barriers suspended channels at 120% without a trigger,** and none of three without. The aligned runs needed, and so got, less CPU time. The cause is not established.
- Relays and edges order only their searches by audience. They suspend no channel, and a broadcast that has not started has no audience.
