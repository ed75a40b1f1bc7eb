# HANG-602: One busy store keeps a writer that no viewer reaches

**Found by** an independent test of takeovers.

**Symptom.** A writer was cut off from all relays and edges, while one of its two other stores lacked CPU time. It stayed the writer for all 20 s, in 5 of 5 runs.

**Cause.** A writer ignored referrals if any member lacked CPU time, although its barriers need only a quorum.

**Fix.** It ignores them only if every quorum lacks CPU time. Two runs of the same script then had 1.8 s between parts.

**Test.** `TestReferralsAreIgnoredOnlyIfEveryQuorumLacksCPUTime`.
