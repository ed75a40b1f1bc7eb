# Far edges

## Problem

With emulated links, an edge 80 to 250 ms from its parent, with 0.5% loss and CUBIC, refused 93 to 98% of blocking requests. One viewer of
1080p stopped 240p for everyone. A channel's first viewer got a 503 at 250 ms, and at 350 ms the edge changed parent ten times in 45 s.

Four causes are independent of each other:

- CUBIC carries about 1.2 × segment size / (round trip × √loss), which is 0.8 Mbit/s at 250 ms and 0.5%.
- All rungs and their headers shared one ordered stream.
- A blocking request is held for 400 ms, and a part takes 200 ms of that. Any retransmission on a path of over 200 ms is therefore a 503.
  A 240p record has six packets, so even the lowest rung alone, with unlimited throughput, would lose 3% of its requests (calculated).
- A barrier of 350 ms, sent every 200 ms, is up to 550 ms old. The parent was suspect at 400 ms.

## Transport

All options use the same protocol: headers and barriers twice (now three times), and one stream per rung. One client follows 240p, 480p and 1080p for 60 s, which is
6.9 Mbit/s. The loss is 0.5% each way. A cell is the rate received in Mbit/s, and what played. One run each.

| Transport | 80 ms | 170 ms | 250 ms |
|---|---|---|---|
| QUIC streams on one connection (quic-go 0.66) | 3.1; 240p, most of 480p | 1.8; 240p | 1.1; 240p with a p95 wait of 3.9 s |
| One QUIC connection per stream | 4.8; 240p and 480p | 3.3; 240p, two thirds of 480p | 2.5; the same |
| TCP connections with CUBIC | | | 1.9; 240p |
| **TCP connections with BBR** (chosen) | 6.9; all | 6.9; all | 6.9; all |

quic-go has only a loss-based congestion control, and no interface to replace it. Its streams share one window, so the lowest rung suffers from
the others although no stream blocks another. Under 1% of blocking requests failed with every option: that gain is from the protocol.
The QUIC version is the commit "Try QUIC streams for the lanes of far links".

BBR is set on a socket after it has connected, since a route's algorithm replaces an earlier choice. Any user may select it once the module is loaded.

## Copies of headers and barriers

A playlist needs only headers, so they are sent apart from the payloads, on several connections with an implicit sequence number. The receiver takes
each from the copy that has it first. The tree still sees one ordered stream, so its protocol did not change. A request now fails only if all copies
stall together. UDP with repeated datagrams would do better still, but needs another port and its own encryption. It was not built.

Two copies suffice for one channel. With 150 channels on a link of 250 ms and 0.5% loss, each copy is stalled most of the time. In alternating runs on
busy cores, two copies refused 1.7 and 1.9% of the blocking requests, and **three** 0.6 and 0.7%. Only the first run had a valid timer delay.

Pushed headers omit an unchanged ladder and init sections, and a subscription's headers are compressed, so that a window fits TCP's initial
congestion window. Neither was measured by itself on a far link.

## A bottleneck

Separate connections isolate rungs from each other's loss, but not from a shared queue. The link has 0.3% loss, 150 ms and 4 Mbit/s, or 0.5%,
250 ms and 2 Mbit/s, with a queue of 200 ms, and one client requests 1080p throughout. A cell is the share of refused blocking requests, and the changes of parent.

| Change, cumulative | 4 Mbit/s | 2 Mbit/s |
|---|---|---|
| The child sheds a rung that is 1.5 s and two round trips late | 16%, 10 | |
| The parent limits a lane's pacing rate when its round trip grows, judged at each payload | 1.3%, 0 | 11%, 4 |
| **Judged every 50 ms while the lane has data, and raised only as far as the path has delivered** (chosen) | 0%, 0 | 0.3%, 0 |

The second version failed because a shed rung sends no payloads, so nothing slowed its backlog, and because single fetches raised the limit without testing it.
A client that also took 360p, which fits, then got only 11% of its parts in time: all lanes yielded alike, BBR took seconds to recover from a low limit, and 360p
inherited the backoff of 1080p. The highest busy lane now yields first, a reduction is at most a half, and each rung has its own backoff. The threshold rose from 60 to 90 ms,
because delayed acknowledgements alone kept a slow lane at 60. At 4 Mbit/s and 150 ms, 360p and 480p then lost no part in five runs of six, and 480p 29% in the sixth.

