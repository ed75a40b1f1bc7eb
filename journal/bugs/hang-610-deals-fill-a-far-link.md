# HANG-610: Running deals fill a narrow far link (open)

**Found by** an independent test of the core.

**Symptom.** Four shows cross 4 Mbit/s in 240p. After three of them have started 24 deals of 400 bytes each, the fourth gets 0 of 100 parts in time.

**Cause, by reading.** Each header repeats all running cues. `abbreviate` omits only the ladder and the init sections, and a far link carries three copies of each header, none of which can be shed.

**No fix has been attempted.** An abbreviated header could omit the cues that its predecessor has, once the child says that it can restore them.

**Test.** `TestKnownIssueRunningDealsFillAFarLink` is an expected failure.
