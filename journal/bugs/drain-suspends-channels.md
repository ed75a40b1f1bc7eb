# A planned drain of a busy origin suspends channels

**Found by** the tester of the core.

**Symptom.** 560 recorded channels used three quarters of the two cores that three origins shared. A drain of one suspended hundreds of channels, and up to 289 replays lost frames.
By reading, a drain among busy origins also lasted until its timeout.

**Cause.** Each change for a drain was as urgent as that of a channel which cannot commit, so each origin started 160 at once. Their handshakes, replays and history loads saturated the receivers.
A busy origin copied no window, for which the draining one waits.

**Fix.** An origin makes 100 such changes a second, or 20 while it or a member has no spare CPU time. The drain's own load thus slows it down. A busy origin copies windows while a peer drains, until its
delay reaches 40 ms.

| Two alternating runs each, on a shared machine | Before | After |
|---|--:|--:|
| Suspensions until the origin had exited | 485, 373 | 0, 0 |
| Replays with marks | 2, 172 | 0, 0 |
| Duration of the drain | 12.0, 17.7 s | 10.1, 10.6 s |

The second run of the fix had 140 suspensions after the origin's restart, which lost no frame. The copies were not measured on real processes, because three origins need none.

**Cost.** An idle origin needs 1.5 s to start the handovers of 160 channels.

**Tests.** `TestDrainIsPacedByTheMembersSpareCPUTime` and `TestBusyOriginsCopyWindowsWhileAPeerDrains`.
