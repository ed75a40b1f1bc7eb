# STATE-291: One host's stream is blamed on the cluster (partly open)

**Found by** an independent check of the operator's tools. `87da2dd` has it too.

**Symptom.** Health was `cluster` in 80 of 80 samples, and `VaselkaChannelsImpaired` paged, if a host omitted every second keyframe
after encoding, or sent pictures of 4032x3024.

**Cause.** The transcoder counted every picture that ffmpeg did not output as dropped for lack of CPU. Health took every reason
for passing a stream through for the cluster's.

**Fix.** A picture size or pixel aspect ratio outside the limits, or too many changes of format, set `format_unsupported`. That gives the health `host`, in 80 of 80 samples.

**Cost.** One optional field of the status report. An ffmpeg that exits or outputs nothing still counts for the cluster,
because a broken installation looks the same.

**Tests.** `TestReportTellsFaultsOfTheStreamFromThoseOfTheTranscoder` and `TestStreamThatCannotBeTranscodedIsAttributedToItsHost`.

**Failed attempt.** Pictures that ffmpeg omitted without a skip of the shedder were attributed to the host. That also blamed the host for a node's own encoder that drops frames, so
`TestUnusualStreamsPlayBesideBystanders` failed. A missed page is worse than a false one, so it was undone. `TestKnownIssueUndecodableFramesAreBlamedOnTheCluster` shows the remainder.

An independent test also found that health blames the host for stalls of 1.7 s in the node's ffmpeg, as it did before. That case has no test, and no fix was tried.
