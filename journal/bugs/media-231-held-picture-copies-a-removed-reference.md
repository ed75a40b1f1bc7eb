# MEDIA-231: A held picture copies a removed reference

**Found by** an independent test of clients.

**How it showed.** ffmpeg uploaded x264's default B-frames with pauses of 0.3 s as MP4, which passed through. Chromium failed with a decode error 4 or 5 times in 25 s.
Of 18 encodings, 10 had such errors, and 2 did before the fix of [MEDIA-72](media-72-late-b-frames-are-reordered.md).

**Cause.** The muxer assumed a sliding window of references, but x264 also removes some explicitly. ffmpeg's MP4 muxer made that frequent: it gives the first picture of a fragment
after a pause a time that is too early by the pause. Ordering that picture moved its whole group before the pause's skip pictures.

**Fix.** The muxer reads the removals from each slice header. A picture that is out of order, and whose duration includes a pause, is presented that much later. None of the 18 encodings now has an error, over MP4 or RTMP.

**Regression.** The first version compared output times. An independent test found that a delayed keyframe then hid the early picture, and its B-frames took 42 pictures with them.
The input's times now decide (`TestEarlyFirstPictureOfAFragmentLosesNothing`).

**Tests.** `TestHeldPicturesCopyNoRemovedReference`, and the strict pyramid of `TestHeldPicturesKeepTheOrderOfBFrames`, in `e2e`.
