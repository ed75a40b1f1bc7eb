# HANG-601: A zone's loss saturates one survivor, which suspends channels (open)

**Found by** a fresh seed of `TestZoneLossStopsNoChannelWhoseWriterSurvives`, 7913073991.

**Symptom.** Origins have 1.8 times the CPU time that they need, and a zone is lost. About 4 s later, three to five of the least watched channels of one surviving writer have stopped.
Of the 200 seeds from 7913073900, three fail. The same three fail on `e70ce452`.

**Cause.** In each, one survivor has a queue delay of 44 to 62 ms, which is above `SaturatedDelay`, and suspends channels as designed. The likely reason is its share of the takeovers: each follows its encoder to
a random origin, whatever that origin's load. We did not measure those shares.

**No fix has been tried.** An origin near saturation would have to pass takeovers to its peers.

**Test.** `TestKnownIssueZoneLossSaturatesOneSurvivor`.
