# MEDIA-13: An unexplained violation in `random.yaml` (not reproduced)

**Found by** the project's own notes: one run of 640 faults failed with one violation outside its recorded history.

**Attempt.** `bench` now names each kind of violation. The scenario was repeated on 6944209, on three cores: 628 faults in 30 minutes, and no violation.
The load generator's p99 timer delay was 48 ms, so that run is invalid. The cause stays unknown.

**Evidence.** Three kinds of violation are counted outside the history. A late answer is in its edge's log, and an invalid body's message has its server and name. A violation in a player was only a count.
The report now gives its time, its channel and the positions or capture times.

**Valid runs.** On two shared cores the timer delay was 129 ms. With two cores for the load generator and two for the 17 nodes, the unchanged scenario is valid:

| Seed | Code | Faults | Takeovers | Parts verified | Timer delay, p99 | Violations of any kind |
|--:|---|--:|--:|--:|--:|--:|
| 7302 | `27bc0500` with that report | 615 | 1,307 | 4,281,757 | 7 ms | 0 |
| 7303 | `723f903f` and a change for regions | 628 | 1,404 | 4,313,355 | 6 ms | 0 |

The edges that a fault had stopped gave 1,141 and 2,017 late answers, which P3 exempts.

**What that proves.** Little about the first run, whose cause stays unknown and whose code has since been largely replaced. A bug that shows once in 640 faults would stay hidden in these 1,243 with a probability of 14%.
The second run also missed a real bug in its code, the [first version of a deleted channel's playlist](state-25-end-of-a-deleted-channel.md), which 90 s of churn found five times.

**Test.** `TestRandomFaultsBreakNoPromise`, which has never shown it.
