# STATE-291: One host's stream is blamed on the cluster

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
`TestUnusualStreamsPlayBesideBystanders` failed. A missed page is worse than a false one, so it was undone.

**Second fix.** The transcoder now reports the pictures that cannot be decoded apart from those that it drops. Stalls of 1.7 s in the node's ffmpeg were blamed on the host, so the node
[measures its input and its output](../health.md#irregular-frames). `TestUndecodableFramesAreBlamedOnTheHost`, `TestStallsOfFFmpegAreBlamedOnTheTranscoder` and `TestStoppedCameraIsBlamedOnTheHost` run these cases on a cluster.
