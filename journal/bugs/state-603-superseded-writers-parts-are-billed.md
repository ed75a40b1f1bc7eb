# STATE-603: A superseded writer's parts are billed beside its successor's gaps

**Open. Found by** an independent test under faults, which once saw 12 s in a recording that a cut-off writer had stored and no edge had listed, beside gaps of the same dates. It did not compare the usage.

**Reproduction,** with separate processes. A writer and one store are cut off from the cluster and paused for 14 s, and then resume while still cut off. The host stays connected to them.
In three runs, 0.6 to 1.2 s of the old timeline's parts had the dates of the new one's gaps, and `broadcast_seconds` was the replay's whole duration. So that time is billed twice.
Each bill was still 1.2 to 2.0 s below the elapsed time, because nothing is listed during the takeover. Eight runs without a pause had no such parts, nor had one with a pause on `e70ce452`. The 12 s did not recur.

**Cause.** The resumed writer packages some of the frames that have waited for it. Those records reach the archivers, and usage charges every segment of both timelines.

**A fix would take** a deduction in the archive, which alone has both timelines, for either order of their uploads. It would compare two writers' dates, and would have to spare the gaps that a backlog's `RepeatedDuration` has deducted already.
[A rule on dates](state-603-stall-is-billed-twice.md) has billed too little before, so none was built. Omitting the parts would drop frames that no other timeline has.

**Test.** `TestKnownIssueSupersededWritersPartsAreBilledBesideGaps`.
