# SECURITY-80: A deleted channel's token played its successor while that was being deleted

**Found by** an independent test of deletions and reuse of names.

**Symptom.** The first channel's token got the playlist and parts of a second, private channel of that name, for a second after the second one's deletion.

**Cause.** A token's channel ID was compared only with the catalog. If that lacked the name, any ID passed, while the edge still served the window.

**Fix.** A request keeps its token's ID, and the edge compares it with the channel whose window it serves. That also covers an edge whose catalog is stale.

**Cost.** None.

**Tests.** `TestTokenDoesNotPlayASuccessorThatIsBeingDeleted` and `TestDeletionInTheCatalogNeedsNoBarrier`, which had expected the old token to play an unknown successor.
