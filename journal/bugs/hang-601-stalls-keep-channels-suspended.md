# HANG-601: Stalls keep channels suspended

**Found by** an independent test of suspensions.

**Symptom.** Three nearly idle origins were stopped for 60 of each 100 ms, which suspends nothing. After a burst of longer stalls, 3 to 5 of 45 channels were still suspended 35 s later, in 3 of 4 runs.

**Cause.** Once a channel was suspended, each late timer counted as queue delay. A delay between 20 and 40 ms neither suspended nor resumed, however long it lasted. A saturation that stalls had caused also did not end
when the origin caught up between them.

**Fix.** [The signal](../shedding-signal.md) is the same with and without suspensions. All channels now resume within 5 s of the burst, in two runs of that case and one with stops of 120 in 200 ms.

**Test.** `TestDelaysThatSuspendNoChannelKeepNoneSuspended`.
