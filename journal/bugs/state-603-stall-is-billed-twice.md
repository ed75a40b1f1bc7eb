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

**What another attempt needs.** Each record must carry the writer's time since the previous one, and usage must charge that. An archiver's own clock would not do for the segments that it gets late, or from a spool.

**Test.** `TestKnownIssueStallWhoseBacklogCatchesUpIsBilledTwice`.
