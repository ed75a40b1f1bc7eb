# STATE-606: with several lots, a price shows before its frame

**Found by** the project's own journal (K12), and reproduced by an independent test of the clients.

**Symptom.** With four lots of 5 bids a second, 96% of the displayed prices were over 0.5 s early.

**Cause.** All cues share 3 KiB of older revisions in a playlist, and the players showed the oldest listed revision in place of the dropped ones.

**Fix.** Both players, and the page's playback without Media Source, keep a dropped revision for 3 s after its end. None of 446 displayed prices was then early.

**Rejected.** Listing 3 s of every cue would add about 12 kB to each playlist of that auction, by calculation, and would still fail with long titles.

**Second fix.** A viewer who has just joined, or has missed playlists, lacks the dropped revisions, and saw the oldest listed price early. Until its frame, that revision now lacks the attributes that a later listed one changes
(`TestPriceIsOmittedUntilItsFrame`). The lot keeps its title and countdown, and has no price for that time.

**What remains** (`TestKnownIssueValueThatNoListedRevisionChangesIsEarly`). A playlist does not say what its oldest revision has changed, so a value that stays the same in all later ones is still early.
Hiding the whole lot would be exact, but would cost deal reach on each link that misses a playlist.

**Tests.** `TestDroppedRevisionsStayUntilTheDeadline`, and its counterpart in `web/test/cues.test.ts`.
