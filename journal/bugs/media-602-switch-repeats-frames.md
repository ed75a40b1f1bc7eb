# MEDIA-602: a switch to the backup repeated frames, and a move switched without a reason (C1, K17, L11)

**Found by** independent tests of hosts and of regions. K17 was a known issue.

**Symptom.** One encoder sent over RTMP as OBS, and over SRT. At the switch, 8.00 s followed 8.53 s, and all later dates were 800 ms too recent. A backup with more latency
repeated that much. A move to the backup's region, 300 ms away, put the backup on the air.

**Cause.** The writer ordered two streams by their dates alone. Without a clock those are estimates, and only RTMP's included OBS's lookahead. A new writer
waited 600 ms for the previous writer's encoder, wherever that was.

**Fix.**

- The ingest node hashes each audio frame before transcoding, and sends a quarter of the hashes, selected by value, with its batches or offers.
  The median difference of the dates of hashes that occur once in both streams is the standby's lag. Silence proves nothing, so the last lag stays.
- Without shared frames, a lookahead that the standby's delay omits counts, up to the broadcast's delay.
- A switch waits for a keyframe that is newer after the lag, and adds the lag to the session's source delay. A measured delay stays, and an estimate stays at 300 ms or more, so no date is in the future.
- Records carry the lag and the correction, because the writer can fail together with the primary.
- OBS is recognized over SRT by its service provider, `obs-studio`.
- No standby takes over while the loss timer waits for an encoder from another region.

**Rejected.**

- Adding every x264 lookahead to the dates: a recording declares one too, and a looped recording is a common backup.
- Waiting 3 s at each switch, which is the largest plausible source delay: every switch would list gaps.
- Hashing only keyframes: OBS's are 8 s apart by default.

**Cost.** About 12 hashes a second on each ingest node's connection. A backup that plays the primary's content up to 5 s later takes over that much later, with gaps meanwhile.
If a distant primary fails during a takeover of the writer, the switch takes up to 3.4 s instead of 0.6 s.

**Open.** Two streams with no clock and no equal audio frame, whose latency differs by more than a declared lookahead. Aligning them needs decoded media, and a stream that passes through is never decoded.
The sizes of coded frames are the only signal without that, and follow rate control as much as content.

**Tests.** `TestSwitchRepeatsNoFrameAndKeepsTheDates`, `TestLagIsMeasuredFromFramesThatOccurOnce`, `TestFingerprintsDependOnlyOnTheAudio`, `TestServiceProviderNamesTheEncoder`,
`TestSwitchDelayDependsOnBothStreams`. `TestKnownIssueSwitchBetweenUnrelatedEncodersRepeatsFrames` shows what is open.

## Regression: a backup that catches up kept its correction

**Found by** an independent test of the fix. A backup whose uplink was 3 s behind from its first frame had dates 3 s too early once it caught up, and one that caught up just before the switch had an obsolete lag.

**Cause.** The lag includes a queue that the ingest node cannot detect. When that drains, the node moves the dates earlier, so the writer subtracted the queue a second time.

**Fix.** Each signature carries the sum of those moves, without drift (`media.CatchUpMeter`). The writer applies its increase to the stored fingerprints, and subtracts it from the lag and from a positive correction, down to 0.
A standby applies it to the keyframes that it offers. Records carry the sum at which the lag and the correction were measured.

**Rejected.** Letting the correction expire loses an unknown lookahead, which is permanent. Watching the dates at the writer misses a queue that drains between the primary's last frame and the switch.

**Cost.** Up to 100 ms of a drained queue is taken for drift, and up to 400 ms if the dates had risen by that much.

**Tests.** `TestBackupThatCatchesUpKeepsTheDates`, `TestCatchUpExcludesDriftAndQueuesThatTheClockHasDetected`.

## Regressions: a slate, a recording and an unequal lookahead

**Found by** an independent test of the fix.

| Symptom | Cause | Fix |
|---|---|---|
| Two encoders that started 4 s apart on one slate got 4 s of gaps, and dates 4 s too early | Pictures were hashed too. x264 is deterministic, so both emitted the same unique pictures while their rate control settled | Only audio is hashed |
| Live OBS that followed a recording lost its lookahead from its dates | Equal lookaheads were taken for equal delays, in both directions | An estimated lag is never negative |
| A switch from OBS over SRT to an encoder with another lookahead repeated 19 frames | Only OBS's dates included a lookahead, and unequal ones gave no lag | The standby's lookahead counts, up to the broadcast's delay |
| So did one to an ingest node of e70ce452 | It sends no signature | Its delay is inferred from the least age of its offered keyframes, and its lookahead is taken to be the active stream's |

**Rejected.** No longer recognizing OBS over SRT would misdate each of its shows by 800 ms again. Detecting a still from the sizes or the recurrence of pictures needs thresholds that depend on the rate control.

**Cost.** Streams that share pictures but no audible audio frame are aligned only by their lookahead, so a switch to a slower one repeats frames, as in e70ce452.
A recording that follows OBS gets OBS's delay. So does any backup at an ingest node of e70ce452, whose dates are then too early by the lookahead if it has none.
Two encoders that each play one audio file from their own start still get the difference of their starts as a lag.

**Tests.** `TestFingerprintsDependOnlyOnTheAudio`, `TestLagWithoutSharedFramesIsTheOmittedLookahead`, `TestSwitchToAnIngestNodeWithoutSignaturesRepeatsNoFrame`.

## Why the dates of MEDIA-603 stay wrong

Each case has a twin in which the nodes receive the same bytes at the same times, and the other answer is right. Only an encoder's clock or the channel's source delay tells them apart.

| Case | Twin |
|---|---|
| A recording follows OBS, and declares an x264 lookahead | A live x264 encoder that does not name itself. Ignoring its lookahead repeated 19 frames, as above. |
| Two encoders play one audio file, and the second starts 2 s later | One encoder whose second path is 2 s longer |
| An encoder has 1.5 s of undeclared delay | An encoder without it, whose scene happens 1.5 s later |

`TestKnownIssueRecordingThatFollowsALiveEncoderGetsItsLookahead` and `TestKnownIssueUndeclaredDelayMakesDatesTooRecent` show the first and the last.
