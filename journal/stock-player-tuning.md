# Tuning hls.js and Shaka Player for deal reach

## Problem

The [first comparison](browser-player.md#results) gave hls.js 62 to 67% and a median stall ratio near 20%, which says more about
its settings than about hls.js. Its request log showed the cause: it fetches one part at a time, so it falls behind whenever a
round trip and a transfer exceed 200 ms. Shaka Player counts the time for which an edge holds a request as download time, and so
never measures more than its current rung.

## Options

Sample A is six traces for 50 s on an overloaded machine, with a ceiling of 99.2%. Sample B is twelve traces for 60 s on an idle
one, with 99.8%. Each cell is one run's deal reach and kbit/s.

| hls.js 1.7.4: mode, target and maximum latency, ABR factors down and up | A | B |
|---|--:|--:|
| Parts, the recipe | 60.8%, 2,281 | |
| Parts, 2.1 and 3 s, 0.7 and 0.5 | 72.6%, 2,326 | |
| Parts, 2.1 and 3 s, 0.35 and 0.25 | 81.1%, 2,375 | |
| **Parts, 1.8 and 4 s, 0.2 and 0.12, no starvation delay** | 96.9%, 1,087 | 94.9%, 1,377 |
| **Segments, 1.6 and 2.6 s, 0.5 and 0.35** | 97.2%, 1,833 | 92.3%, 1,729 |
| Segments, 1.6 and 2.3 s, 0.5 and 0.35 | 95.8%, 1,820 | |
| Segments, 1.4 and 2.2 s, 0.5 and 0.35 | | 88.9%, 1,758 |
| Segments, 1.6 and 2.6 s, 0.7 and 0.5 | 96.4%, 1,769 | |
| Segments, 1.6 and 2.6 s, 0.8 and 0.6 | | 86.1%, 2,821 |
| Segments, 1.9 and 2.9 s, 0.7 and 0.5 | 88.0%, 1,912 | |

| Shaka Player 5.3.8: mode, presentation delay, bandwidth targets up and down | A | B |
|---|--:|--:|
| **Parts, 1.5 s, defaults**; a seek to live at a lag of 1.5 s in A and 1 s in B | 87.5%, 306 | 97.2%, 340 |
| Parts, five prefetched | 83.8%, 569 | |
| Parts, and an ABR manager that subtracts the time to the first byte, four settings | 52 to 92%, 436 to 2,320 | |
| Segments, 1.5 or 1.9 s | 43.8% and 0% | |
| Segments, 0.5 to 0.9 s, 0.6 and 0.8, five runs | 63 to 94%, 950 to 2,000 | |
| Segments, 1 s, 0.45 and 0.65 | | 85.3%, 2,235 |
| Segments, 0.75 s, 0.45 and 0.65 | | 83.9%, 1,931 |
| Segments, 0.5 s, 0.45 and 0.65 (`3a0f749`) | 97.7%, 1,621 | 84.2%, 2,178 |
| Segments, 0.3 s, 0.45 and 0.65 | | 73.5%, 1,593 |
| Segments, 0.5 s, 0.7 and 0.85 | | 77.0%, 2,221 |
| **Segments, 0.85 s, 0.3 and 0.45** | | 87.8%, 1,356 |

## Choice

Each player's best setting in each mode, in bold, was [measured on other seeds](../docs/reference/measurements.md#deal-reach-in-a-browser).
The examples keep all but Shaka Player's segments, which lost there. hls.js does best with its low-latency mode off.

The samples were small and had few outages, and they misled twice: A's winner for Shaka Player lost 13 points on B, and B's
winner fell to 77.6% on the 96 viewers. Better settings may exist. Neither player knows the time from capture, so some viewers
settle just beyond 3 s and reach no deal while they play smoothly.
