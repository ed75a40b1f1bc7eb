# MEDIA-175: the procedure that accepts old control data lowers sequence numbers

**Found by** an independent test of the operator's tools.

**Symptom.** After "Accept the loss", a channel's media and discontinuity sequence numbers fell by about 4,800.

**Cause.** The procedure deleted the witnesses and ran on the old etcd. Its log states had limits that later timelines had passed, and
nothing that remained showed it.

**Fix.** The procedure now only takes a backup from the old data, and ends in the ordinary recovery, whose margin covers lost timelines.

**Cost.** One more restart of the control nodes.

**Test.** `TestShowResumesAfterTheDocumentedRecovery` in `e2e` covers the recovery. No code has changed.
