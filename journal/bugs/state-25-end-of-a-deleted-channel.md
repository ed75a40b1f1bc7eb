# STATE-25: A deleted channel's playlist answers 404 instead of ending

**Found by** comparing the promises of the manual. One says that a deletion ends the playlist, and another that its URLs answer 404 within 2 s.

**What happens.** The writer commits `EXT-X-ENDLIST`, and serves the channel for one more second. A viewer at the live edge gets that playlist and plays
to the end. `TestViewerSeesTheEndOfADeletedChannel` shows this for the Go player; it needed no change.

**Symptom.** A viewer who was in an outage during that second got 404, and its player reported that the channel does not exist. These options were rejected at first:

| Option | Why it was not taken |
|---|---|
| Keep the ended playlist and its media for the window | A deletion is how an operator takes content down, and the release promises 404 within 2 s |
| Keep only the playlist | It breaks the same promise, shows the deals' text, and lists media that fails |
| Keep an ended playlist without segments or deals | It breaks the same promise, and gives a late viewer none of the last parts |
| Let a deletion end the show first, and stay pending for the window | A takedown would take 17 s instead of 2 s |
| Keep the writer, whose barrier now says that the channel is deleted | The 2 s for media would then rest on each edge's catalog alone, and a channel that reuses the name would get 503 for the window |
| An expiring etcd key from which edges render an ended playlist | A playlist needs a segment for its sequence numbers, and a gap segment needs its placeholder and init section, which are media. It gives a late viewer none of the last parts either. |
| Players report an end after `no-such-channel` | A router also gives that answer during a restore, after which the show continues |

## Fix

The wrong guess was that the two promises conflict. The 2 s are promised for **media**, and a playlist can end without listing any.

An edge that receives the end of a deleted channel keeps a window of two records for 17 s: a gap of 200 ms at the end's position, and an end after it. Once the channel is
confirmed to be absent, its media playlists are rendered from that window. To a player, the earlier segments have left the playlist as usual. The gap's placeholder and its
init section are served, the latter under a new name. No part, cue or earlier name is.

| Case | Answer |
|---|---|
| The channel was private, by the catalog or by any barrier since | A valid token for that channel is needed. An edge without keys answers 404. |
| It was suspended, or the edge never knew its rule | 404 |
| The catalog has another channel of the name | 404 until that one broadcasts |
| `index.m3u8` | 404, so no viewer joins |

**Failed attempt.** The first version served the gap as soon as the absence was confirmed. In a run with churn, another edge then served the playlist without it for up to 0.5 s, which broke P2 five times.
The gap is now listed only 2 s after the edge has learned of the deletion, when no edge serves the channel any more. Requests are held until then.

An ended playlist without any segment would be simpler, but hls.js reports an empty playlist as an error. That is from memory of its source, and was not run.

**What remains, by design.** The last parts are taken down, also for a player that had not loaded them. An edge that had no viewer of the channel in the 4 s before the deletion, or was cut
off during it, has no numbers to continue, and answers 404. That is true, and nothing but an etcd key or a writer for each deleted channel could do better.

**Tests.** `internal/delivery/edge/deleted_channel_test.go`, and `TestViewerWhoIsInAnOutageDuringADeletionSeesTheEnd` with the Go player and ffmpeg.
