# What a playlist lists

## Problem

Every edge must render the same bytes for the same position, stock players must survive losses, and the playlist is
sent five times a second to every viewer, so its size is part of the lowest rung's cost.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Window length | 12 s; 6 segments; 6 s | At least 6 s of complete segments. A count of segments would fall under the required three target durations when losses cut segments short. 12 s would need 26 s of retention instead of 16 s, which is 13 MB more per channel on every node (calculated). |
| An edge that lacks the oldest listed records | Serve a shorter playlist; wait | Wait. ExoPlayer orders playlists by their first sequence number, so a replica with another window looks older or newer than it is. Headers arrive in one message, so the wait is one round trip. |
| Parts of a gap segment | None; `GAP=YES` parts | Gap parts. A client derives its next blocking request from the newest listed part. Without them it would name a part in the past, get an answer at once, and reload in a loop for the length of the loss. |
| Init sections | Rendered from codec parameters; stored in the log | Stored in part 0 of every segment, gap segments included, and named by ID. Rendering them would let a software upgrade change the bytes under a name. The cost is about 0.3% of the ladder's bytes (calculated). |
| Delta updates (`EXT-X-SKIP`) | Offer; omit | Omit. They apply only beyond six target durations, which is the whole window. |
| Cue text | Reject special characters; escape | Percent-encode quotes, controls, non-ASCII bytes and `{`. A `{$name}` in a quoted string is a variable reference in HLS, and an undefined one makes the playlist invalid, so one deal title could have stopped a channel. |
| URL spelling | Lenient; canonical | Only the canonical spelling parses (no leading zeros, lower-case hexadecimal), so a CDN holds each part under one key. |

The window later grew to 12 s, with delta updates: see [stock players](stock-players.md#the-window).

## Tags for players that read one playlist for all rungs

This is the state at `27bc0500`.

A rung that a host adds lists the earlier segments as gaps, under the `EXT-X-MAP` of its first media. These tags of
our own serve players that read one playlist for all rungs:

| Tag | Meaning |
|---|---|
| `#EXT-X-VASELKA-OTHER-INIT-ID:ID` | The other rungs' init sections for this segment have that ID, and not the one in `EXT-X-MAP`. |
| `#EXT-X-VASELKA-OTHER-DEPENDENT` | This segment starts with a gap here, and without a keyframe on another rung. |
| `#EXT-X-VASELKA-LADDER-CHANGE:M` | A rung's name or bitrate last changed in segment M, which is still listed. |
