# PROMISE-607: States that a page or a demo channel did not leave

**Found by** using the pages as a shopper and a seller would.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After Back, the host page had no End button. | It dropped the broadcast's ID, so as not to go live unasked. | It keeps the ID for a button that only ends that broadcast. | `TestHostPageGuessesNoState/back` |
| A replay without a network said only "Buffering". | A replay always reported a current playlist. | It reports none while its buffer is empty and all edges have failed. It therefore also restarts at the `online` event. | `TestReplayReportsALostNetwork` |
| A demo channel did not play again after a suspension. | Its encoder took the refusal as final. | It retries every 2 s. | `TestUp` |
| A deal that began and ended in the host's absence never showed in a replay. | It has no frame, and the player skips the gap. | It appears as a past deal for the 4 s after the gap. | `TestReplayShowsADealOfTheHostsAbsence` |

**Regression.** An independent test found that the last fix also showed a scheduled deal that had been withdrawn before its start, and that no viewer had seen. A replay now omits a cue that ended at its start, unless it sold out, as the live page does.
Omitting those too was wrong: an end within an absence can have the start's date. `web/test/skipped-cues.test.ts` has both cases.
