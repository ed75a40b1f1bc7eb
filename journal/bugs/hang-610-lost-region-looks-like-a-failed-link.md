# HANG-610: A congested region's loss looked like a failed link

**Found by** an independent test of [extended grants](hang-610-far-viewers-stop-the-home-region.md).

**Symptom.** A region's egress had 300 ms more delay for 5 s, and the region was then cut off or killed. The third region took its shows over or forwarded their encoders, and 25 s later a host still reached a writer in its own region through that one.

**Cause.** An arbiter refuses a fence until its postdated grant has aged, and reported that grant as a request of this moment. A takeover sends encoders through an arbiter that still hears the members.

**Fix.** The arbiter also keeps each request's arrival, and reports that. A takeover ignores an arrival that is over 600 ms old. The first step alone failed in the simulation: a takeover dates the report from the reply's arrival,
so a late reply looks like a recent request, and the refusals now last for seconds. The original script had a detour in its one run before the fix, and none in five after it.

**Remains.** A takeover on an origin of an earlier release reads no arrival, and still takes that detour. Without extensions, one of 166 seeds of `TestEncoderOfALostRegionGetsNoDetour` had one too.

**Tests.** `TestEncoderOfALostRegionWithExtendedGrantsGetsNoDetour`; `TestEncoderBeyondAFailedLinkGetsADetourDespiteExtendedGrants` keeps the real detour.
