# LOSS-609: One archiver has the only copy of a collected chunk

**Found by** an independent test of the archivers' catch-up. **It is open,** and no fix has been tried.

**Symptom.** Both archivers were away for 45 s, and returned while the store was absent. The origins' spools of 64 MiB were half full. One archiver was lost 30 s later. In two runs, 66 and 44 listed segments became marked gaps.
`c96e14b9` lost 290. Nothing was lost with the default spool, or without the archiver's loss.

**Cause,** by reading. Above half of its spool, an origin deletes a chunk as soon as an archiver has collected it, and so does the origin with its copy.

**Untried fixes.** Both archivers could collect such a chunk, or an origin could release it only when a write needs the room.

**Test.** `TestKnownIssueLossOfAnArchiverLeavesGapsIfOriginsSpoolsAreHalfFull` loses no segment with a spool that is twenty times as large.
