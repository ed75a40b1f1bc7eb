# MEDIA-90: in Chromium, the sound moves ahead of the picture at each discontinuity

**Found by** an independent test of the clients.

**How it showed.** An SRT host lost one packet every 10 s. After 19 losses, the browser player's sound was 427 ms ahead of its picture. The
served parts were within 8 ms.

**Cause.** The player joined the media after a loss at the end of the previous video. The previous audio ended 10 to 40 ms before that.
Chromium fills no such hole and its clock counts samples, so the holes added up until the next seek.

**Fix.** If that would leave a hole in the audio, the new media starts where the audio ends, and overlaps the video instead.

**Cost.** Up to three frames before a loss are not shown. If the decoder has already read them, the player seeks.

**Test.** "a discontinuity leaves a hole in neither track" in `web/test/media-buffer.test.ts`.
