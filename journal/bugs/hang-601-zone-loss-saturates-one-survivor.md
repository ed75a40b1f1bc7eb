# HANG-601: A zone's loss saturates one survivor, which suspends channels

**Found by** a fresh seed of `TestZoneLossStopsNoChannelWhoseWriterSurvives`, 7913073991.

**Symptom.** Origins have 1.8 times the CPU time that they need, and a zone is lost. About 4 s later, three to five of the least watched channels of one surviving writer have stopped.
Of the 200 seeds from 7913073900, three fail. The same three fail on `e70ce452`.

**Cause.** In each, one survivor has a queue delay of 44 to 62 ms, which is above `SaturatedDelay`, and suspends channels as designed. Takeovers follow their encoders to
random origins, whatever their load: in one seed, the survivors had 30, 36, 38 and 52 writers.

**Fix.** For 10 s after a takeover, an origin whose delay has recurred for 500 ms offers the least watched of the channels that it has just taken over to peers with under 85% of its writers. Such a peer accepts
them even if it is busy.

**Failed attempts.** Offers to peers with spare CPU time moved nothing, because all survivors are busy. Nor did offers to peers with half of the delay. Offering 4% of the channels in a step was too slow, and 10% is not.
Offering any channel interrupted some whose writer had survived.

**Test.** `TestSurvivorPassesItsExcessOfTakeoversOn`.
