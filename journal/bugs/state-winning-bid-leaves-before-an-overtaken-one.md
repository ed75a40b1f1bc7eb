# After a long pause, a lot's winning bid leaves before an overtaken one

**Found by** an independent test of [the answers to repeated bids](state-602-repetition-after-a-cue-has-left.md). The bug is older than that change.

**Symptom.** Bids arrived before a lot's end, waited while all origins were paused for 15 to 20 s, and then took effect. For up to 12 s, playlists listed the lot only with an overtaken price.
A repetition of any of its bids got 404, and a repeated start 409. Webhooks, the history and the replay were right.

**Cause.** A superseded revision expires by the date of the record that has ended it, which was that of the resumption. The newest revision expired by its planned end, 20 s earlier.
The superseded one, which has no request IDs, then passed for the cue. The writer's `dropExpired` and the playlist's `collectCues` each had this rule, so a fix of the first alone would have left the wrong price.

**Fix.** In both, a cue's newest revision stays while a revision that it supersedes does. Dropping them together at the earlier date was rejected, because no viewer would see the winning price.

**Measured.** Six lots with 33 bids, each repeated for 20 s after the pause.

| | Runs | Applied bids that got 404 | The first lot's listed prices, where 8 has won |
|---|---|---|---|
| Before | 1 of 20 s | 33 | 6 |
| After | 2 of 20 s, 1 of 15 s | 0, 0, 0 | 6 and 8 |

A case with one lot failed in 1 of 1 runs before, and passed in 2 of 3 after. In the third, the bid had not taken effect, so the 404 that the script reports was true.

**Cost.** Such a revision stays up to 16 s longer in the records and playlists, and counts towards their 16 KiB. No format changes. Writers and edges of e70ce452 keep their own rules.

**Tests.** `TestDelayedWinningBidOutlastsTheRevisionsThatItSupersedes` and `TestPlaylistListsTheNewestRevisionAsLongAsOneThatItSupersedes`.
