# STATE-150: A cue that got 429 goes on the air

**Found by** an independent test of the core.

**Symptom.** 14 cues were started at once, within the burst of 16, while etcd's quorum and one store were paused. 10 got 429, and all 10 were listed once the store resumed
(2 of 2 runs). With two stores paused for 3.4 s, 8 got 429 and were not applied. One run of 87da2dd had the false 429s, but applied none.

**Cause.** `callAndWait` times out after 2 s, while the command stays in the packager's `pendingCues`. `WouldAddCue` ignores those, so each repetition by the
control node spends another token and is queued again. By reading, updates have the same fault, and a full queue can refuse an end.

**Fix.** The limits apply to the cues as the pending commands will leave them, and a repetition shares the result of its pending command. That also charges an update of a
pending start, which had been free. A full queue takes every command that changes a cue, and gives the others a temporary error. A control node answers 429 only
if no earlier attempt may have reached a writer: one that was delayed in the network could still get a token.

**Cost.** A request that meets both a fault and a limit is repeated for up to 5 s, and gets 503 unless it then fits.

**Tests.** `TestBurstOfCuesWithinTheLimitIsNotRefusedWhileCommitsWait`, `TestPendingCommandsCountOnceTowardsTheLimits`, `TestFullQueueRefusesNoCommandAndTakesAnEnd`
and `TestLimitIsFinalOnlyIfNoEarlierAttemptMayTakeEffect`.
