# MEDIA-281: A transcoded stream has segments of one frame, without a keyframe

**Found by** an independent test of the clients.

**How it showed.** 57 of 157 segments lasted under 0.3 s at 12.5 frames/s, and 9 of 101 at 30 frames/s with a fifth of the frames skipped.
hls.js froze for 1 s in some joins. 87da2dd has it too.

**Cause.** The packager ends a segment when it is within half a frame of 1 s. The transcoder forced a keyframe only from 0.985 s, so a picture between the two times became a segment.

**Fix.** ffmpeg's expression for keyframes follows the packager's rule. Its times are rounded to 2 ms, so it errs towards an earlier keyframe, at which the packager
ends a segment too. The two cases then had 0 of 107 and 0 of 104 short segments.

**Rejected.** A smaller tolerance in the packager would make it mispredict the keyframes of streams that pass through with jitter.

**Limit.** A host that passes through chooses its own keyframes. One that is later than the host's first interval still gives the documented segment without a keyframe.
The rule is also unchanged after an interval of over 200 ms, where the muxer's held pictures can end the segment.

**Test.** `TestEverySegmentStartsWithAKeyframeAtAnIrregularFrameRate`, with each version of ffmpeg.
