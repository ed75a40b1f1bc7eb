# CHECK-345: The sender of a test's stills falls behind on a slow machine

**Found by** a developer. With one slowdown of 20 s, `TestIrregularEncodersPlayInABrowser/stills-of-four-seconds` listed a gap in 5 of 30 runs.

**Cause.** ffmpeg 5 sends nothing during a still, and then encodes 4 s of audio before its next picture. A trace of the muxer's input on overloaded cores showed that this takes up to 5 s. The pictures are then late, so the next silence shrinks from 4 s to as little as 0.3 s. A silence is [held](../../docs/reference/ingest.md#when-the-host-fails) only for the length of the previous one, so the full silence after it becomes a gap, as documented. Four of the failures were examined. Their playlists hold the picture for 1.3 to 1.9 s, or have late pictures, before their gap.

**Fix.** The test replays a recording with the same arrival times, from the end of its handshake. It encodes nothing meanwhile. The assertions are unchanged.

| One slowdown of 20 s, with eight clusters and six busy loops on five cores | Before | After |
|---|---|---|
| Failures (both were timeouts of the playback) | 2 of 24 | 0 of 24 |
| Shortest silence | 0.3 s | 3.2 s |

**Tests.** The case fails if a silence is held for half as long. All five browser cases fail with frozen or half-speed playback, although their timeout is 60 s: hls.js seeks when it is 3 s behind, which ends the played range before it has 7 s.

**Cost.** None in the product.
