# One tag instead of a playlist

## Problem

With ten viewers per channel, building and compressing a playlist for each part and watched rung took 17% of an edge, at 80 µs with cold caches. Beside the
300 kbit/s rung, each part also carried about 560 bytes of compressed playlist, of which about 10 were new.

## Options

| Option | Verdict |
|---|---|
| A shorter playlist that still stands alone | Estimated at 430 bytes. The header tags, the map and the rendition reports are most of the size. |
| A deflate writer of our own, from line templates | Saves the CPU time, but no byte. |
| Updates for every part | Needs the rules for maps, cues and the window in both players. |
| An update for a part that changes nothing else, but never a segment's first (f532336d) | 70 bytes and no compression for four parts of five. Playlists fell from 600 to 182 bytes per part, and from 17% of that edge to 5%. |
| **The same for first parts, except in every fifth segment** (chosen) | See below. |

A player's copy never drifts for more than 5 s, and players that share a playlist share its successors too.
A property test compares the playlist plus its update with the next playlist. The edge falls back to a playlist if a newer part has arrived by the
time of the write. Players do not ask a CDN for updates, because a second URL for each part would double its misses.
