# MEDIA-20: Lost audio becomes silence without a mark

**Found by** a comparison of the manual with the requirements.

**How it showed.** A host's audio stopped while its video continued. The parts carried silence, and the playlist had neither a gap nor a discontinuity.

**Cause.** The packager filled every hole of the audio, because browsers play only where all tracks have samples, and took that for a repair.

**Fix.** A hole of over two frames after the encoder's audio is recorded as a loss. The next segment that starts with a keyframe on all its rungs follows a
discontinuity, with continuous media time. The packager's state carries the pending mark through a takeover.

**Why the mark is not at the hole.** Late audio differs from lost audio only after 1.3 s, when the parts of that time are listed. A discontinuity also needs a
keyframe, so an immediate one would discard the video up to the next, which is 8 s with the defaults of OBS. A gap would hide the video too.

**Limit.** The muxer corrects a drifting audio clock by one or two frames, so a loss of that size has no mark.

**Cost.** One discontinuity for each loss, at which [some stock players](../../docs/reference/playback.md#stock-players) stop.

**Tests.** `TestLostAudioIsMarkedOnceAtTheNextKeyframeAndLosesNoVideo` and `TestAudioThatStartsLateIsNoLoss` in `internal/origin/packager`. Two rows of
`TestIrregularStreamsLoseNothing` required the missing mark, and now require the mark. So did the stills of four seconds in
`TestIrregularEncodersPlayInABrowser`, whose audio ffmpeg 5 sends 4 s late. The same stills without audio must now have no discontinuity.