The end-to-end test, which has no 480p, still lost a quarter to a third of 360p in two runs of five. A trace showed no limit on that lane: BBR itself had settled below
the rung's bitrate, while the fetches of the shed 1080p took the rest. A limited lane now also yields to a backlog of 500 ms in a lower one. In six runs on an overloaded machine, 360p
then had at least 96% of its parts within a second, and 240p 93% in one run and over 99% in the others.

At 2 Mbit/s and 250 ms, with 8 Mbit/s requested, the first 45 s refused 1 to 13%, and the worst runs changed parent and started again on a second link. A far parent
that still pushes records is now kept for 3 s, which gave 1 to 7%. The rest is the overshoot of four slow starts at once.

Shedding is per channel, so that a relay's slow channel does not take a rung from its other channels.

## A longer route

The limiter compared the round trip with the kernel's minimum, which lasts for 5 minutes. With 150 ms added to a link of 80 ms for a minute, every upper rung stayed at the lowest rate
to the end. Delay that lasts for 3 s although no lane can yield further now becomes the new minimum, until the lowest rung's lane measures less. In one run each, side by side, the
rungs returned after 30 to 40 s, and the mean bitrate of the run rose from 206 to 344 kbit/s (760 without the delay). A minimum over a short window was not built: it would rise with the queue that the limiter tolerates.

## Fetches that were never answered

Two were found by reading, and each then failed a test. A child keeps 50 payloads that overtake their headers. It dropped the others, and then waited for them
for good, because their headers promised a push. It now fetches those. And a writer asked its stores for a payload only if it had the header when the fetch arrived. An earlier fetch waited
for the paced loading of the history, which stops without spare CPU time.

## The first viewer

A cold start took a TCP and a TLS handshake, a probe, a subscription, and four round trips of slow start for the headers. Standby links remove the
first two, and a subscription that travels with the probe removes the fourth: 0.32 s at 250 ms, where 219071b needed 3.1 s. The window stays hidden until a barrier has
passed, because only that says whose records they are.

Whether a link is far is taken from the kernel's round-trip time at the handshake. A time measured in the process would grow in an overload, and seven more
handshakes per link would then add to it. Timeouts follow the barriers' own round trip, which includes a relay's link.

## The player stayed at 300 kbit/s

That was left unexplained in [player-upstream-delay.md](player-upstream-delay.md). `vaselka play` on an unshaped link behind an edge at 350 ms, one run of 40 to 50 s each:

| Change, cumulative | Estimated link | Usual rung |
|---|--:|--:|
| None | 1 to 7 Mbit/s | 300 to 700 kbit/s |
| A wait for the first byte of up to four upstream delays is not the link's | 270 Mbit/s | 1,400 |
| That wait counts as server delay in the selector | | 1,400 |
| **The join's correction uses the least measured transit time** | | 5,000, from 8 s on |

The third change was a wrong guess for this symptom, and was kept because it is the same wait. The last was found by printing each playlist's lag, which was
a constant 53 and then 105 ms on an idle link. The first part took over 650 ms, so the player opened another connection. A new connection attributes its first lag
to the link. During a join the player removes that supposed queue from arrival times, which moved its live clock earlier by as much, and so confirmed the queue for good.

## A latent wrong answer

New timings made one seed of `TestEdgesDiscardAWindowThatIsAheadOfTheLog` fail. After a restore of etcd, an edge discarded its window, and received it again from a relay
that had not noticed yet. A barrier of the new log then confirmed the union. A barrier now counts only if its record is in the timeline of the window's last.

## An edge listed what it could not deliver

A shed rung stayed in its playlist, and got one part per round trip. A client that ignored the ceiling therefore timed out on listed parts for as long as it followed the rung.

| Option | Verdict |
|---|---|
| List a part only when its payload has arrived | Not built. At 0.5% loss, a third of the 1080p parts (90 packets each) lose one, and each would be a 503 for a blocking request. |
| Mark the parts as gaps at that edge | Not built. A playlist would no longer be a function of the log, and a part would be a gap at one edge and not at the next. |
| Redirect to an edge near the writer | Not built. Edges know no other edges, and it would send a far site's viewers across the same long distance. |
| **Refuse the rung's playlist** | Chosen. What was listed before is a bounded debt. |

