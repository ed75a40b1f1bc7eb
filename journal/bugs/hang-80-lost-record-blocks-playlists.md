# HANG-80: One lost record kept an edge from serving any playlist for up to 12 s (open)

**Found by** independent tests of the log and of clients' requests under faults.

**Symptom.** After the stores had lost listed records, an edge that lacked them answered 503 although new parts were being committed. The
first known cause, files that expired during a stall, was fixed with LOSS-1. Losing every holder of a record still did it.

**Cause.** A barrier confirmed a window only if that had all 12 s of the playlist, so the edge waited until the hole had left it.

**A fix that was undone**, because it caused [a wrong answer](promise-161-edges-differ-after-a-lost-record.md). If the writer's own window has had a hole for 1 s, its barrier results name the first segment after it. A node that has the hole too
starts its playlists there. They do not grow back if the record arrives after all, because a playlist's media sequence number must not fall.
The timeout stands in for a proof: the usual reason for a hole is a holder that is gone, which never answers.

**Failed attempt.** The same timeout at each edge needs no new field. In `TestRandomFaults` it shortened playlists in 2 of the seeds, although nothing was lost.

**Test.** `TestKnownIssueLostRecordBlocksThePlaylistsOfANewEdge` is expected to fail.

**Why it remains.** A fix must make all edges shorten their playlists at one position, so the log must decide that a record is lost. It can prove that only when every holder has answered without it, and the usual holder is one that never answers.
A new timeline on that proof would cover emptied disks alone, and cost every viewer a discontinuity. It was not built. The loss of a region does not show the bug, because its playlists start with the new timeline.
