# What a swipe costs

## Problem

The watch page prefetched the next channel of its feed by playing its lowest rung unseen: 342 kbit/s and 10 requests a second, for as long as the viewer stayed.
Each swipe made up to two TLS handshakes, and none worked without a router. No benchmark showed any of it, because the load generator started a new player for each swipe.

The generator now keeps the player (`bdd65459`). That commit has the released player, and is the generator for every figure of `219071b` below. It has the Go player's
connections. A browser also kept its socket to the router for a minute, and so made fewer handshakes.

## The prefetch loads no media

Prefetched media misses its deadline about a second later, so a prefetch is either continuous or useless. What lasts is the route: the multivariant playlist,
and a connection to its edge. With those, a swipe takes one round trip for the playlist, and one more and a keyframe for the picture.

The price is the instant swipe, which viewers on a fast link had: the median is now about 0.25 s on the reference traces. Video that passes through with a long
keyframe interval waits for its next keyframe, as after a join. A compact playlist does not show the older keyframes, so the player cannot start from one.

Requesting the first parts together with the playlist, at positions predicted from an earlier one, would save a round trip. It was not built: that earlier playlist
would subscribe the edge to a channel that the viewer may never watch.

## Stay on the edge, or move

A handshake costs an edge about as much as serving one viewer for 1.3 s. A subscription cost as much as 12 viewers for as long as it lasts. So staying pays only where
the edge has the channel anyway. Two numbers select among the designs: the viewers that an edge needs before it keeps a swiping viewer by itself, and the audience per
edge from which the router lets a viewer stay anywhere. All rows are `70fe7586` with other values of those constants.

The scenario has 4,000 viewers who swipe every 28 s, on 120 channels and 3 edges. Each figure is one run, and two runs shared a machine of 32 cores.

| Design | Edge's threshold | Router's | Subscriptions | Cores of edges, relays and routers | Handshakes per swipe | kbit/s |
|---|--:|--:|--:|--:|--:|--:|
| `219071b` | | | 244 | 3.92 | 3.99 | 2,671 |
| The router's placement only | none | none | 167 | 2.91 | 0.97 | 2,909 |
| The edge keeps its own channels | 4 | none | 175 | 3.09 | 0.97 | 2,912 |
| **And the router the popular ones** (chosen) | 4 | 16 | 186, 179 | 3.16, 3.15 | 0.85, 0.80 | 2,956, 2,907 |
| | 2 | 5 | 298 | 3.39 | 0.44 | 2,921 |
| Always stay | 0 | 0 | 325, 346 | 3.68, 3.73 | 0.74, 0.49 | 2,496, 2,862 |

Deal reach was 94.8 to 94.9% in all of them. One more pair, of the first and third rows, collapsed while the host withheld CPU time, and is left out.

Staying always costs a quarter more CPU on 3 edges, and on 1,000 it would make every edge pull a thousand channels. **The goal of 0.3 handshakes per swipe is therefore
missed on a long tail, on purpose.** It holds where channels are large (0.14 with 4 channels), and for a viewer of unwatched channels, who never moves. The count includes the
prefetch that every viewer leaves unused, which in a run of one minute is 1.8 prefetches per swipe.

The chosen row costs 8% more than the cheapest. It asks the edge first for two other reasons. With large channels, a viewer then needs no router at all, and one socket
instead of two: 11,000 viewers with a kept router connection do not fit in one process's 20,000 descriptors. And most swipes do not notice a router's outage.

| Also considered | Why not |
|---|---|
| Keep idle connections to the last few edges | It reaches 0 handshakes on 3 edges, and gains nothing on 1,000. |
| The edge asks the router for the viewer | It saves the router's connection, but gives every edge an HTTP client, and the routers' addresses and certificates. |
| Connect only at the swipe | Two more round trips, which is 0.3 s of the 0.8 s allowed on a slow link |

## Swipe to picture in Chromium

Over 1 Mbit/s with a round trip of 150 ms, the page asked for the next channel's thumbnail after 150 ms, which is now the usual case. It waits 0.8 s instead.
An edge closes a page's idle connection after 5 s, which would have undone the prefetch, so the 204 of `swipe=connect` restores the long timeout.

With 3 to 6 s between swipes, 76 of 80 took at most 0.8 s. The slow ones waited up to 0.5 s behind a keyframe of the previous channel, which cannot be cancelled once
the edge has written it, and then began on the second rung, because the browser's throughput estimate was two to three times the link's rate. Requiring four times the rung's
bitrate instead of three left 78 of 80, which is within the noise. A swipe that comes before its prefetch has ended takes up to 1.5 s.

Chromium also failed the prefetch's request in 2 of 3 starts, within its first seconds. A failed prefetch then waited 3 minutes, and is now repeated after 2, 8, 32 s and so on.

## Against the release

These runs compare `219071b` with `7e7c9a44`, which also has the work on origins and edges. Two runs shared a machine of 32 cores, each with 8 for its servers, and the
versions changed sides between pairs.

| Scenario | Viewers per server core, old | New | Ratio | Goal | kbit/s, old and new |
|---|--:|--:|--:|--:|---|
| 4,000 viewers on 120 channels | 557, 606, 630 | 627, 763, 776 | **1.13, 1.26, 1.23** | 2 | 2,224 to 2,848; 2,916 to 2,990 |
| 6,000 viewers on 4 channels, one pair | 1,681 | 2,120 | **1.26** | 1.5 | 3,073; 3,139 |

Both goals are missed. My guess was that the prefetch, with half of the requests, was near half of an edge's cost. It was about a fifth: at 3 Mbit/s, much of that cost is bytes. On the long tail,
origins still take 2.3 of 5.2 cores. The router's placement alone had 822 in one more run, with 1.14 handshakes per swipe instead of 0.82. Thresholds between those two designs are untried.

In `scenarios/router-outage.yaml`, deal reach per second fell from 94.0% to 76.5% with `219071b`. It now stays between 93.8 and 94.6%, and between 94.1 and 95.1% with another seed and 60 channels.

## Further measurements

These were the current figures at `27bc0500`.

The link has 1 Mbit/s and a round trip of 150 ms, and the cluster has three edges. Each row is one run on three cores of the shared machine.

| Seconds from a swipe to the picture in Chromium | Swipes | Median | p95 | Goal at p95 |
|---|--:|--:|--:|--:|
| 3 to 6 s after the previous one, to channels that are watched on other edges | 40 | 0.57 | 0.65 | 0.8 |
| The same, to unwatched channels | 40 | 0.54 | 0.80 | 0.8 |
| `scenarios/browser-swipes.yaml`, in which some come before the prefetch has ended | 66 | 0.64 | **0.87** | 0.8 |

The Go player's feed costs the following in `vaselka bench`, on three edges and the reference traces. The figures include each viewer's last prefetch, which no swipe follows.

| Per swipe | TLS handshakes | Prefetched kB |
|---|--:|--:|
| 6,000 viewers on 4 channels, three runs | **0.31 to 0.33** | 3.1 |
| 4,000 viewers on 120 channels, three runs | **1.2** | 1.1 |
| Goal | 0.3 | 150 |

Staying on one edge would save handshakes, but costs more in subscriptions. While the only router is down for 15 s and after its return,
7,000 swiping viewers lose at most 0.4 points of deal reach in any second (`scenarios/router-outage.yaml`, two runs).
