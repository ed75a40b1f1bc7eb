# MEDIA-604: Clips and replays failed in ordinary players

**Found by** a review against outside specifications (S), situations from public bug reports (U), an independent test of ingest (C), and the project's own notes (K).

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| S1, U2 | A seek in a clip skipped 2 s, or ended Chromium's playback after a change of size | ffmpeg reads one `moof` of a `sidx` reference, and jumps to the next reference. | [One fragment](../replay.md#mp4) for each group of pictures |
| U3 | Firefox had no duration, and could not seek ahead | It ignores `sidx`. | An `mehd` box |
| C6 | A clip's first audio was up to 300 ms late | Audio from before the start was moved to 0. | It is dropped, also at each later cut. |
| U1 | hls.js and Shaka stopped where audio appeared or disappeared | A SourceBuffer cannot change its tracks. | Segments without audio get silence, under other names. So do clips. |
| U5 | ffmpeg corrupted the first part after a backward seek | Only segments after a change had parameter sets. | All have them, unless the playlist is final and has one init section. |
| U8 | 24 of 44 thumbnails were up to 2 frames early | A segment was dated by its lowest presentation time. | Pictures are ranked together with those of the adjacent segments. |
| S7, K28 | A playlist did not grow for 21 s while the host was away; hls.js skipped the second after a gap | Final gaps were withheld. | They are listed. A browser that opens a growing replay gets them as gray media, without a mark. |

**Wrong guess.** Listing the final gaps with `EXT-X-GAP` for every client left one of three browser players stuck in `TestStockPlayersFollowARecordingThatGrowsAndEnds`.
The router therefore adds `play_gaps` for browsers. That playlist keeps its gaps when it ends, so nothing listed disappears.

**Found later**, by an independent test of faults: for other clients, a playlist dropped its unneeded reserved numbers when the show ended. A player that had followed it found later segments under
lower media sequence numbers, and ffmpeg's segments also changed their URIs. The router now adds `keep_numbers` for those clients while the replay grows (`TestPlaylistKeepsItsSequenceNumbersWhenTheShowEnds`).
A client that builds a media playlist's URL itself still sees the change.

A stock player that joined a growing replay before its first caption had no subtitle track. Such a replay now always declares one, which stays empty in a show without captions (`TestGrowingReplayDeclaresSubtitlesBeforeItsFirstCaption`).

**Cost.** A clip reserves 512 bytes a second, and pads what its joined parts save. A range reads its whole group of pictures, and the part of a group beyond 2 MiB is read twice.
A growing replay without audio gets silence, because audio may follow. ffmpeg's segments of a growing replay are cached apart from other players'.

**Fixed later.**

| How it showed | Fix | Test |
|---|---|---|
| A filled gap or a lengthened segment got another URI under its number, and hls.js reported `levelParsingError`. | The index marks a segment that was cut short or has replaced another. A browser's growing playlist lists those and the missing ones as `current-N`, which redirects to the present name. | `TestHLSJSFollowsAReplayWhoseGapIsFilled`, `TestFilledGapAndLengthenedSegmentKeepTheirURIs` |

Serving the present bytes under a stable name was rejected: all media has one ETag behind a CDN, so the gray picture would be revalidated for ever. hls.js ignores a change of the query, but the CDN recipes drop that from
the cache key. The first browser test passed without the fix, because a gap makes hls.js load the backup's playlist, and that came after the fill.

A redirect costs a round trip to the edge. A fill that adds a discontinuity, or precedes the recording's first segment, still changes the playlist.

**Remains.** Each has a `TestKnownIssue` test.
- Shaka skips the first 5 s of a growing replay. [`EVENT`](../replay.md#what-a-player-reads) cures that, and stops it at the end of the list. Without it, Shaka's window is as long as the playlist and moves with its clock, whatever the playlist says.
  A lead-in of gaps would absorb the skip, but shift every other player's times, and was not built.
- With keyframes 8 s apart, hls.js and Shaka show no new picture from a seek until the next keyframe. Commit 14b99b0f listed each group of pictures of a final playlist as one segment, which cured that, and
  [was undone](media-604-groups-fail-in-upgrades.md). A growing playlist would have to withhold each group until the next keyframe, and keep a target duration of 12 s, so every stock player would trail by about 36 s.

Shaka stopped after a backward seek across a gap in one of four runs, and the cause is unknown.

**Tests.** `clip_layout_test.go` and `tracks_test.go` in `internal/archive/replay`, and `TestSeeksAndThumbnailsWithinLongGroupsOfReorderedPictures`.
