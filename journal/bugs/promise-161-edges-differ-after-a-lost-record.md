# PROMISE-161: Edges list different segments after a lost record (open)

**Found by** reading the fix of [HANG-80](hang-80-lost-record-blocks-playlists.md), which causes it.

**Symptom.** The files of all three stores were emptied, and the stores killed in turn. An edge that was new to the channel then started its playlist four segments later than one that had served it.
A viewer who moves from the first to the second sees `EXT-X-MEDIA-SEQUENCE` fall.

**Cause.** Only an edge that lacks the record starts its playlists after it.

**Options.** None was built.

| Option | Why not |
|---|---|
| Undo HANG-80's fix. | Edges that lack the record would serve no playlist for up to 12 s, which is worse. |
| Every edge applies the barrier's start. | Edges learn of it at different positions, so their playlists still differ. |
| The next record carries the start. | All edges would agree. But holders that are only slow would cut every playlist to about 1 s, behind which viewers play. |

**Test.** `TestKnownIssueEdgesListDifferentSegmentsAfterALostRecord` is expected to fail.
