# PROMISE-50: An ended show lists its parts until the moment at which they expire

**Found by** an independent test of the core. **This bug is open.**

**Symptom.** A show without viewers ended, and its first viewer came 14 s later. The playlist's parts gave 404 after 3.2 s, where P1 promises 16 s from the first listing.

**Cause.** The writer's release, 17 s after the end, stops both the listing and the retrieval. The stores keep the records for 17 s more, but edges reach records only through a writer.

**Not tried.** A later release only moves the moment. A fix needs a state in which barriers refuse playlists and still serve parts, in the log, the tree and the edges.

**Test.** `TestKnownIssueEndedShowListsPartsUntilTheyExpire` is expected to fail.
