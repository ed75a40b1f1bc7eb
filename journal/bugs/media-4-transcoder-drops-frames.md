# MEDIA-4: The transcoder drops frames without a mark

**Found by** independent tests of ingest and of the operator's tools, and a review of the tests.

**How it showed.** A host with MP4 fragments of 1 s lost about 400 of 600 frames on an idle machine, and three uplink stalls of 1 s cost 70.
No discontinuity was listed. Under load, `TestIngestRole/transcoding` missed a frame in the same way. A host whose uplink stalled for 2 s in
every 8 s made health blame the cluster, which paged.

**Cause.** The shedder took the age of the oldest picture without output for a lack of CPU. Frame threads hold the last picture until the next
arrives, so that age was the time between two bursts. It also skipped any backlog of over 1.4 s of media, however recently that had arrived.
Omissions of up to 200 ms counted as a lower frame rate, and not as a loss. Health saw every delay and drop, whoever had caused it.

**Fix.** Lowering the frame rate is gone, and one rule remains: a backlog is skipped once it has waited 1.4 s for ffmpeg. ffmpeg gets at most
17 pictures ahead of its output, so that the wait is visible and not hidden in a pipe. Every omitted picture is a marked loss, except for the
halving of 50 or 60 frames/s. Health gets only the delay and the drops that accrued while ffmpeg was slower than real time (`loadMeter`).
Audio that overtakes its pictures inside a starved ffmpeg 7 waits for them, because the muxer held the picture for it.

**Failed attempt.** Shedding only above 16 waiting pictures passed the two ingest cases, but left the unmarked drops under load, and the skip
after a stall of 2 s.

**Cost.** A node that lacks CPU now gives discontinuities and gaps, where it gave a lower frame rate.

**The delay of a slow process.** The one rule let it reach 1.5 s with half of the CPU time, and the test's bound was raised from 1.2 to 1.6 s. A lower limit for
all backlogs would lose frames in a stall or a restart that drains by itself. A backlog is now skipped at 1.1 s only if ffmpeg has been slower than real
time for three periods of 250 ms, and the bound is 1.2 s again. The same test now requires that a stall of 1.3 s, instead of 0.9 s, loses nothing.

**Tests.** `TestAudioThatOvertakesItsPicturesWaitsForThem`, `TestEveryOmittedPictureIsALoss`, `TestBurstOfTheHostLosesNothingAndIsNoLackOfCPU` and
`TestProcessWithHalfOfItsCPUStaysLiveMarksItsLossesAndRecovers` in `internal/ingest/transcoder`.

**Also fixed.** The review found by reading that ffmpeg's FLV timestamps wrap after 2^31 ms, so that no output matched its input after 24.8 days on
one connection. They are now unwrapped: `TestOutputContinuesAfterTheTimestampsOfFLVWrap`.
