# MEDIA-281: A transcoded stream has segments of one frame, without a keyframe (open)

**Found by** an independent test of the clients.

**How it showed.** 57 of 157 segments lasted under 0.3 s at 12.5 frames/s, and 9 of 101 at 30 frames/s with a fifth of the frames skipped.
hls.js froze for 1 s in some joins. 87da2dd has it too.

**Cause.** The packager ends a segment when it is within half a frame of 1 s. The transcoder forced a keyframe only from 0.985 s, so a picture between the two times became a segment.

**Failed attempt.** With ffmpeg's keyframes following the packager's rule, the two cases had 0 of 107 and 0 of 104 short segments. But every segment then lasted under 1 s at 12.5 and 7.5 frames/s, which
triggers MEDIA-282. In an independent test of that fix, Chromium's own client repeated 2 to 4 segments a minute without a fault, and none before. A repetition is worse than a short segment, so the fix was undone.

**Rejected.** A smaller tolerance in the packager would make it mispredict the keyframes of streams that pass through with jitter.

**Untried.** Ending the segments of transcoded streams at the first picture from 1 s, in both ffmpeg and the packager. The packager would have to know which streams those are.

**Test.** `TestKnownIssueSegmentOfOneFrameHasNoKeyframe`.

**Fix for video that passes through.** The packager predicts a segment's end only if it is exact to 2 ms, and not for eight segments after a miss. Otherwise it waits for the next frame, and for a keyframe up to 0.49 s beyond
the target duration. That delays one part of an irregular stream's segment by a frame (`TestSegmentsStartWithKeyframesAtAnyFrameRate`).
