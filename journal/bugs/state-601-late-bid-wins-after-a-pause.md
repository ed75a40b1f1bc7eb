# STATE-601: a late bid wins after its control node's pause

**Found by** an independent test of the fix of [bids between regions](state-601-bids-between-regions-are-refused.md), which caused it.

**Symptom.** A control node was paused across a lot's end. A bid that was sent 1 s after the end, 50 ms after the pause, got 200 and won in 5 of 5 lots. With a longer `duration`, the lot ran again.

**Cause.** The end was compared with the lower bound of the arrival, which a stall moves to its own start. "May have been in time" was answered as "was in time".

**Fix.** An update needs the upper bound too, less the error of the conversion between the two nodes' clocks, which counts as 20 to 200 ms. The control node's own uncertainty is not tolerated.
An update that may have been on either side gets 503 and has no effect. So does an end. At first it still counted, and an independent test showed a lot that had expired reported as sold out.

**Rejected.** The upper bound alone refuses timely bids through far control nodes again. A 404 would claim that the bid was late.

**Cost.** A timely bid over HTTP/2 gets 503 if its control node is paused across the end. With HTTP/1.1 the kernel has its time.

**Tests.** `TestBidThatAStallMayHaveHeldBackUntilAfterThePlannedEndHasNoEffect` and `TestSoldOutThatAStallMayHaveHeldBackUntilAfterThePlannedEndHasNoEffect`.