With 1080p on 4 Mbit/s and 150 ms, 17 parts were listed before the refusal, and all arrived, the last after 5.3 s. Their requests are now held beyond 4 s.

The old retry listed the rung again at once, and with it 12 s of parts that the edge lacked. A retry is now a trial without a listing. Its first version passed wrongly: 5 Mbit/s through 4
falls behind by only a second in 5 s, which is under the limit. A trial now lasts until no pushed part is late by more than a part and a round trip.

Our player first learned the ceiling only from a playlist with status 200, which it no longer got on that rung. It then waited for the parts that it took to be in the edge's socket, and
missed 2 s. It now asks for the lowest rung's playlist, and starts the segment again.

A request for an old part also prefetched 3 s behind it, into a lane that delivers in order. Over a far link that is now the rest of its segment. This was not measured by itself.

## The resulting rules

This is the state at `27bc0500`.

| Cause | Mechanism |
|---|---|
| A lost packet stops a connection for over a round trip | Headers and barriers travel on three connections, and the first copy counts. Each of the first five rungs has its own connection. An edge lists a part when its header arrives, and holds requests for its bytes. |
| A barrier is already old when it returns | An edge sends one every 100 ms from a round trip of 150 ms, and every 50 ms from 300 ms. The 600 ms limit of freshness is unchanged. |
| Every parent is slow | A parent is suspect after two round trips, one barrier interval and 100 ms, and at least 400 ms. One that still pushes records is left only after 3 s more. |
| Handshakes take two round trips | A node stays connected to up to 16 far candidates, and subscribes together with its first probe. |
| A bottleneck's queue would delay everything | The connections of the upper rungs slow down, the highest first, while the round trip is 90 ms above its minimum, or a lower rung falls behind at that bottleneck. |
| A rung does not fit | It is **shed**, with all higher ones, once a part is 1.5 s and two round trips behind its header. |

**An edge does not list a shed rung.** Its playlist is `503 rung-shed`, and the other playlists carry a bitrate ceiling below it.
A request for a part that was already listed is held until the link has carried it. The lowest rung is never shed. After 5 s, and after twice as long each time up to 80 s,
the parent pushes the rung again as a trial. It is listed once 5 s of it have arrived in time. `vaselka_fanout_shed_channels` counts the channels that have a shed rung.

### Between regions

| Invariant | Mechanism |
|---|---|
| A rung crosses to a region once | The region's edges meet at its first relay in the channel's order, which takes only the rungs that they watch. |
| One failed link stops no channel | A relay that has had no parent for 600 ms also probes a relay of each other region, and takes this **detour** until the writer answers it again. |
| Detours form no cycle | A relay answers another relay's barrier only with the writer's own answer, and searches for a detour only while an edge asks for the channel. |
| A longer path takes effect at once | Each answer carries the sum of its links' round trips, from which timeouts and the barrier interval follow. |
| A silent region hides no writer | The origins that a relay asks alternate regions. |
| A viewer outlives its region and its router | Its playlist names a third edge in the nearest region that has the capacity for the viewers of its own. That edge gets no request until then. |
| A region that is cut off keeps no viewer | A router that hears neither of two other regions ranks its own edges last, unless they confirm the channel. |

One run of 60 s each, on three shared cores, with an emulated link between one edge and its relay. One client sends a blocking request for each
part, and then requests that part. `go test -tags e2e ./e2e/delivery -run Far -v` repeats these cases as root.

| Link | First playlist | Blocking requests with a 503 | Wait for a part after its playlist, p95: 240p, 1080p | Changes of parent |
|---|--:|--:|---|--:|
| 80 ms, 0.5% loss | 0.14 s | 0 of 301 | 0.02 s, 0.47 s | 0 |
| 170 ms, 0.5% loss | 0.23 s | 0 of 301 | 0.20 s, 0.52 s | 0 |
| 250 ms, 0.5% loss | 0.32 s | 0 of 301; 1 in other runs | 0.26 s, 0.58 s | 0 |
| The same without BBR | 0.27 s | 0 of 301 | 0.12 s, shed | 0 |
| 150 ms, 0.3% loss, 4 Mbit/s | 0.22 s | 0 of 301 | 0.04 s, shed | 0 |
| 350 ms | 0.45 s | 0 of 301 | 0.02 s, 0.35 s | 0 |
