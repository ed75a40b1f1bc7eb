# MEDIA-346: A short stall after a pause loses a transcoded B-frame

**Found by** a developer. On overloaded cores, `TestPauseRepeatsTheHostsLastPictureAsAKeyframe/B-frames` once had a marked loss. A stall of 700 ms before the fourth picture after the pause reproduced it.

**Cause.** The transcoder waits for 4 s before it flushes ffmpeg if B-frames are outstanding, that is, if the last picture is presented over half a frame interval after the newest decode time. It used the mean interval, which a pause raises from 33 to 85 ms. One outstanding B-frame was then overlooked, a stall of about 0.3 s flushed ffmpeg, and that B-frame was dropped behind a discontinuity.

**Fix.** That interval is at most the median of the newest 16 pictures. The newest decode interval would not do, because the decode times can jump at that very picture.

**Cost.** None measured.

**Tests.** `TestStallAfterAPauseWaitsForOutstandingBFrames` fails without the fix. With ffmpeg, stalls of 215 and 700 ms before each of the first 13 pictures after the pause lose nothing.

In those runs the case of H.265 with B-frames once lacked all pictures after the pause. They need a new process, which does not start if the input ends before the old one has exited. The test ended its input after about 0.3 s, and failed in the same way with an exit that takes 0.7 s. It now first waits for the video to resume, and passes with that exit.
