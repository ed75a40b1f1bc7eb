# A first visit that plays like a later one

## Problem

A shopper who follows a link has an empty cache. In `bfba07e` that meant 745 kB of WebAssembly behind a
[preview](browser-player.md) without deals or failover. On 450 kbit/s, deal reach was 22%.

The TypeScript port of the player replaces both, and the page with its player is one response of 22 kB. The price is
logic that is written twice, which a replay of the Go player's events keeps equal.

## Where the browser lost

The simulation replays the same traces as the browsers, so each viewer can be compared with its simulated twin. These are
ten viewers on the two weakest trace sets, with a ceiling of 94.3%, in one run each on a busy machine.

| Change | Deal reach | kbit/s |
|---|--:|--:|
| The port, with the old driver and the [new controller](media-element.md) | 85.8% | 1,406 |
| A media response's header is reported after its first read | 88.6% | 1,262 |
| The seek after a replaced segment waits for its last append | 89.8% | 1,197 |
| Simulated | 90.0% | 1,287 |

The first guess was the media element. The clue against it was that browsers had *more* bitrate than their twins, and kept
trying 720p on 1 Mbit/s. The estimator knows that a large first read hides when its first packet arrived. But `fetch` delivers
one TLS record as a header without bytes, and a chunk a millisecond later, so that rule never applied and the record seemed to
take a millisecond. The WebAssembly player's driver reported them in the same way.

## Round trips to the first picture

| Step | Before | With `Link: rel=preconnect` |
|---|--:|--:|
| TCP and TLS to the router | 2 | 2 |
| The page, which exceeds TCP's initial window | 2 | 2 |
| `index.m3u8` | 1 | 1 |
| TCP and TLS to the edge | 2 | 0, beside the two steps above |
| The media playlist | 1 | 1 |
| The init section and two parts, because Chromium needs 200 ms of audio | 2 | 2 |

The router selects the edges with the page, and keeps them for the playlist request on the same connection. The header has its
own TLS record, because a full record does not fit in the first flight. On the ten weak traces the median start fell from
0.91 to 0.79 s. Two options were rejected on paper. A playlist inside the page ends its caching, and saves nothing more while
the edge's handshakes take as long. A playlist in a header exceeds the 4 kB that proxies allow once its URLs carry tokens.

A warm connection to the backup edge was not built: it [gains nothing in simulation](player-outages.md).

## After an outage

A packet filter cut a page off from router and edges, over HTTP/2. These are the seconds from the end of each outage to a
moving picture, in one try each.

| Outage | Chromium | Firefox |
|---|--:|--:|
| 30 s of refused connections | 0.19 | 0.62 |
| 5, 27 and 30 s of dropped packets | 0.39, 0.30, 0.43 | 0.39, 0.94, 6.23 |

The 6 s came from [an idle socket to the backup](player-outages.md#an-idle-socket-is-worse-than-none).

## Results

With 96 viewers whose ceiling was 96.45%, a first visit to `bfba07e` had
92.72% against 94.34% for `3af3072`, nearly all of it on `norway-3g` (64.8% against 75.8%). No frame was presented out of order.

The goal of 1.5 points under the ceiling is missed, at 2.1. The browser now equals the simulation, so the rest is not the page's.
Two samples of 500 simulated viewers were 1.5 and 1.8 points under their ceilings. Without the element's underflow and resume
buffer they gained 0.17 points, and with half the display delay 0.02. On one seed whose gap was 2.4 points, the Go player held
to the lowest rung still lost 1.7. Most of the gap is therefore what the ceiling leaves out, such as TCP, and not the choice of rungs.

## Further measurements

These are from commit `216c139` or earlier.

`vaselka bench scenarios/browser.yaml --traces traces` ran with `viewers: 12` and seeds from 201, which tuning did not use. Each viewer watches
for 80 to 90 s in Chromium 156 over TLS, on a trace drawn from the reference mix. Each run had an 8-core machine to itself, which was 23 to 76%
busy. Four of 33 seeds are left out, because their runs were invalid; including them changes the distance to the ceiling by 0.02 points.

| First visits, on 200 traces | All | `ghent-4g` | `lumos-5g` | `mahimahi-3g-4g` | `norway-3g` | `nyu-mets-4g` | `ucc-5g` |
|---|--:|--:|--:|--:|--:|--:|--:|
| Viewers | 348 | 73 | 53 | 12 | 48 | 84 | 78 |
| Deal reach | **92.8%** | 98.5% | 97.8% | 99.2% | 72.6% | 95.4% | 92.7% |
| Ceiling | 94.7% | 99.6% | 98.1% | 99.7% | 76.9% | 97.1% | 95.6% |
| kbit/s | 2,819 | 4,210 | 4,129 | 2,462 | 461 | 1,836 | 3,192 |

A first visit is 1.95 points under the ceiling, with a standard error of 0.2, and so **misses the goal of 1.5**. The same viewers have the same deal reach in
simulation, at 2,880 kbit/s. Most of the distance arises in heavy loss and on links slower than the lowest rung, and remains for a player that is held on that rung.
The journal has the causes.

The next table compares players on six of those seeds, which are 72 viewers on 62 traces. On each machine, the players ran one after another.

| Player | Deal reach | kbit/s | Median stall ratio | Median startup |
|---|--:|--:|--:|--:|
| Ceiling | 95.91% | | | |
| **The watch page, on a first visit** | **94.05%** | 2,920 | 0.23% | 0.88 s |
| The watch page, cached | 94.00% | 2,900 | 0.20% | 0.83 s |
| The Go player, simulated with a browser's costs | 94.09% | 2,971 | 0.00% | 0.56 s |
| hls.js with whole segments | 87.10% | 1,961 | 3.6% | 1.19 s |
| Shaka Player with parts | 75.91% | 361 | 0.25% | 1.50 s |

The other players are the example pages, tuned for deal reach.
Unlike the watch page, they are not charged for the download of their scripts. The page with its player has 22 kB with Brotli.

Twelve browsers that start together compete for the processor, so the first row below has only four on each machine.

| Seconds from the join of a first visit, median | First picture | Running deal | Goal |
|---|--:|--:|--:|
| Reference mix, 84 visits of 20 s | 0.70 | 0.60 | 0.7 |
| Reference mix, the 348 visits above | 0.81 | 0.63 | 0.7 |
| 450 kbit/s with round trips of 60 to 200 ms, 24 visits of 40 s on the shared machine | 1.62 | 1.33 | 2.5 |

At 450 kbit/s, deal reach was 99.7%, and the first picture took 2.0 s at p95.

## A new sample

`aa7abf06` ran `scenarios/browser.yaml` with four viewers on two cores of a busy machine, for the seeds 7001 to 7023. One run was invalid, because the shaper was late with 1.03% of its packets.
The other 88 viewers had 94.01% of a ceiling of 95.41%. The standard error of that distance is 0.42 points, over runs, so the sample cannot tell it from the earlier 1.95. The page has grown from 22 to 29.5 kB.
