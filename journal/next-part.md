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

## Response heads

Every field was a literal, because a shared header block is valid only without HPACK's table. The constant fields of parts and playlists, the date and the name of
`Server-Timing` now have slots that are the same on all connections, and a connection counts its insertions. `hpack.Encoder` would keep two maps per connection. The load
generator skipped blocks only while the table was off; it now skips those that insert nothing.

## Bytes beside the lowest rung

Twenty Go players over TLS on ten channels of `vaselka up`, with an MTU of 1,500, for 24 s. One run each, in kbit/s per viewer.

| Version | Playlist bodies | Heads, frames and TLS | Media beyond 300 kbit/s | TCP and IP, at 52 bytes a packet | Total |
|---|--:|--:|--:|--:|--:|
| 219071b | 24.0 | 12.4 | 16.6 | 19.0 | 72.0 |
| Updates, but for first parts | 7.3 | 11.3 | 14.8 | 17.9 | 51.3 |
| For first parts too, and indexed heads | 4.0 | 5.3 | 11.8 | 17.7 | 38.8 |

The media column is the container and the synthetic encoder's random variation, which these changes do not affect. With the first row's, the last total is 43.6.

## An edge with many channels

With 1,000 viewers of the reference mix, 100 channels cost 1.62 times as much as one, at f532336d's updates (one pair of runs on busy cores). The edge then receives 31% as many
bytes as it sends. Reading, decrypting, checking and storing those is 16% of one channel's cost by itself, and waking the loopback clients for each small burst about 10% more. So the
**floor is about 1.26**. The rest was playlists 8%, the subscriptions' logic and goroutines 16%, requests whose paths miss the cache of decoded ones 3%, and cold caches.

Not done: skipping the wake-up of wait lists for a barrier that no request needs, and payload buffers that are not zeroed. Each is worth about 3% of one channel's cost.

## The format

This is the state at `27bc0500`.

- `_HLS_skip=NEXT` is `ALL` for a player that has the playlist up to the requested part. If only that part is new, the answer is
  `#EXTM3U` and one tag: `#EXT-X-VASELKA-NEXT-PART:MSN=7,PART=4,DURATION=0.2`. It adds `DATE` if the part starts a segment, `SEGMENT` with the duration of one that it
  completes, and `SOURCE-DELAY` if that has changed. Every fifth segment starts with a playlist, and so does each of over 1 s.
