# STATE-601: a lot sells at a lower bid although every bid got 200

**Found by** an independent test of the admin API (B1), an independent record of clients' requests under faults (H2), and the project's own journal (K12).

**Symptom.** Bids were 50 ms apart, and the writer paused for 150 ms: 18 of 18 lots sold below the last bid. One lost packet, a paused control node, or a client's retry did the same.

**Cause.** The writer ordered updates by its own time less the request's age, which omits every wait in a socket. It also started a goroutine per message, which lost one connection's order. An update had no ID, so a retry was a new bid.

**Fix.** Arrivals are bounded and not estimated, an update that is or may be out of order is refused, and a client can number its updates. [The order of updates](../order-of-updates.md) has the design, the rejected options and the costs.
A cue's start uses the same upper bound, so it no longer includes the time in transit either.

Two related holes were closed. A new writer skipped its check if the control node's cache lacked the cue. It also took a delayed update that restated the current value as proof that later ones were in order.

**Tests.** `TestEveryBidTakesEffectInOrderDespiteALostPacket`, `TestStatusSaysWhatHappenedUnderFaults`, `TestClientClockBoundsHoldUnderAnyDelayAndDrift`, `TestRequestThatHasWaitedInItsSocketHasItsTrueArrival`, and those of `cue_order_test.go`.
`TestOvertakenUpdateIsRecordedAndDoesNotWin` asserted the old fall of the price, and is replaced by `TestOneControlNodesClockOrdersItsUpdatesWhateverTheirAges`.
