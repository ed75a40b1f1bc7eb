# STATE-606: The Go player omits a deal that starts while the picture stands

**Found by** an independent test of the players.

**Symptom.** `OnCue` was never called for a deal that started and ended during the host's absence, although `Status.Cues` had it.

**Cause.** Only updates and ends had a due time. A start waited for its frame.

**Fix.** Every event is due 3 s after its date. A viewer who joins during an absence therefore gets the running deals too, which `TestViewerWhoJoinsDuringAnAbsenceKnowsThePresentDate` now expects.

**Test.** `TestCueThatStartsDuringAnAbsenceIsReportedByTheDeadline`.
