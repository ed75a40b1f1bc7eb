# CHECK-332: A slow machine adds a second pause to a test of the transcoder

**Found by** a developer, who ran `e2e/transcoder` and its ffmpeg processes with a fifth of the CPU time. 14 of the 18 cases of `TestPauseRepeatsTheHostsLastPictureAsAKeyframe` failed.

**Cause.** The input's audio outlasts its video by 0.4 s, which the test writes in about 90 ms. If that takes 200 ms, the video has paused on the wall clock too, and the transcoder rightly outputs a still at 10 s. The test counted it among the stills of the first pause, and so required a keyframe of an ordinary picture.

**Fix.** The test requires such a still to be a keyframe that shows the host's final picture, and counts the others as before. It allows the still only if 200 ms have passed between the final picture's write and the end of the output. The first fix lacked that condition, and a review showed that it accepted a pause without any wait. The harness's guard against hanging is 3 minutes instead of 30 s.

**Tests.** 36 of 36 cases passed under the same conditions, 22 of them with the second still. The test fails if the transcoder outputs no stills, resumes without a keyframe, or adds `flushDelay` to the elapsed time. `TestPauseNeedsTheFlushDelayInBothArrivalTimeAndMediaTime` detects the last of these without a clock.

**Limit.** These tests still need ffmpeg to start within about 3 s, because of the transcoder's `progressTimeout`. With 16 cases at once on three busy cores, and a fifth of their time, five cases failed in two runs of the package. With three at once, on cores that other tests saturated, the B-frames case once had a marked loss. That was [a bug of the transcoder](media-346-stall-after-a-pause-loses-a-b-frame.md).
