# MEDIA-601: The clip of a deal in a host's stall starts with gray pictures

**Found by** an independent test of the clients. `e70ce452` has it too.

**Symptom.** A deal of 4 s ran within a [stall of 15 s](state-603-stall-is-billed-twice.md), and the backlog had all of its frames. Its clip had 18 s, the first 10 of them gray. `Vaselka-Start-Date` named the frame 10 s into the file.

**Cause.** A range ran from the first segment with its dates to the last. The first was a gap, which the remaining gaps and the backlog's start followed.

**Fix.** A range skips its leading gaps if media covers its start, or if the gaps reach over a second beyond the start of its first media. It never skips the mark of media that the recording lacks.
Until its end, a recording counts as reaching only its newest frame (field 52 of the root, and field 22 of a segment for a gap). Otherwise a range would be final without the frames that a backlog may still bring.

**Result.** The same clip has 6 s and no gray picture, in one run with separate processes.

**A regression.** The first version waited only once the backlog had begun. A second test showed that a range was still final during the stall, and now a growing one also lost its first entries when the backlog came.
An independent record of clients' requests had a `Vaselka-Start-Date` that was 3.5 s early, because it was the least date of the clip. It is now that of the first segment.

**Cost.** Nothing tells a late host from an absent one. So the clip of a deal that ends in an absence, and a playlist that starts in one, get 409 until the host returns or the show ends.

**What remains.** A range that starts before the stall has all of its gaps, as the whole replay does. Leaving them out was not tried: a range is one run of numbers, on which a clip's layout and a playlist's sequence numbers rely.

**Tests.** `TestRangeWithinAStallStartsAtItsBacklog` and the other tests of `backlog_test.go` in `internal/archive/replay`.
