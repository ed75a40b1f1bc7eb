# MEDIA-605: The final playlist of an earlier deletion returned (H11)

**Found by** an independent record of clients' requests under faults.

**Symptom.** After a channel was deleted twice within 17 s, with its archived ID in between, its media sequence fell for up to 3 s.

**Cause.** An edge dropped a final playlist only for a successor with another ID, and only if a request made it look.

**Fix.** A catalog entry with a later revision is a successor too, and the edge looks for one periodically.

**Elsewhere.** A successor with the same ID had no discontinuity, so a viewer who had missed the end got the next show with no mark. A timeline now starts with one after
any release that did not serve the end for its whole retention (`TestSuccessorWithTheSameIDHasAHigherDiscontinuityCount`).

**Cost.** None measured. A change of settings that reaches an edge only after the channel's deletion costs it the final playlist.

**Test.** `TestSuccessorWithTheSameIDEndsTheFinalPlaylist`.
