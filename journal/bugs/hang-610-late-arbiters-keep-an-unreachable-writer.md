# HANG-610: A writer whose arbiters answered late was never replaced

**Found by** an independent test of [extended grants](hang-610-far-viewers-stop-the-home-region.md).

**Symptom.** A region's round trips were 520 ms, and its writer was cut off from all relays and edges. A viewer in that region had 503 for all 25 s of the fault, and for 3.6 s before grants were extended.

**Cause.** A writer ignored all referrals while it had extended grants, because far relays send them behind a full queue, which a successor would share.

**Fix.** It records them, and hands over if no barrier arrives either. Only referrals beside arriving barriers are ignored.

**Remains.** If only the writer's own packets to other regions are 600 ms late, and its region has no relay, barriers arrive and their results are late. Far viewers then get 503 throughout (23 s, two runs), where a handover came after 2.3 s.
With a relay there, they resume after 3 s. A fix must know whether the stores' arbiters answer late too, which no message says. We kept the rule, because without it one narrow link causes handovers that lose frames.

**Tests.** `TestWriterThatNoChildReachesIsReplacedDespiteExtendedGrants`, and `TestKnownIssueWriterThatIsSlowToOtherRegionsKeepsItsChannel`.
