# A deal starts in the past after a writer's long pause

**Found by** an independent record of clients' requests under faults. e70ce452 has it too.

**Symptom.** All origins were paused for 25 s, and the host left meanwhile. A deal of 20 s then got 201 with a `start_date` 24.7 s before its request, so it had run out. With a host that stayed, the first second's deals
were up to 4.9 s early. Repeated captions were recorded twice.

**Cause.** A writer converts its time to dates with the offset of the newest frame, and takes a lag of over 10 s for clock skew. The frames in its socket had the lag of the pause, and no newer one followed.

**Fix.** A session's offset follows a fall of over 2 s only once frames have kept showing it for 10 s. Both nodes count on monotonic clocks, so a true fall needs a suspended machine.

**Measured.** With pauses of 12 and 25 s and either host, all 24 deals of four runs started within 0.1 s of their requests. The finder's eight runs had all failed.

**Rejected.** Never following a fall would misdate every later deal after an ingest node's suspension. A timeout on the clock would expire while no frame arrives.

**Cost,** by reading. For 10 s after an ingest node's clock has stood still, deals are dated ahead of their frames by that time.

**Tests.** `TestFramesThatWaitedInASocketDoNotBackdateADeal`, and `TestLastingStepOfTheDatesIsTakenForClockSkew` for the other direction.
