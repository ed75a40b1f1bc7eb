# MEDIA-604: hls.js never starts a finished range that begins in the host's absence

**Found by** an independent test of the clients. `e70ce452` has it too.

**Symptom.** A deal ran from an absence of 15 s into the show. Its playlist started with `EXT-X-GAP`, and hls.js stayed at 0, with one `fragGap` a second.

**Cause.** A final playlist left out only the absence at its end.

**Fix.** It leaves out the one at its start too, unless the range has nothing else. A player that opened the playlist while it grew keeps its entries.

**Result.** hls.js played that deal to its end, in one run with separate processes.

**A regression.** A host failed within its backlog, so a deal's dates existed only as gaps, before and after that backlog. Without those gaps, its playlist was 4.2 s of earlier footage, which `e70ce452` also had in the clip.
An independent test found that. A range that no media overlaps now has only its first run of gaps (`TestRangeWhoseFramesAreLostHasNoOtherFootage`).

**Cost.** A caption of that absence is only in a playlist that starts earlier. A clip keeps its gray start. The mark of media that the recording lacks stays, so by reading hls.js does not start a range that begins with one.

**Test.** `TestFinalRangeLeavesOutTheAbsenceAtItsStart`.
