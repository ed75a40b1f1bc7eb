# PROMISE-161: Edges list different segments after a lost record

**Found by** reading the fix of [HANG-80](hang-80-lost-record-blocks-playlists.md), which caused it.

**Symptom.** The files of all three stores were emptied, and the stores killed in turn. An edge that was new to the channel then started its playlist four segments later than one that had served it.
A viewer who moves from the first to the second sees `EXT-X-MEDIA-SEQUENCE` fall.

**Cause.** Only an edge that lacked the record started its playlists after it.

**Fix.** HANG-80's fix is undone. It was first kept, because 12 s of 503 seemed worse. But a 503 is a promised answer and sends players to another edge, whereas a falling number is a wrong one.

| Rejected | Why |
|---|---|
| Every edge applies the barrier's start. | Edges learn of it at different positions, so their playlists still differ. |
| The next record carries the start, or a new timeline begins. | All edges would agree. But holders that are only slow would cut every viewer's playlist to about 1 s, behind which they play. |

**Cost.** HANG-80 is open again. The barrier result keeps the field's position as a reserved one.

**Tests.** `TestEdgeListsNothingUntilALostRecordArrivesOrLeavesThePlaylist` and `TestPlaylistWaitsForAMissingRecord` replace the two that required the shorter playlist.
`TestKnownIssueLostRecordBlocksThePlaylistsOfANewEdge` fails if the number falls.
