# STATE-607: An origin that could not order a connection and an end refused the host for good (R10)

**Found by** a review of the design, and repeated only in a unit test: it needs over 18 origins.

**Symptom.** A host who connected after an end got the final `ended`, if its node's read of the end had timed out.

**Cause.** An origin measures the clocks of its monitored peers only. Without the clock of the end, it dated the end by its own first read of the state.

**Fix.** It answers `unavailable` until the connection is 10 s old, so the host's node tries the other origins, among them the one that recorded the end.

**Rejected.** `unavailable` without a limit. If no origin has that clock, the host would retry forever, whereas a refusal lets it reconnect. That case remains as [end-order.md](../end-order.md) describes it.

**Cost.** A connection from before the end may be refused up to 10 s later.

**Test.** `TestOriginWithoutTheClockOfAnEndRefersAConnectionOfUnknownOrder`.
