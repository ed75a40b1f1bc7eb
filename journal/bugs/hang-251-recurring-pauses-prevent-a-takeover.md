# HANG-251: Origins that are paused repeatedly never replace a dead writer

**Found by** running the origins' tests under `SIGSTOP` for up to 0.6 s, with up to 0.3 s between the stops.

**Symptom.** A writer and a store were stopped for good, and no new timeline began for as long as the pauses recurred.

**Cause.** Each pause of over 200 ms restarted all of a node's timeouts, so one that was longer than the intervals between pauses never expired.

**Fix.** A timeout is restarted by at most 16 pauses. The node has handled its input after each of them, so the silence is then real.

**Cost.** None measured: the four cases of `TestUniformSlownessCausesFewTakeoversAndPasses` have the same numbers of takeovers. A failover has several timeouts in turn, and under those stops it can still take over 20 s.

**Test.** `TestRecurringPausesDoNotPostponeATakeoverForever`.
