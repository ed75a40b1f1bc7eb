# The order of a cue's updates

## The problem

A writer dated a request as its own time less the age that the control node had sent. That omits the time in transit and in sockets, so a delayed bid looked like a later one.
One lost packet, or a pause of 150 ms, sold a lot at a lower price although every bid got 200 ([STATE-601](bugs/state-601-lower-bid-wins.md)).

## Design

An arrival is now an interval that contains it. A delay can widen the interval, and never moves it.

| Step | Mechanism |
|---|---|
| At the control node | With HTTP/1.1 on Linux, the kernel's time of the socket's newest data (`TCP_INFO`), which is right after a pause too. With HTTP/2, that is only an upper bound. The lower one is then the start of the process's last stall, which a timer of 10 ms detects. |
| Between two requests of one node | That node's monotonic clock, with no conversion |
| Between nodes | The writer probes each connection every 20 ms. A reading was taken after the probe left and before the answer arrived. The bounds of all readings are intersected, with 0.1% of drift. |
| Between regions | Those bounds are as wide as the round trip. They are narrowed to the span of two estimates: their middle, and what the two wall clocks say. A wall clock outside the bounds is ignored, and they stay wide. |
| Between writers | Nothing is compared. A request from before the writer's start is refused if a revision, or the filter of restated values, shows that its attribute may have been set since. |

The packager refuses an update that would only overwrite later ones' values with 409, and drops an overtaken `duration` from one that sets more. If it is overtaken in part, or the intervals overlap so that it may be over 20 ms older, it answers 503, after which the guide has the client repeat its highest bid.
That alone is safe. To make refusals rare, the writer holds a command until each control node that uses the channel has reported that it has sent all earlier ones, for at most 500 ms.

Arrival cannot order a client's own retry, or a request that is delayed before it arrives. The optional `sequence` does. The cue's newest revision keeps the highest, in the log and in etcd.
The request's ID is then a hash of its content, so a repetition through any node gets 200. Such an update always adds a revision, because nothing else takes its number to etcd.

## Rejected, on paper

| Option | Why not |
|---|---|
| The control nodes' wall clocks alone | A skewed clock would silently reorder bids. |
| The midpoint of a round trip alone | It is an estimate again, and wrong on an asymmetric path. |
| A revision of etcd for each request | It costs a commit per bid, stops bids without etcd, and moves the race to the path to etcd. |
| One request at a time per control node | It allows 5 bids a second, and orders nothing between nodes. |
| A fixed delay before each update | Every bid would wait for the retransmission timeout of 200 ms. |
| Recording an overtaken update and restoring the later value, as before | Receivers of webhooks saw the price fall. Its fallback also confirmed bids that it dropped. |
| Applying only the attributes that are not overtaken | A bid could get 200 without its price. |

## Costs

`TestAuctionsOnManyChannels -auction-duration 10s`: 10 channels, 2,000 bids spread over three control nodes. Alternating runs on 4 cores of a busy machine. No bid was refused.

| Version | Median, ms | p99, ms | Control nodes, cores | Origins, cores |
|---|---|---|---|---|
| `e70ce452` | 168, 194, 203 | 312, 317, 328 | 0.57, 0.63, 0.52 | 0.37, 0.37, 0.34 |
| With probes | 190, 231, 209 | 297, 367, 343 | 0.63, 0.61, 0.53 | 0.43, 0.44, 0.38 |

Between regions, an order is wrong if a wall clock and the path's asymmetry both err by over 20 ms in the same direction. [Bids between regions](bugs/state-601-bids-between-regions-are-refused.md) has the reason and the measurements.
The following was not measured. The first command on a connection waits for one probe, or for eight if the round trip exceeds 10 ms. A control node that fails delays the other nodes' commands for its channels once, by up to 500 ms.
