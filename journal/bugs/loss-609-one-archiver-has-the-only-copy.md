# LOSS-609: One archiver has the only copy of a collected chunk

**Found by** an independent test of the archivers' catch-up.

**Symptom.** Both archivers were away for 45 s, and returned while the store was absent. The origins' spools of 64 MiB were half full. One archiver was lost 30 s later. In two runs, 66 and 44 listed segments became marked gaps.
`c96e14b9` lost 290. Nothing was lost with the default spool, or without the archiver's loss.

**Cause.** Above half of its spool, an origin deleted a chunk as soon as an archiver had collected it, and so did the origin with its copy. A draining origin did so at any size.

**Fix.** A collected chunk stays until its upload, or until a write finds the spool full. That write evicts one: first of those whose archiver is connected, and then of those whose archiver has left.
They do not count towards the half that a peer's copies may fill. A drain gives them to a peer, after the chunks that no archiver has. The threshold is gone.

A chunk stays evictable after its archiver's connection has ended. Otherwise archivers that restart would leave a full spool of chunks that they have themselves.
The old code had this fault with half of the spool, and lost 17 segments in the second test below.

**Result.** The case above, with spools that were 66 to 70% full, recorded 3,238 of 3,238 listed segments in one run.

**Rejected, on paper.** A collection by both archivers doubles the load that already suspends channels, and helps only once the origin's spool is full, which P6 excludes.

**Cost.** During an outage of the store, an origin's spool stays at its size instead of falling to half, so its alert lasts. A drain in that outage copies more, and archivers collect those copies again.
A restarted origin did not know which files were collected, which was [a bug of its own](loss-609-restarted-origin-keeps-collected-chunks.md).

**Tests.** `TestLossOfAnArchiverCausesNoGapIfOriginsSpoolsAreOverHalfFull`, `TestCollectedChunksYieldTheirSpaceToRecordsThatNoArchiverHas` and `TestDrainingOriginPassesCollectedChunksOn`.
The second replaces `TestOriginRetainsCollectedChunksOnlyInHalfOfItsSpool`, which asserted the threshold, with what that protected.
