# HANG-601: A waiting host's channel is offline without a reason

**Found by** the project's own runs with [a CPU shortage](../collapse.md#what-remains).

**Symptom.** While no origin had the CPU time to start a broadcast, its channel's health was `offline`, as if no host had connected.

**Cause.** Only a writer reported a channel, and there was none yet.

**Fix.** An origin reports the encoders that it holds back, as `host_waiting`, and the health's reason names it.

**Test.** `TestDiagnoseChannelNamesTheFirstFaultyStage` covers the diagnosis. The origin's report was checked on real processes that were stopped for 150 of each 170 ms.
