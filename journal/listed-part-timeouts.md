# Timeouts for listed parts

The checker found such timeouts in [overloaded runs with regions](region-viewers.md#timeouts-for-listed-parts). Later runs kept their logs, and showed three causes.

| Run | Findings | Cause |
|---|---|---|
| `regions/steady.yaml` with 800 viewers for 50 s on two cores, with a trace of limits, shed rungs and held requests | 27; none on four cores | The late link emulator looks like a bottleneck's queue. The lanes of the upper rungs fell to 32 KiB/s with up to 1.4 MB unsent, which is 44 s. The edges held the requests, and nearly all had a shed rung. [HANG-441](bugs/hang-441-listed-parts-behind-a-narrow-link.md) keeps such parts until they arrive. This run was not repeated. |
| Failed links with 0.5% loss, and zone faults, at 30 to 500 kbit/s on a busy machine | 2 and 3 | One was for 240p, which is never limited, and other parts that hung had been served by the same edge 5 to 7 s earlier. A near parent promises several rungs, and the edge kept them as one fetch until all were present at once. If one came after the edge had evicted the others, the fetch never ended, and suppressed every new one. **Fixed:** a rung leaves its fetch when it arrives. |
| The same zone faults | 2 | The edge itself was paused for 8 s. The checker expected every edge to serve through a zone's fault. **Fixed:** it excuses the listeners that the fault had stopped, and no others. |

## Stock players at a shed rung

Behind 4 Mbit/s and 150 ms, the hls.js recipe retried a shed rung's playlist until its session timed out after 10 s, and the next session chose a shed rung again: 141 frames in 40 s.
It now stays below that rung, and presented 897 frames in the first 34 s of one run. Lifting that limit after 30 s froze the picture for 5.6 s, so it lasts for the session.
ffmpeg stops on a shed rung, and fails to open `index.m3u8`, because it loads every rung. It plays `240p.m3u8` throughout.
