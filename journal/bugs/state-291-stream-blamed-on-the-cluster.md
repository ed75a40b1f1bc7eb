# STATE-291: One host's stream is blamed on the cluster

**Found by** an independent check of the operator's tools. `87da2dd` has it too.

**Symptom.** Health was `cluster` in 80 of 80 samples, and `VaselkaChannelsImpaired` paged, if a host omitted every second keyframe
after encoding, or sent pictures of 4032x3024.

**Cause.** The transcoder counted every picture that ffmpeg did not output as dropped for lack of CPU. Health took every reason
for passing a stream through for the cluster's.

**Fix.** An omission counts as dropped only if the shedder has skipped since the previous output. Other omissions are reported
as `undecodable_share`. A picture size or pixel aspect ratio outside the limits, or too many changes of format, set
`format_unsupported`. Both give the health `host`, in 80 of 80 samples of each case. An ffmpeg that runs for a sixth of the
time still gives `cluster`.

**Cost.** Two optional fields of the status report. An ffmpeg that exits or outputs nothing still counts for the cluster,
because a broken installation looks the same.

**Tests.** `TestOnlyTheSheddersOmissionsCountAsDropped`, `TestReportTellsFaultsOfTheStreamFromThoseOfTheTranscoder` and
`TestStreamThatCannotBeTranscodedIsAttributedToItsHost`.

**Open.** An independent test of the fix found that health blames the host for stalls of 1.7 s in the node's ffmpeg, as it did before. The README lists that under STATE-271. It has no test, and no fix was tried.
