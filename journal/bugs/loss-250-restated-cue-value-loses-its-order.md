# LOSS-250: After a change of writer, a delayed cue update overwrites a later one that restated a value

**Found by** an independent test of the core.

**Symptom.** A deal's price was 19. `PATCH price=1` waited at a control node that was cut off, `PATCH price=19` got 200 at another, and the writer was killed. Viewers then got the price 1.

**Cause.** A remainder of [LOSS-3](loss-3-cue-update-repeated.md). A successor looked for later requests only in the cue's revisions, and a value that stays the same shows in none.

**Fix.** Records carry a Bloom filter of 64 bits, of the attributes that were restated in the last 30 s. A successor answers 503 to a request from before its start that would change one of them.
A new timeline has lost the filter, and assumes all attributes.

**Rejected.** A revision for each such update would send webhooks and fill playlists. Refusing every older request would fail all updates that meet a failover.

**Cost.** One to ten bytes per record. An update that meets a failover also gets 503 if the restatement preceded it, or if the timeline is lost. A writer of an earlier release records no filter.

**Test.** `TestNewWriterRefusesAnUpdateThatARestatedValueMayHaveOvertaken`.
