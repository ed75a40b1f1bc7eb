# MEDIA-6: Lost video is published as a still picture, or joined without a mark

**Found by** an independent test of ingest, and the project's own notes.

**How it showed.** (1) A transcoder that restarted over 27 s after the host's last keyframe froze the picture until the next one. (2) Media that an encoder
discarded was held if one audio frame preceded the keyframe. (3) An encoder's restart behind an SRT relay had no discontinuity if it set
`discontinuity_indicator`. (4) An uplink stall within 10 s of a pause without audio was held as another pause, and then dated up to 2.2 s too recent.

**Cause.** (1) Audio filled the transcoder's history, which then lost its keyframe without noticing. (2) The test for missing audio used only the newest audio
time. (3) The indicator excused the jump of the continuity counter. (4) Until frames arrive, such a stall and a pause look the same.

**Fix.** (1) The history evicts obsolete audio first, and holds four times as many frames. A restart that is optional waits for a keyframe. If a new process has
none, audio stops too, so gaps are listed. (2) The normalizer remembers the audio's newest hole. (3) The indicator is a loss, and so is a jump of
both the timestamps and the program list's counter. (4) When frames arrive for over 1.1 s of held time, video resumes at a keyframe behind a discontinuity.

**Failed attempt.** Marking every stall of case 4 lost 57 frames after a stall of 1 s, which must lose nothing.

**Short stalls.** Held frames that are listed cannot be taken back, so a stall of up to 1.3 s stayed held, and its frames were dated up to 1.1 s too recent.
A silence is now held for only 200 ms until it has lasted 1.4 s. That completes a part, which postpones the first gap, and stays within the 0.5 s that P4
allows a date. The new test also showed that longer stalls had no mark at 5 and 10 frames/s, where fewer than 17 pictures were late. Late pictures now
count as an encoder's lookahead only if a pause follows them.

**B-frames.** A picture that is decoded before lost B-frames is presented after them, so up to three pictures were missing before the mark. The transcoder now
discards such pictures, which ffmpeg still holds at that time. Passed-through video still has the bug (`TestKnownIssueDisconnectionOmitsBFramesBeforeItsMark`).

**Failed attempt.** 3c7232d withheld passed-through pictures until their group was complete, and was reverted. An independent test found that stalls of 1.25 s then caused
discontinuities (6 of 60, against 0), and that a variable frame rate lost its last two or three pictures at a clean end.

**Second failed attempt.** 6ee5d7f found incomplete groups by their order counts, which a variable frame rate does not disturb, and let the packager wait longer.
It [regressed with ladders](media-72-late-b-frames-are-reordered.md). Withholding cannot be complete either: a discontinuity cuts all rungs at one decode time, and
rungs with different groups need not have a common end of a group between two keyframes.

**Fix for a group's first picture.** RTMP and SRT declare no durations, so the muxer keeps the newest picture until the next anyway. If that picture has none of its B-frames yet,
a loss or the end of the stream now drops it, and a pause leaves it for afterwards. No part is later than before. This was the position with the largest hole, and the one at which
[a pause](media-72-late-b-frames-are-reordered.md) dropped x264's reference B-frame. With a keyframe every 6 s, video that was 0.45 or 2 s late lost 174, 2, 1 and 0 pictures at the four positions, and now loses 0, 2, 1 and 0.
If the encoder discards the B-frames and resumes with a keyframe, that now has a mark. The group's pictures are dated after the pause, as are all that arrive after their time was held.

**Why the other positions stay.** Their first picture would have to be kept out of a part that is otherwise complete, as it would in any position of an MP4 upload. A stall and a loss look the same until the stall ends. The wait for a part
can already reach 0.2 s plus a stall of 1.3 s, which must lose nothing, and a gap is due after 1.5 s. So no time is left to wait for a group, which is what the first attempt measured.

**Cost.** A discontinuity for each `discontinuity_indicator`, even where nothing was lost. Video without audio whose pauses last 0.4 to 1.4 s reaches viewers in
bursts, up to 1 s later. That figure is calculated.

**Tests.** `TestRestartLongAfterAKeyframeContinuesOrStopsTheAudio`, `TestDiscardIsMarkedIfAudioResumesBeforeTheKeyframe`, `TestRestartOfTheMultiplexerIsALoss`,
`TestDelayAfterTheFirstPictureOfAGroupLosesNothing`, `TestPictureWhoseBFramesAreAllLostDoesNotPrecedeTheMark`,
`TestStallThatWasHeldAsAPauseIsMarkedAndKeepsItsDates`, `TestStallOfAnyLengthAfterASilentPauseKeepsItsDates`
and `TestLossWithinAGroupOfBFramesOmitsPicturesOnlyAtItsMark`, under `internal/ingest`.
`TestVideoResumesAfterALossWithIntactPictures` in `e2e/transcoder` allows no unmarked omission.

**Later.** [The classifier](../classifier.md) replaced these mechanisms, and ended the cases that were open.
