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

**A shorter wait.** The limit on starts needs only 4 s between two such pauses, and not within one. The fillers now start after 1.2 s if the replay has at most 130 megapixels,
an estimated 0.9 s of one core. Long-term references take the same path, since a decoder that is given up need not keep them. x265 has none, so the test sets their flag in a stream of IDR pictures.

**Why a wait remains.** An H.265 decoder with reordering always keeps its newest pictures. If those are fillers, the host's next pictures repeat their order counts, and an end of sequence
or a new SPS removes the references too. So each flush costs a restart, which delays the audio, and a long replay is skipped as a backlog and so loses pictures. Doing that for a pause of 200 ms would be
worse than holding a picture that is 0.1 s older. In any codec, a flush before the newest picture's B-frames have arrived loses those, so that case keeps its 4 s.

**A pause without audio.** A first one is a marked loss or is not held. For 10 s after any pause the muxer holds a silence, so a timer then sends the fillers
after 200 ms. Doing so for every silence would add a keyframe to each stall of an uplink.

**Still open.** The first 1.2 to 4 s of a pause in H.265 with B-frames (`TestKnownIssuePauseWithholdsReorderedH265Pictures`), H.265 over 300 pictures after its keyframe, and a
pause of under 2.8 s in a recording with B-frames.

**Cost.** One more keyframe after each pause. If a live encoder pauses for over 4 s before it has sent the B-frames of its newest picture, those are lost, behind a
discontinuity. SRT has one frame less delay.

**Tests.** `TestPauseRepeatsTheHostsLastPictureAsAKeyframe` in `e2e/transcoder`, with three versions of ffmpeg, `TestRepeatedPauseWithoutAudioOutputsTheHostsLastPicture` and `TestShortPauseOfH265OutputsTheHostsLastPicture` beside it, and
`TestLastPictureBeforeAPauseIsReturnedDuringIt` in `internal/ingest/srt`.
The expected failure first required all 60 pictures, of which its host sends only 49 before the pause, so no fix could have passed it. It now counts the pictures that are published late.

**Closed** by [a decoder that holds no picture](../pacer.md), which replaced the fillers and the tests above. `TestPausesHoldTheHostsLastPictureAtOnce` and
`TestStoppedVideoHoldsTheHostsLastPictureAtOnce` in `e2e/transcoder` cover the cases that were open.
