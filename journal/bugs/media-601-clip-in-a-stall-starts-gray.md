# MEDIA-601: The clip of a deal in a host's stall starts with gray pictures

**Found by** an independent test of the clients. `e70ce452` has it too.

**Symptom.** A deal of 4 s ran within a [stall of 15 s](state-603-stall-is-billed-twice.md), and the backlog had all of its frames. Its clip had 18 s, the first 10 of them gray. `Vaselka-Start-Date` named the frame 10 s into the file.

**Cause.** A range ran from the first segment with its dates to the last. The first was a gap, which the remaining gaps and the backlog's start followed.

**Fix.** A range skips its leading gaps if media covers its start, or if the gaps reach over a second beyond the start of its first media. It never skips the mark of media that the recording lacks.
While a backlog is behind its gaps, the recording counts as reaching only the backlog's end. Otherwise a range would be final with half of its frames.

**Result.** The same clip has 6 s and no gray picture, in one run with separate processes.

**Cost.** A request for dates that the backlog has not reached waits, or gets 409, although they were served as gaps during the stall. A range that starts before the stall still has its gaps, as the whole replay does.

**Tests.** `TestRangeWithinAStallStartsAtItsBacklog` and `TestRangeIsNotFinalUntilTheBacklogReachesItsEnd`.
