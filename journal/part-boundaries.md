# Where parts and segments end

## Problem

HLS requires a part to last at most the part target, 200 ms, and at least 85% of it unless it ends its segment. A part
must also leave as soon as its last frame has arrived, and say whether it ends the segment, because the preload hint
names the next part. At 30 frames/s all of this is trivial. Hosts also send 24 and 29.97 frames/s, where no number of
frames lasts 170 to 200 ms: five frames at 29.97 are 166.8 ms and six are 200.2 ms.

## Options for 24 and 29.97 frames/s

The figures are calculated. Only the last option was built.

| Option | Listed durations at 29.97 | Drawback |
|---|---|---|
| Most frames that fit | 166.8 ms | 83.4% of the target, which breaks the 85% rule. |
| One frame more | 200.2 ms; 208.3 ms at 24 | Above the target. AVPlayer is reported to reject a stream for that. |
| A part target per timeline | 166.8 ms, target 167 | The target cannot change when a host reconnects at another rate, and edges and players would lose their constant. |
| A fixed 200 ms grid | 200 ms | A 1,001 ms segment leaves a sixth part of 1 ms with no frame. |
| **List a short part as 170 ms, and take the excess from the following parts** | 170, 197, 170, 197, 170, 96 | A listed boundary is up to 3.2 ms from the frame boundary; up to 10 ms at 24 frames/s. |

With the last one every listed duration obeys both rules, each segment's duration is exact, and no timestamp changes.
The media inside a part can be 200.2 or 208.3 ms long. Multiplexed audio already is 192 or 213 ms. hls.js and ffmpeg
play both rates in `e2e/ingest_test.go`. AVPlayer and Apple's validator were not run.

## Ending a part without seeing the next frame

The packager predicts that the next frame is as long as the others. RTMP timestamps count milliseconds, so 30 frames/s
arrives as 33, 33, 34. A prediction from the last duration would end a part after five frames whenever 167 + 34 exceeds
200. The prediction therefore uses the shortest frame of the part. A frame that turns out too long starts the next part.

## Ending a segment

| Option | Result |
|---|---|
| At the next keyframe | The last part waits one frame, and a missing keyframe breaks the target duration. |
| Always after 1 s | With a 2 s keyframe interval, as OBS is usually set, every second segment has no keyframe. |
| **After the declared keyframe interval, or earlier at a keyframe** | Chosen. |

A keyframe ends a segment early if that is past half the target duration, or did not start with a keyframe itself.
So segments realign within one interval after a scene cut or a missing keyframe, and nothing is dropped.

## Audio

A part does not wait for audio. It takes the audio that precedes its last video frame in the session's entry order.
That order is the same in a replay, so the result is still deterministic, and a late audio encoder cannot delay video.

## Keyframes, rung names and bitrates

This is the state at `27bc0500`.

A segment waits for a late keyframe for up to 0.49 s beyond the target duration, and one that is short of 1 s by less than a frame and at most 50 ms is listed as 1 s. An interval over 1.3 s makes the playlist's target duration 2 s. With one over 2.3 s, some segments have no keyframe. Open GOPs and intra refresh are refused after 10 s.

A stream that passes through is published once the node has seen its first keyframe interval. Its init sections declare
its rotation and pixel aspect ratio, which the player applies. Browsers read the rotation once for each source,
so a player other than the watch page's may miss a change, and shows no rotation in WebKitGTK. Firefox prefers the pixel aspect ratio of the SPS to that of an MP4 track.

A rung is named after the shorter side of its picture, such as `720p`, and a second rung of that size is `720p-2`. The name lasts
for the whole broadcast. If the host later sends fewer or smaller tracks, the rung carries the track that is nearest to it.
Only if those copies would take the ladder over 80% of `--max-channel-mbps` do some names leave it.

The bitrate that playlists advertise for a rung follows the mean of 16 segments, and is never below the one that the encoder
declared. It also rises after any segment whose bitrate is above 125% of the advertised `BANDWIDTH`.
