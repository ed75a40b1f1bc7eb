# PROMISE-4: playlists depart from HLS, and some stock players stop (open)

**Found by** a review of the manual and the journal. This file covers playlists and stock players. It rests on those documents, and on no new run.

| Case | Why it stays |
|---|---|
| A blocking request is held for 400 ms, and not for three target durations | P3 requires an answer within 600 ms. A request without `_HLS_part` waits for a whole segment of 1 s, so it cannot meet both. A URL can now opt into the long hold. |
| A new timeline replaces the playlist | It begins only when the previous log cannot be read. Continuing its playlist would list parts that are gone (P1), or reuse numbers (P2). |
| A deleted channel's segments leave early | A deletion must take effect within 2 s. |
| `EXT-X-INDEPENDENT-SEGMENTS` came and went (fixed) | The host decides where keyframes are, so a constant tag would be false. Without it, players find no keyframe in segments that are listed without parts ([MEDIA-17](media-17-segment-is-not-a-keyframe.md)). The playlists of stock players list all parts, and now omit it. ExoPlayer was measured only with the tag. |
| VLC 3 stops at a discontinuity in fMP4 | P4 requires that mark. `--loop` works around it. |
| ExoPlayer with its defaults stops when its edge crashes | The player decides that without a request to the cluster. The [documented settings](../../docs/reference/playback.md#exoplayer) reload it. |
| ffmpeg exits after 3.6 s of 503 | P3 forbids the alternative, a stale playlist that is presented as fresh. |
| Shaka Player stops when the host returns without audio | Media Source Extensions fix a buffer's tracks at its first init section, so a player must start a new source, as ours does. Silence in place of the missing track would avoid that, and was not built. |

**Test.** `TestKnownIssueBlockingRequestForASegmentIsRefused`.

## Retention of long segments

**Symptom.** An edge kept 16 s of segments of 2.2 s, where HLS required 17.4 s.

**Fix.** A window keeps 12 s plus three of its longest segments, if that exceeds 16 s. Segments of 1 s are unchanged.

**Cost.** A few seconds of headers, since an edge drops played payloads anyway. Stores keep a record for 17 s after its 12 s in the playlist, which covers segments of up to 5 s.
The packager cuts none longer than 2.3 s. An ended show's media [outlasts its playlist](promise-50-ended-show-lists-parts-until-they-expire.md) by 17 s.

**Test.** `TestSegmentStaysForItsDurationPlusThatOfTheLongestPlaylist`.
