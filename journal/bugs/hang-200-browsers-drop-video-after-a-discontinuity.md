# HANG-200: the browser player freezes after a discontinuity

**Found by** an independent test of the clients, in which WebKit froze for 7 s in 2 of 17 runs.

**How it showed.** An RTMP host with a keyframe every 8 s was restarted every 5 s. After about one restart in six, the picture moved for 0.3 s, and then
stopped until the next keyframe. A replay of the appended bytes lost the same frames in Chromium, Firefox and WebKit.

**Cause.** When one track's decode time goes back, or skips more than a frame, Media Source Extensions make every track wait for a keyframe. The player
joined the video without a hole, so the browser saw the audio's jump after the video's keyframe. The player closed only holes of under 100 ms, and
only if the parts on both sides had audio. The last part before a loss often has one frame and no audio.

At 15 frames/s with B-frames, WebKit had a second cause: a seek to the exact start of the next buffered range never ended in about one restart in eight.

**Fix.** The player remembers the audio's end across parts without audio. If the audio may still jump, it calls `SourceBuffer.abort()` before the
keyframe, which makes the browser forget the previous decode times. A seek across a hole waits for 210 ms of media, and aims 1 ms into the range.

**Failed attempts.** After `abort()` alone, WebKitGTK parsed no more media, so the init section follows it. Waiting for media without the 1 ms left one
endless seek in 30 restarts. With both, one of 144 remained: WebKit's clock had run past the buffer, and the player sought to its end. That seek
now waits for its frame.

**Tests.** "the browser detects no jump of the audio after a keyframe" in `web/test/media-buffer.test.ts`, and "a seek across the hole that a
replacement left" in `web/test/element-controller.test.ts`.
