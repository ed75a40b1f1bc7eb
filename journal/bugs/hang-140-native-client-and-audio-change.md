# HANG-140: the page without Media Source Extensions freezes when the host returns without audio

**Found by** an independent test of the watch page, as a lead.

**How it showed.** In Chromium's own HLS client, the picture stopped for 10.6 s at an encoder session without audio, and the page reported
a failure. A session that added audio caused a decoding error.

**Cause.** A media source can neither gain nor lose a track. The client waits for audio that never comes, and the page reloaded the stream only
after 8 s without progress and its restart delay. With Media Source Extensions, the page already counted each init section's tracks.

**Fix.** The page reads the init sections that its polled playlist names. When the number of tracks changes, it attaches a new source as soon as
the three segments with which the client starts agree. In 16 new sessions with the first version of the fix, the longest freeze was 3.5 s.

**Failed attempts.** Looking only at complete segments, and then at the incomplete one too, still reported a failure when audio was added, the
second in 3 of 8 runs: the client's error can precede the page's next poll. An error now counts only after a later poll has shown no change of tracks.

**Cost.** One more round trip before the first frame, one request for each new init section, and a real error is reported one poll later.

**Test.** `TestWatchPageStates/native_audio_change` in `e2e`.

## Not reproduced: a freeze of 7 s in WebKit

Another lead was a freeze of 7 s after a discontinuity in WebKitGTK, in 2 of 17 runs. That is the page's progress timeout plus its mean restart delay.
It did not recur in 116 new encoder sessions on loopback, after absences of 0 to 6 s: 36 of the synthetic encoder, 24 more in most of which it added or
removed audio, and 56 of ffmpeg with B-frames. The longest freeze outside the notice of the host's absence was 2.3 s. A slow link was not tried.
