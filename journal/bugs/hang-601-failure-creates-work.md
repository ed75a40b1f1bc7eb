# HANG-601: An overload serves nobody, and outlasts its cause

**Found by** an independent test of the limits, a review of the design, and a run with 20,000 channels on 250 machines.

**Symptom.** With a third of the CPU time that origins need, the four most watched channels played 0% of the time, and channels on edges rose from 260 to 2,483.
After 10 s with half of the CPU time, almost nothing played for 20 s, and two thirds after 50 s.

**Cause.** An edge without the channel never reported it as stale, so each retry at a router named new edges. Each probed relays and origins on a timer for a minute, and sorted all nodes for every
probe. Origins answered in the order of arrival. A starved relay's probes could also tell a healthy writer that it was unreachable.

**Fix.** [The order of an overload](../overload-order.md) has the rules, their measurements and what remains.

**Tests.** `TestShortageOfTheOriginsCreatesNoLastingWork` runs the real selector and fan-out nodes against origins of limited speed. Before the fix, nothing played in it, even after the shortage.
`TestRetriesSpreadAStaleChannelOverFewEdges`, the fan-out tree's `overload_test.go`, the edge's `stale_channels_test.go` and the log's `shedding_test.go` cover single rules.
