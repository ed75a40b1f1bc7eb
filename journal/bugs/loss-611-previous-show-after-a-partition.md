# LOSS-611: the previous show's listed parts get 503 after its region has returned

**Found by** an independent record of clients' requests under faults.

**Symptom.** A show ended, the next one started, and their region was cut off for 3 s. After its return, all 10 requested parts of the first show got 503, at an age of 8.5 to 10.5 s.

**Cause.** `abandonRegion` removed every timeline before the lost one from the log state, so that no archiver takes two timelines of one recording for neighbours.

**Fix.** If the lost timeline is its broadcast's first, the earlier ones belong to other recordings, and stay.

**Later.** [The second loss](loss-611-second-region-loss-drops-listed-parts.md) removed `abandonRegion` altogether.

**Test.** `TestPreviousBroadcastIsServedAfterALostRegionReturns`, in the simulation.
