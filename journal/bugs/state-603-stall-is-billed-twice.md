# STATE-603: A stall of the host's uplink is billed twice

**Found by** an independent test of the clients. `e70ce452` has it too.

**Symptom.** An RTMP uplink stalled for 15 s, and then carried its backlog at three times real time. The show lasted 34.6 s and had `broadcast_seconds` 47.7. Its one viewer watched 28.6 s, and had `viewer_seconds` 41.7.

**Cause.** The writer lists gaps in the stall, and then publishes the backlog [with its true dates](../capture-time.md#late-is-not-lost). Usage charged each segment's duration.

**An attempt, which was undone.** Commit 52fb9125 billed every segment with parts, and only those dates of the gaps that none of them covers. It was independent of the order of uploads.
But a host that stays late has the same dates as one that catches up, and its viewers watch for longer. With separate processes:

| Case | Watched | `viewer_seconds` without it | With it |
|---|---|---|---|
| A stall of 15 s, and a backlog at three times real time | 28.6 s | 41.7 | 28.6 |
| Two stalls of 15 s, each followed by real time | 64 s | 62.6 | 34.2 |
| The same, for a viewer who sees no gap | 34 s | 31.6 | 4.2 |

An independent test found the last two. The new error was as large as the old one, so no rule on dates can be right.

**Fix.** Only the writer sees how fast a backlog arrives. At the first part after gaps, it notes the duration of those gaps whose frames follow. As the host's lag falls back towards its delay before the stall,
each part declares the fall as its `RepeatedDuration` (field 35 of the header), and usage omits that from all but `transcoded_seconds`. The sum cannot exceed those gaps, so a show without gaps is billed as before, and a wrong clock
cannot make it free. The two values that a successor needs are in the packager's state. Archivers need no state, and no order of uploads.

Charging the writer's time between records was not built: it would change every bill by its jitter, and has no value across a takeover.

**Results,** with separate processes and one to four runs each:

| Case | Watched | `viewer_seconds` |
|---|---|---|
| A stall of 15 s, and a backlog at three times real time; also without the stall | 28.6 s | 28.4 to 28.6 |
| The same with the writer killed in the stall, or in the backlog | 31.5 to 31.7 s | 31.6 |
| The same with the only archiver killed in the backlog, and down for 23 s | 47.6 s | 47.6 |
| The same with two stores of `e70ce452` | 31.5 s | 31.6 |
| The same with a writer or an archiver of `e70ce452`, which bill as before | 31.6 s | 44.7, 44.6 |
| Two stalls of 15 s, each followed by real time | 64 s | 62.3 to 62.8 |
| The same, for a viewer who sees no gap | 34 s | 31.8 to 33.8 |
| The same for the whole show, with two writers killed (61.4 without the fix) | 64 s | 61.3 to 61.8 |

**A wrong guess.** The overlap of the dates alone, without the frames that the host skipped, billed up to 2.5 s too little in virtual time. The gaps of a second stall can jump to the present.

**Cost.** Up to 5 bytes in each part of a backlog, and about 8 in the state while a host is late. `broadcast_seconds` can be less than the replay's duration. Stored totals are not corrected.

A new timeline needed [another fix](state-603-new-timeline-bills-a-stall-twice.md).

**Tests.** `TestUnrepeatedDurationOfAStallIsTheElapsedTime`, with takeovers and encoders' clocks that are an hour wrong, `TestNothingIsRepeatedWithoutGapsWhoseFramesFollow` and `TestUsageOmitsTheRepeatedDurationExceptFromTranscoding`.
