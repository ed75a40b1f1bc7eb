# Valid bids are refused between regions

**Found by** an independent test of the fix of [STATE-601](state-601-lower-bid-wins.md), with three regions (80, 120 and 200 ms) and no fault but in the last row. That fix caused the first two.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The highest bid got 409 because a lot's extension overtook its `duration`. 5 of 5 lots sold low. | One overtaken attribute made the whole refusal final. Connections closed after 2 s, so the writer did not await a sparse bidder. | An overtaken `duration` is dropped, and the rest applies. Any other partial conflict gets 503. Connections stay open for 30 s. | `TestUpdateThatIsOvertakenInPartGetsNoFinalRefusal` |
| 31 to 34% of bids that rotated across regions were refused. | An arrival's interval was as wide as the round trip. | It is narrowed to the span of the wall clocks' estimate and the round trip's middle. 1 of 360 bids was then refused, on a new connection. | `TestEveryBidTakesEffectInOrderThroughDistantControlNodes`, `TestClientClockEstimateHoldsIfWallClocksAgreeOrThePathIsSymmetric` |
| A bid 60 ms before the lot's end got 404 at a far node. | The end was compared with the interval's upper bound. | It is compared with the lower one. | `TestBidThatCanHaveArrivedBeforeThePlannedEndTakesEffect` |
| After a new timeline, the repetition of an applied bid with a `sequence` got 409. | etcd had 16 request IDs, which is 0.8 s of an auction. | It has 128 of a cue with a `sequence`. A channel's cues share 256. | `TestNewTimelineKnowsTheSequencedUpdatesOfFiveSeconds` |

**Rejected.** Dropping every overtaken attribute gives the right final values, but confirms a bid whose price no revision has. A 503 for an overtaken `duration` makes the client repeat it, which undoes the extension.
Causality alone cannot order two arrivals in different regions that are less than a one-way delay apart, so the choice was between refusals and an estimate. The span of two estimates is right if either is.

**Costs**, by calculation. An idle connection exchanges 50 probes a second for 30 s, in which bids at a near node await a far node's report. An auction with a `sequence` writes 2.3 kB more to etcd per change,
which about doubles its share of etcd's history.

`TestDelayedUpdateKeepsWhatALaterRequestHasSet` now expects 503 in place of 409 for its update, which is overtaken in part.

## What remains

**A first bid is overtaken** (`TestKnownIssueFirstBidThroughAFarControlNodeIsOvertaken`). It gets 409 and has no effect, and the lot has the price that it would have had. To apply it, the writer must hold each near
bid until every control node has said that it has no earlier one, whether or not that node is in use. That adds the farthest one-way delay to every bid of every lot, and up to 500 ms whenever one falls silent.
No protocol avoids that wait: until one delay has passed, a run with an earlier far bid and one without look the same to the writer.

It was tried by having the far node list the cues every 10 s, after which the writer awaits it. That ran the admin API and the origins on a fake clock, with a round trip of 200 ms:

| | As it is | The far node is always awaited |
|---|---|---|
| Its first bid, 50, 100 or 200 ms before a near one | 409 | 200 |
| The same, 400 to 1,200 ms before | 200 | 200 |
| Answer to a near bid, median and maximum of 40 | 200 and 297 ms | 252 and 349 ms |
| The same while the far node's link stalls for 400 ms | 200 and 297 ms | 631 and 734 ms |
| Answer to a deal's start at the near node, median and maximum of 12 | 201 and 289 ms | 251 and 340 ms |

Every price and deal would be later, and depend on links that it does not use, so that a lower bid gets a revision which the next one replaces at once. It was not made the default. A backend that bids through a far node can make that request itself.

**Bids without a `sequence` are misordered** by a wrong clock on an asymmetric path. No fix exists. Shift one node's clock by *d*, and move *d* of delay from one direction of its link to the other: every message
then carries the same readings as before, but that node's arrivals have moved by *d* against the others'. The only safe alternative is to refuse all bids within a round trip of each other, which refused a third of them.
