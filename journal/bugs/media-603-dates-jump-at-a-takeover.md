# MEDIA-603: dates jumped at a takeover, and ended running deals (F4, F5)

**Found by** an independent test with wrong wall clocks.

| Symptom | Cause |
|---|---|
| The former writer restarted 2 hours ahead. Its successor, whose clock was right, shifted the dates by that. A step of either clock just before a takeover did the same. | A record relates its dates to its writer's wall clock, and the successor measured that clock at another time. |
| A failover to a region whose clocks were 60 s ahead shifted the dates by 60 s. | Only pongs measured a clock, and no origin pings another region. |

**Fix.** A record also names its writer's process, and the wall time at which that process's monotonic clock read 0. Pings and lease requests already carry that clock, so the successor
needs no wall clock but its own. It keeps the sample that was quickest. A writer asks only three origins of each region for grants, so its arbiters pass their estimate on in the replies to a fence.
Differences within 200 ms, or 600 ms between regions, count as none.

After a restart of all origins, nobody has met the writer's process. Its node's present offset was then either the writer's too, or is new. The successor believes the reading that gives the shorter outage, unless that is negative.

**Rejected.** Pings between all regions' origins: connections would grow with the cluster. Ignoring a restarted node's offset: a clock that is always 90 s wrong would then shift the dates.

**Cost.** About 18 bytes per record. Earlier releases ignore the fields, and their records are judged as after a restart.

**Limit.** A writer that restarts with a wrong clock and succeeds itself has nothing to compare that clock with.

**Tests.** `TestSuccessorContinuesTheDatesWhateverTheClocksRead`, `TestWritersProcessClockIsIndependentOfWallClocks` and `TestArbiterPassesOnTheClockOfALostRegionsWriter`.

## Regression: a clock that is always a little ahead

**Found by** an independent test of the fix. The writer's clock was always 5 s ahead, and all origins restarted after 6 s. The dates stepped back by 5 s.

**Cause.** An offset below the outage always gives a shorter outage if it is taken for new, so it was never believed.

**Fix.** The record and the log state carry the least and the greatest skew of the writer's wall clock against the other origins. An offset within 400 ms of either was the writer's too.

**Rejected.** Believing every offset below a limit: a node that restarts with a smaller error would shift the dates again.

**Cost.** None while the clocks agree, and a few bytes per record otherwise. A record of e70ce452 has no skew, so the shorter outage still decides for it.

**Limit.** The dates still stepped in 2 of 51 runs. In the one that was traced, the successor started before it had measured the former writer's restarted node, so it had no offset to judge.

**Test.** The cases `restarted…` of `TestSuccessorContinuesTheDatesWhateverTheClocksRead`.
