# HANG-610: Running deals fill a narrow far link

**Found by** an independent test of the core.

**Symptom.** Four shows cross 4 Mbit/s in 240p. After three of them have started 24 deals of 400 bytes each, the fourth gets 0 of 100 parts in time.

**Cause.** Each header repeats all running cues. `abbreviate` omitted only the ladder and the init sections, and a far link carries three copies of each header, none of which can be shed.

**Fix.** A pushed header names the runs of cues that its predecessor has, if the child's subscription says that it can restore them. That alone gave 65 timely parts of 100.
The header now also omits the packager's state, which no child reads, and the result was 93 (one run each). A child of an earlier release gets full headers.

**Tests.** `TestRunningDealsDoNotFillAFarLink`, which was the expected failure, `TestRunningCuesAreRepeatedOnlyForAnEarlierRelease` and `TestAbbreviatedCuesExpandToTheOriginal`.
