# Moving a media element whose corrections have costs

## Problem

The core keeps an ideal playhead, and the `<video>` follows it by seeks and changes of rate. The first controller
(`bfba07e`) assumed Chromium's costs, and looked at the lag every 25 ms. Safari is reported to pause at each change of rate.
With a pause of 280 ms emulated, each correction made the lag that called for the next, and the page froze for 7 to 14 s of
30. It reported no stall, because it judged by `readyState`.

## What the browsers charge

A page buffered 12 s of 360p, applied one correction at a time, and compared `currentTime` with the clock. The machine was
busy and had no GPU and no audio device.

| Picture lost, in ms | Chromium 156 | Firefox 153 | WebKitGTK 2.50, four runs |
|---|--:|--:|--:|
| The first change of rate | 24 | 23 | 847 to 858 |
| Later changes | 0 | 0 to 16 | 36 to 178 |
| A seek by 0.2 s | 42 | 162 to 182 | 31 to 201 |

`seeking` is false long before that: Firefox ends it within 40 to 80 ms and moves again after 165. The old controller aimed
ahead by the time to the `seeked` event, and so landed short.

## The controller

It applies one correction, and then waits until the element has played 0.1 s. The cost is the time that playback does not
account for. Seeks aim ahead by their mean cost, and the core is told how much buffer a seek therefore needs. Two costly
changes of rate in a row rule out further ones. One is not enough, because a busy machine can cause it.

| Rule for the rate | Frozen in 31 s, with the emulated pause |
|---|--:|
| Correct whenever the lag exceeds 45 ms (`bfba07e`) | 7 to 14 s |
| **Measure each change** | 0.7 s |

Those 0.7 s are the two samples, and every iPhone would pay them on every visit. A browser with a `ManagedMediaSource`
therefore starts as if it had taken them. It never slows down to lengthen its buffer, and seeks when it trails the playhead by
70 ms plus half of the playhead's slack. With all of the slack, WebKit settled at 2.88 s, where any error of the estimate is
a miss.

## A timeline without holes

When the core skips a segment, its playhead jumps at no cost, but the element ran into a hole, underflowed and needed a
seek. The buffer now sets `timestampOffset` so that each segment starts where the last part ended. A host's absence and a
new timeline then need neither a seek nor a new source. This was not measured by itself.

## Wrong guesses

- **Reacting sooner is always better.** Once the controller ran after each append, the seek that follows a replaced segment
  came between that segment's appends, and Chromium skipped the rest of it: 0.2 to 0.6 s each time. Seeking after the last
  append raised deal reach on ten weak traces from 88.6% to 89.8% (one run each).
- **A seek to the current time cannot go back.** After an underflow, Chromium may resume by itself a few milliseconds before
  the seek, and present a frame up to 67 ms ahead. That showed 3 frames out of order in 64 sessions. A seek now moves by at
  least 70 ms.
- **An element that has not started needs a seek.** In WebKitGTK, a seek before the first frame sometimes never ends. Streams
  with B-frames caused one at every start, because their first frame is 67 ms late and looked like a hole.
- **WebKit stalled on still scenes because of the controller.** It drops all frames up to the next keyframe when a decode
  interval more than doubles, and held pictures went from 33 to 100 ms. A stream with one step between played through, so
  the [normalizer](normalizer.md) now inserts it.
- **The fault test checked the latency after each fault.** It tested a promise for truth, and could not fail. Repaired, it
  found that the router's round trip counted as the edge's, which hid 200 ms behind a link of 400 ms.
- **A media error is no pause.** Chromium sets `paused` and fires `pause` with it. The player now records the viewer's intent
  apart from the element's state. The error itself came from audio that began after the multivariant playlist had listed
  the codecs, so the number of tracks is now read from the init section.

Without a GPU, WebKitGTK's OpenGL sink failed during a seek in three of eight runs of the fault test. The page recovered with
a new source, which that test forbids, so the fixture turns the sink off; eight of eight runs then passed. Turning off
compositing instead stops `requestVideoFrameCallback`.
