# CHECK-331: The load generator's tests end by the clock

**Found by** a developer, who ran the package with a fifth of the CPU time. In 1 of 10 runs, `TestViewersMoveOnFromADeadRouter` and `TestCorruptMediaIsReportedAndNeverDisplayed` failed.

**Cause.** Five tests gave their viewers 3 to 5 s on the wall clock, including the start of the event loops, and then required that all had displayed or rejected media.

**Fix.** Four run for at least that long, and then until the viewers have done so. `TestPlay` runs until its first line with a part, and its failing players until `playStartTimeout`. The assertions are unchanged. `e2e/bench_test.go` covers the end of a run at its duration.

**Tests.** 15 of 15 runs passed with a fifth of the CPU time, and 30 of 30 with all of it. Each changed test fails with a mutation: no verification of frames, no second router, no or constant discarding, and a wrong part number in the history.
