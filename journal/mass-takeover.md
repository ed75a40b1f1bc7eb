# Mass takeover: a member, one write, and batches

## Problem

On 250 machines, the 651 takeovers of a zone's loss took 0.5 to 1 s. The limit is about 30 ms: two round trips between origins and one write to etcd.
The counters of [monitoring](../docs/guide/monitoring.md#takeovers-and-writes-to-etcd) were added to find out why.

| Step | 250 machines, p50 / p99 | 500 channels on four cores, p50 / p90 | Cause |
|---|--:|--:|---|
| Query | 10 / 50 ms | 0 / 36 ms | |
| Slot and intent | 200 to 500 / 1,000 ms | 93 / 757 ms | etcd's election. On busy origins, only two takeovers ran at once. |
| Seal | 10 / 100 ms | 86 / 248 ms | The encoder's next origin had no connection to the members. |
| Copy | 2 / 200 ms | 172 / 454 ms | A record that both members had was fetched, sent again and synced, on new connections. |
| Generation | 200 to 500 / 500 ms | 55 / 192 ms | Each takeover needed 2.7 intents and 2.4 generations, because the encoder's origin and both members competed. |

Members won 412 of the 651, so their encoders were forwarded. Every other new writer had to copy the window, and wrote to etcd again when it had.

## Changes

| Change | What it removes |
|---|---|
| The writer names a member in its acknowledgements, and the encoder tries that first. The same member is the first to adopt. After a handover, the refusal names the new writer. | The read of the state, the handshakes, the competition, the forwarding, the repair and its write |
| No intent if the writer refuses the connections of the successor and of every member, or if the successor is a writer that is sealed already | One of two writes. In a simulated loss of two regions, the second case shortened the outage from 1.3 to 1.6 s to 0.9 to 1.2 s. |
| No copy of a record that two reports have | The copy step: 0 ms at p90 in all later runs |
| Two requests to etcd in flight per origin, each with up to 32 swaps, by rank and audience. This replaces the slots. | Requests in proportion to channels, and the queue for slots |
| A failed swap waits for 50 to 600 ms, doubling, with jitter. | A repetition every 50 ms |
| A member asks other holders for their lists 0.6 to 1.6 s later. | Lists were about 1.3 ms of CPU time per takeover in a profile, and the remote ones are most of that. Not measured alone. |
| No dial for 200 ms after a refusal | A dial per message to a dead origin: 175,000 in 6 s on 250 machines. Not measured alone. |
| From 40 ms of queue delay, one request of at most eight swaps. An unwatched channel waits for up to 10 s while others are suspended. | See the wrong guesses. |

A batch is one flat transaction, because control nodes refuse nested ones from origins. After a conflict, the other swaps are repeated together. If a
channel's condition has failed, the batch is halved until that swap is alone. [An earlier entry](zone-loss.md#who-watches-a-log-state) rejected batches on paper, with 1,300 writes in mind.

## Results

The figures are the p50 and p99 of the time from the kill until an encoder is accepted again, in milliseconds. The kill itself takes 0.1 s or more. One machine ran all nodes and
the load generator, with 1/50 of the usual bitrates, and its host withheld CPU time, so **nearly every run is invalid as a timing:** of the first table, only one before and two after, with 480 channels, are valid.
"Before" is `c671766a`. "After" also has other changes of that day. The runs alternated.

| Channels, origins, cores | Before, three runs | After, three runs | Longest interval of the recorded channels: before; after | Deal reach of the worst second: before; after |
|---|---|---|---|---|
| 480, 12, 10 | 396 / 832; 325 / 828; 345 / 690 | **147 / 367; 184 / 352; 155 / 376** | 759 to 898; 429 to 603 | 95.4 to 95.5%; 95.3 to 95.7% |
| 1,000, 6, 8 | 2,150 / 4,283; 1,827 / 3,799; 1,688 / 3,174 | 905 / 1,957; 572 / 1,926; 702 / 1,175 | 1,386 to 2,050; 1,426 to 2,221 | 38.2 to 95.3%; 95.0 to 95.5% |
| 1,800, 6, 14 | 1,888 / 3,347; 1,887 / 3,937; 2,266 / 4,399 | 872 / 1,923; 694 / 1,549; 812 / 1,528 | 881 to 1,671; **1,427 to 2,086** | 92.2 to 94.9%; 94.2 to 94.9% |

The recorded channels lost 48 frames in one run before, and none after. With 300 channels per origin, the most watched ones wait longer than with the slots, because all seals and
reconnections share their queues. One run after suspended 150 of the 1,000 channels. An earlier series had more withheld CPU time:

| Channels, origins, cores | Before, three runs | After, three runs |
|---|---|---|
| 240, 30, 6 | 1,255 / 1,988; 555 / 1,365; 1,003 / 1,592 | 713 / 1,108; 751 / 1,331; 306 / 461 |
| 480, 12, 8 | 776 / 1,663; 571 / 1,234; 591 / 1,351 | 534 / 1,015; 733 / 1,414; 343 / 639 |
| 1,000, 6, 8 | 2,061 / 4,860; 2,548 / 4,350; 2,466 / 4,690 | 853 / 1,288; 1,099 / 2,378; 1,274 / 2,629 |
| 1,800, 6, 10 | 4,118 / 7,954; 1,799 / 3,319; 1,424 / 2,881 | Twice the run did not reach its fault, for a reason that was not kept; 1,034 / 2,167 |
| 500, 6, 4, with the pacing | 1,575 / 3,861; 600 / 1,731; 970 / 1,846 | 511 / 1,337; 690 / 1,354 |

The first four rows alternated, and lack the pacing. The host withheld 1 to 133 s of CPU time in the runs before, and 621, 424 and 85 s in those after. Forwarded encoders
fell from 17 to 296 per run to 0, and once 9. On 60 machines with eight channels each, takeovers ended after 130, 290 and 490 ms at p50, p90 and p99.

Single runs with 240 channels on nine origins and four cores separate the two large steps.

| Version | p50 / p99 |
|---|--:|
| Before | 455 / 902 |
| A member, one write and no copy, with the slots | 508 / 1,050 |
| Also batches in place of the slots | 382 / 737 |

One writer's drain, kill and partition put at most 217, 301 and 532 ms between parts before, and 240, 280 and 568 ms after, in 10, 10 and 8 repetitions. That is no change.

## Wrong guesses

- **A cheaper takeover alone would help.** With the slots it gained nothing on busy cores: half a second at p90 was the wait for one.
- **Without slots, nothing needs a limit.** With 1,000 channels on saturated cores, the longest interval of the recorded channels rose from 1.6 to 1.9 s to 2.3 to 3.6 s, and origins suspended
  149 to 433 channels instead of none. On 60 small machines, watched channels were as late as the others. All replays entered the queues at once, so the pacing was added. The second case has not run with it.
- **Simultaneous placements are harmless.** A batch saw the loads from before its first swap, and 300 starts then needed 70 s of rebalancing. A batch now counts its own placements.

## What was not built

| Option | Why not |
|---|---|
| No intent for a silent writer | A paused writer would stay sealed if etcd had just failed, although the channel could have continued. |
| The witness's reply as its seal | It saves one round trip, and needs a rule for members of earlier releases. |
| Separate keys for members, cues and the host's status | Origins of the previous release read and write the one key during an upgrade. A takeover now writes it once instead of three times. |
| No outbox without a receiver | Origins do not know whether there is one. On 250 machines the writes of events were the workload's deals, and they now share batches behind the takeovers. |

## What remains

- A takeover still needs etcd's leader and one write, which took 30 to 50 ms at rest on 250 machines. A leader that falls silent costs its election timeout, and a silent writer two writes.
- Where survivors lack CPU time, each of the three round trips waits in their queues.
- A host whose ingest node is lost too, or whose encoder lacks the member's address, reaches any origin. That takeover has one write, but still a repair.
- 20,000 channels on 250 origins are only calculated: 6,700 writes in about 700 requests, followed by 13,300 removals of lost members at the rate of repairs.
