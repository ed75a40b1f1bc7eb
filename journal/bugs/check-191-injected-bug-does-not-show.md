# CHECK-191: The injected bug "skip the barrier" did not always show

**Found by** a run of CI.

**Symptom.** That case of `TestCheckerReportsInjectedBugs` failed in 4 of 8 repetitions, because the checker found no violation.

**Cause.** The injection skipped two of the edge's three checks of the barrier. The third, for [deletions](security-5-deleted-channel-is-served.md), stopped all answers
2 s into the partition. A stale playlist therefore needed a plain request between about 0.8 and 2 s. The edge's client reloads about three times in that period, and draws
at random whether each reload is plain.

**Fix.** The injection skips the third check too. The scenario, its seed and the assertions are unchanged.

**Test.** The case then passed 30 of 30 runs, each with 3 to 8 stale playlists.
