# MEDIA-605: A deleted channel's final playlist lowers numbers

**Found by** an independent record of clients' requests. e70ce452 has both cases.

**Symptom.** A live channel was deleted after an odd number of discontinuities, the last of which had left the window. Its final playlist had an `EXT-X-DISCONTINUITY-SEQUENCE` that was 1 lower than before.

**Cause.** [That playlist](state-25-end-of-a-deleted-channel.md) is built from a gap with index 0, which counts as a timeline's start. There, an odd count says that a lost timeline precedes it, so the playlist has the count before it and a tag.

**Fix.** The gap takes the next count with which a timeline can start without a loss. Giving it the end record's index failed, because a window that is short and does not begin at index 0 has no playlist.

**Test.** `TestFinalPlaylistDoesNotLowerTheDiscontinuitySequence`.

## What remains

A channel is deleted while its origins are down for 2 s, and is created with its archived ID within a second. The edge serves the final playlist, and then the returning writer's ended window, whose numbers are lower:
in 1 to 2 of 4 deletions, and in none of 8 if the creation waited 2 s. Both playlists have `EXT-X-ENDLIST`.

The writer infers a deletion from the catalog's ID, which is the same again. It would have to unlist a broadcast that a deletion has ended, and still serve the end for a second to viewers at the live edge.
An edge that remembered its final playlist would protect only its own viewers. Neither was built. `TestKnownIssueSuccessorWithTheSameIDGetsTheEndedWindow` shows it.
