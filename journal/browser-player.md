# The player in a browser

This entry describes the WebAssembly player of `bfba07e`. [A port](first-visit.md) and [a new controller](media-element.md)
have replaced it.

The Go player reached 94.8% in simulation, and no viewer could run it. The watch page used hls.js, which had 71.7% and a
median stall ratio of 4.5% on 20 traces whose ceiling was 92.3%.

## Getting the decisions into the page

| Option | Size with Brotli | Result |
|---|--:|---|
| Package `player` with `net`, `regexp` and the baselines, as first compiled | 850 kB | |
| **Without them, as a WASI library** (chosen) | 744 kB | Its system interface takes 20 lines, and defines no global. |
| That, after `wasm-opt -Oz` | 744 kB | 6% smaller before compression and no smaller after, for 64 s of build time |
| An empty Go library | 422 kB | The floor of any further trimming |
| A TypeScript port | not built | Every later change of the player would be written twice. |

TinyGo was not available to try. A playlist and a status cost 0.1 ms in the core, and 72,000 of them (four hours) did not
grow its memory. The committed core is named by a digest of its sources, because its bytes depend on the release of Go.

**The first visit does not wait for the core.** The page is one response of 10 kB. Its preview plays the lowest rung, and the
core is downloaded once the buffer is full. The price is paid on slow links, where that download takes half the capacity.
On three steady links between 0.6 and 1.5 Mbit/s, the core ran after 10, 22 and 24 s, and the first 40 s had 97%, 88% and 53%
deal reach (overloaded machine). The first preview awaited its parts before each reload. It fell out of the 3 s of listed parts
behind the download's queue, and then showed nothing for 16 s. A port would remove this cost, and so might a core in pieces.

## Following a playhead that has no costs

The Go player keeps its own playhead, and the element follows it: by speed up to 0.2 s of lag, and by a seek beyond that.
The alternative, reporting the element's position to the player, would have made its playhead move backwards.

| Chromium's cost | Seen | What pays for it |
|---|---|---|
| A seek within the buffer | 5 to 80 ms | `DisplayDelay` of 120 ms; a seek aims ahead by the recent mean |
| Underflow | With 40 to 100 ms still buffered | `ResumeBuffer` of 260 ms |
| Resuming | After a second underflow, 450 ms of media did not restart it | A seek to the same time |
| Connections | A second one to the same edge cannot be opened, nor the first closed | Nothing: bytes of an abandoned rung still arrive first after an outage |

## Measuring presented frames

A recorder that precedes the page takes display times from `requestVideoFrameCallback`, and capture times from the
synthetic encoder's bytes as they are appended, so it needs nothing from the player. A 60 Hz display moves single frames by
half their duration, which would make most of 0.96x playback a stall. The conversion therefore acts as a jitter buffer, which
only ever counts a frame as later than it was.

Two mistakes of the harness: the wait for a warm cache matched the failed cache probe, so "cached" viewers were first
visitors; and a swipe to the same channel counted the old picture as a start in 10 ms.

A browser costs 0.6 cores at 1080p without a GPU, spread over its threads; one decoder thread or no audio output changed nothing.

## Results

[The figures](../docs/reference/measurements.md#deal-reach-in-a-browser) are for `3a83995`. The page is 2.2 points under the ceiling, against a goal
of 1.5: the simulated player loses 1.4, and the real browser 0.8 more. One viewer whose link stayed near the lowest rung's
rate accounts for 0.5. Cached startup misses its 0.6 s: the simulated player needs 0.55 s, and the rest is the page and the decoder.

The stock players were tuned only on an overloaded machine, so better settings probably exist. The best of four for hls.js adds
`liveSyncDuration: 2.1`, `startLevel: 0`, `abrBandWidthFactor: 0.7`, `abrBandWidthUpFactor: 0.5` and a rate of 1.2 to the recipe.
Shaka Player stayed near the lowest rung with each of six settings.

Those runs found 10 frames presented out of order. When a lower rung replaces the segment on the screen, Chromium skips to the
next keyframe and may present it early. The seek that prevents this waited for `ResumeBuffer`, and then went back behind that
frame. It now happens at once, and no seek goes behind the last presented frame. A replay of the two affected seeds had three
such frames before the change, and none after it.
