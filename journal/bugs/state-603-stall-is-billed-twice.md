# STATE-603: A stall of the host's uplink is billed twice

**Found by** an independent test of the clients. `e70ce452` has it too.

**Symptom.** An RTMP uplink stalled for 15 s, and then carried its backlog at three times real time. The show lasted 34.6 s and had `broadcast_seconds` 47.7. Its one viewer watched 28.6 s, and had `viewer_seconds` 41.7.

**Cause.** The writer lists gaps in the stall, and then publishes the backlog [with its true dates](../capture-time.md#late-is-not-lost). Usage charged each segment's duration.

**Fix.** Usage has every segment with parts, and the dates of the host's absence that none of them covers. An append deducts what it repeats, so the order of uploads does not matter. The index marks an absence (field 22 of a segment),
because a recording without rungs has no media anywhere. `transcoded_seconds` stays whole.

**Result.** The same case gives 34.6 and 28.6, in one run with separate processes.

**Rejected, on paper.** Charging only what follows the recording's end date would bill nothing for an hour after a clock has stepped back by an hour.

**Cost.** Each appended segment looks at the root's segments once more. `broadcast_seconds` can be less than the replay's duration. An archiver of `e70ce452` drops the field, and stored totals are not corrected.

**Test.** `TestDatesOfAStallAreBilledOnce`.
