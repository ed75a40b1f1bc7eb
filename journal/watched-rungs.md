# The cost of a channel and of a session start

## Channels

200 channels cost an edge 1.4 to 2.1 times the CPU of one, and 30 MiB each. It received and kept all five rungs for 16 s.
Playlists were already rendered only on request.

| Change, by itself | Gain |
|---|---|
| Receive the lowest rung and the requested ones | 40 channels watched at 720p: 3.3 instead of 10.2 Mbit/s, and 11 MiB each. **None** with 40 viewers per channel on mixed rungs, who watch them all: 27 MiB, and 1.85, 2.15 and 1.62 times the CPU. |
| Drop a payload five target durations after the live edge | With all rungs watched, 27 to 9.6 MiB. One viewer of 1080p takes 5.8 MiB. |
| One ladder for a window's records; one playlist object per requested response | Not timed. Looking up rungs in each record's own copy was 4.5% of a profile. |

Relays still take all rungs, so that a rung switch costs one round trip and no origin sees it. A rung is a lease of 3 s,
which a worker renews once a second, so no path has to remember to release one. A simple limit of bytes per channel was
rejected for normal operation: a client that asks for old segments would make the edge fetch them again after every part.

The price is that an edge without a parent cannot serve old media. The fault test found a wrong answer in that: a part was
requested 15.5 s after its listing at a partitioned edge, expired during the hold, and got a 404. It now gets a 503.

The goal of 1.2 times the CPU was missed. In a profile of 20 channels with 40 viewers each, receiving took 12.7% (the
kernel's copy, decryption, a checksum and a fresh buffer), rendering 7.8%, and the runtime's scheduling and collection
about 7%. Those alone make 1.4. The rest is lost batching: a wake-up serves 40 viewers instead of thousands, and a part is
no longer in the processor's cache. Incremental rendering could save at most the 7.8%.

## Session starts

Router CPU per new connection on one core, alternating on an idle machine:

| µs | Cleartext HTTP/2 | TLS | TLS handshake alone |
|---|---|---|---|
| net/http (310412d) | 195, 215, 182 | 690, 675, 603 | 573, 513, 453 |
| The edge's server, and a cache of playlists | 75, 65, 61 | 575, 558, 498 | 528, 488, 460 |

The server alone gave 455 to 146 µs on a busy machine. Rendering and compressing were then 25% of the profile, and system
calls 51%: accept, two reads, two writes and close, which on loopback include the client's receive path. So the goal of
five times the starts would leave almost nothing outside the kernel. Playlists with a token are not cached.

## Unknown names

Each unknown name became a subscription, and each subscription made every node on its path sort and scan all channels.
A rate limit alone would also block a real channel's first viewer, because an edge could not tell the two apart. Edges now
watch `broadcasts/`, which a takeover does not write. It is only a hint: a name that it lacks still goes to the tree, within
a budget of 128, so an edge that is cut off from etcd finds new channels, and a 404 still needs a barrier.
