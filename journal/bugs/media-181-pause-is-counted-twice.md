# MEDIA-181: The first pictures after a pause are presented a whole pause too late

**Found by** the seeded comparison for [MEDIA-72](media-72-late-b-frames-are-reordered.md).

**How it showed.** x264's output with B-frames was sent over RTMP on the schedule of a live encoder with a lookahead of 40 pictures, whose camera pauses for 3 s.
Transcoded channels lost 10 to 120 pictures after the pause, behind gaps or discontinuities (4 of 4 runs). In a simulation of video that passes through, two pictures were
presented a whole pause late, without a mark. A jump of the encoder's clock, or a pause of over 10 s, reordered pictures too.

**Cause.** Video that stays behind its audio is shifted forward, and back when its decode times jump over the pause. With B-frames, presentation times
jump a few pictures earlier, so those pictures had both the shift and the jump. The forward shift could also fall within a group. The muxer took any composition
offset of over 10 s for a jump, even if it had held the picture for that long.

**Fix.** The normalizer shifts forward only between groups, and reports each change of its shift. The muxer corrects the pictures that wait for the end of a pause, and
orders later ones after those that it has output. The transcoder withholds such pictures. The four runs now lose nothing. At first it did so only while the track was shifted
forward, and an independent test found that a step of 5 s in the encoder's clock still lost 150 to 179 pictures (`TestStepOfAnEncodersClockIsRemovedFromPresentationTimes`).

With 16 B-frames, a step of 0.33 to 0.45 s then still lost 14 to 22 pictures. The group's first picture was released as the decode times came closer to it, before they had jumped.
It now waits for the length of a group, and those runs lose nothing (`TestStepThatIsShorterThanAGroupOfBFramesIsRemoved`). A step that hides within a much shorter group than the encoder's longest is not detected, and is a marked loss.

**Failed attempt.** Withholding them in the normalizer, for both stages. At 2 frames/s that took ordinary composition offsets for pauses, and lost the last pictures of
21 of 12,000 runs. With a threshold in frame intervals it missed short pauses, and the muxer's correction of those conflicted with it in 16 runs.

**Cost.** The transcoder gets those few pictures two frame intervals late. If a recording pauses, they are late by two reads and 50 ms, or by 1.2 s in a track that is shifted forward.

**Tests.** `TestPicturesThatAreDecodedBeforeAPauseAndPresentedAfterItKeepTheirTimes` and `TestJumpOfAnEncodersClockWithinAGroupOfBFramesLosesNothing` in
`internal/ingest/muxer`, and `TestPauseOfAnEncoderWithALookaheadIsCountedOnce` in `internal/ingest/transcoder`.
