# MEDIA-8: A pause holds an earlier picture than the host's last

**Found by** an independent test of ingest.

**How it showed.** During a pause of 8 s, every transcoded stream and every SRT stream held the picture one or two frames before the host's last.

**Cause.** ffmpeg's frame threads keep a picture until the next one arrives. A PES packet without a length was completed only by the next one.

**Fix.** Once audio has continued for 200 ms without a picture, ffmpeg gets fillers: generated H.264, H.265 or VP8 pictures that repeat the last one and are no
references. They push the host's pictures out, their own output is discarded, and the next picture is forced to be a keyframe. A PES packet ends
at a transport packet with stuffing, once the multiplexer has shown that it stuffs only there, or else after 0.5 s of audio.

**Rejected.** Without frame threads, ffmpeg 5 needs 2.5 times as long for a ladder. Closing ffmpeg's input flushes it too, but each pause would then need a
new process and a replay from the host's last keyframe, which a browser sends only every few minutes.

**H.265 with B-frames.** A decoder outputs its last pictures only for later ones with higher order counts, which the host's next pictures have too. These fillers
therefore give up the decoder: they keep only the last picture, and a new process replays from the keyframe when video resumes. That happens after 4 s of pause,
because a transcoder may start only one process in 4 s, and only within 300 pictures of a keyframe. The still also lets viewers join.

**A pause without audio.** A first one is a marked loss or is not held. For 10 s after any pause the muxer holds a silence, so a timer then sends the fillers
after 200 ms. Doing so for every silence would add a keyframe to each stall of an uplink.

**Still open.** The first 4 s of a pause in H.265 with B-frames (`TestKnownIssuePauseWithholdsReorderedH265Pictures`), H.265 with long-term references, and a
pause of under 2.8 s in a recording with B-frames.

**Cost.** One more keyframe after each pause. If a live encoder pauses for over 4 s before it has sent the B-frames of its newest picture, those are lost, behind a
discontinuity. SRT has one frame less delay.

**Tests.** `TestPauseRepeatsTheHostsLastPictureAsAKeyframe` in `e2e/transcoder`, with three versions of ffmpeg, `TestRepeatedPauseWithoutAudioOutputsTheHostsLastPicture` beside it, and
`TestLastPictureBeforeAPauseIsReturnedDuringIt` in `internal/ingest/srt`.
