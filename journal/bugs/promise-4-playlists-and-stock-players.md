# PROMISE-4: playlists depart from HLS, and some stock players stop (open)

**Found by** a review of the manual and the journal. This file covers playlists and stock players. It rests on those documents, and on no new run.

| Case | Why it stays |
|---|---|
| A blocking request is held for 400 ms, and not for three target durations | P3 requires an answer within 600 ms. A request without `_HLS_part` waits for a whole segment of 1 s, so it cannot meet both. |
| A new timeline replaces the playlist | It begins only when the previous log cannot be read. Continuing its playlist would list parts that are gone (P1), or reuse numbers (P2). |
| A segment stays for 16 s | No promise forbids a longer time. It sets the memory of every edge and the disk of every origin, and was not changed. |
| VLC 3 stops at a discontinuity in fMP4 | P4 requires that mark. `--loop` works around it. |
| ExoPlayer with its defaults stops when its edge crashes | The player decides that without a request to the cluster. The [documented settings](../../docs/playback.md#exoplayer) reload it. |
| ffmpeg exits after 3.6 s of 503 | P3 forbids the alternative, a stale playlist that is presented as fresh. |
| Shaka Player stops when the host returns without audio | Media Source Extensions fix a buffer's tracks at its first init section, so a player must start a new source, as ours does. Silence in place of the missing track would avoid that, and was not built. |

**Test.** `TestKnownIssueBlockingRequestForASegmentIsRefused`.
