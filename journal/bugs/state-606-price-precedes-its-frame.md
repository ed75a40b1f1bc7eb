# STATE-606: with several lots, a price shows before its frame

**Found by** the project's own journal (K12), and reproduced by an independent test of the clients.

**Symptom.** With four lots of 5 bids a second, 96% of the displayed prices were over 0.5 s early.

**Cause.** All cues share 3 KiB of older revisions in a playlist, and the players showed the oldest listed revision in place of the dropped ones.

**Fix.** Both players, and the page's playback without Media Source, keep a dropped revision for 3 s after its end. None of 446 displayed prices was then early.

**Rejected.** Listing 3 s of every cue would add about 12 kB to each playlist of that auction, by calculation, and would still fail with long titles.

**What remains.** A viewer who has just joined, or has missed playlists, lacks the dropped revisions until the picture reaches the oldest listed one.

**Tests.** `TestDroppedRevisionsStayUntilTheDeadline`, and its counterpart in `web/test/cues.test.ts`.
