# STATE-25: A deleted channel's playlist answers 404 instead of ending

**Found by** comparing the promises of the manual. One says that a deletion ends the playlist, and another that its URLs answer 404 within 2 s.

**What happens.** The writer commits `EXT-X-ENDLIST`, and serves the channel for one more second. A viewer at the live edge gets that playlist and plays
to the end. `TestViewerSeesTheEndOfADeletedChannel` shows this for the Go player; it needed no change.

**Still open.** A viewer who is in an outage during that second gets 404, and its player reports that the channel does not exist. A stock player that is seconds
behind cannot load the last parts.

| Option | Why it was not taken |
|---|---|
| Keep the ended playlist and its media for the window | A deletion is how an operator takes content down, and the release promises 404 within 2 s |
| Keep only the playlist | It breaks the same promise, shows the deals' text, and lists media that fails |
| Keep an ended playlist without segments or deals | It breaks the same promise, and gives a late viewer none of the last parts |
| Let a deletion end the show first, and stay pending for the window | A takedown would take 17 s instead of 2 s |
| Keep the writer, whose barrier now says that the channel is deleted | The 2 s for media would then rest on each edge's catalog alone, and a channel that reuses the name would get 503 for the window |
| An expiring etcd key from which edges render an ended playlist | A playlist needs a segment for its sequence numbers, and a gap segment needs its placeholder and init section, which are media. It gives a late viewer none of the last parts either. |
| Players report an end after `no-such-channel` | A router also gives that answer during a restore, after which the show continues |

No server can keep both promises for a viewer whose outage lasts from the deletion until 2 s after it: every answer that it can get must be 404.

`TestKnownIssueDeletedChannelHasNoEndedPlaylist` shows it.
