# MEDIA-72: Late B-frames are presented out of order

**Found by** an independent test of clients.

**How it showed.** Video that passes through arrived 2 s after its audio, starting within a group of B-frames. Two pictures were then presented after the one that
should follow them, without a mark. Sending x264's output on the schedule of a live encoder whose camera pauses showed it in 7 of 8 runs.

**Cause.** The muxer has published a part of the group when it starts to hold the picture. The group's B-frames arrive later, and got times after the held pictures.

**Fix.** The muxer compares each picture's new time with those of its neighbours by order count. A B-frame that does not fit even at the earliest decode time is replaced with a skip picture,
and the next keyframe of every rung marks a loss. If it is a reference, so are all pictures up to that keyframe. Decode times do not change, so audio
continues and no gap is listed.

**Failed attempts.** Each tried to lose nothing, by not publishing the group's first picture before the pause.

| Attempt | Result |
|---|---|
| 3c7232d withheld incomplete groups by their timestamps | See [MEDIA-6](media-6-lost-video-is-unmarked.md). |
| 6ee5d7f withheld them for up to 450 ms, by their order counts | It passed with one track. A ladder with 0 and 2 B-frames failed at 9 of 13 positions of a pause, and a stall of 1.3 s with 0 and 8 B-frames regressed at 3 of 13. [MEDIA-180](media-180-rungs-have-gaps-after-a-pause.md) may explain the first. |
| The fix, and withholding only the newest picture if a reference B-frame is missing | Simulated runs that lost over 8 more pictures fell from 193 to 92. But 225 runs that had been in order lost pictures, mostly where the encoder never sent those B-frames. |

**Regression.** The first version, 1d738c3, took the host's order from its timestamps. An independent test found that a step back of 190 ms then lost up to 54 pictures, where
the previous code had reordered two. With order counts, steps and jitter do neither (`TestIrregularTimestampsWithBFramesLoseAndReorderNothing`). Of 3,000 further seeded runs with
such faults, none is out of order, but 68 lose more pictures than before the fix, and 34 ladders have more gap parts.

A host that sent bursts of 0.5 s with the audio first lost half of its pictures, because each burst's audio started a hold. With B-frames, a hold now starts no earlier than
100 ms into a burst (`TestAudioThatPrecedesItsVideoInEachBurstIsNoPause`).

**Comparison.** 12,000 seeded runs in virtual time had 1 to 3 rungs, 0 to 16 B-frames, 2 to 30 frames/s, and nine kinds of pause, stall and loss. They compared the previous code with
this fix and those of MEDIA-180 and [MEDIA-181](media-181-pause-is-counted-twice.md). 1,370 runs had pictures out of order before, and none has now. Of 5,256 runs with one rung that had been in order,
5,253 have the same bytes, and one has one more wrong date. Of 5,368 such ladders, five lose more, all at 10 frames/s or fewer, and about 20 have more discontinuities.

**Cost.** Such a pause loses its late B-frames and has a discontinuity. With x264's three B-frames, one position in four also held the picture until the next keyframe:
the 8 runs above lost 0, 0, 1, 1, 2, 2, 14 and 50 pictures. The same holds for video that suddenly falls 0.4 s behind its audio, but not for a constant delay, and a longer keyframe interval loses more: 174 pictures with one of 6 s.
Over RTMP and SRT, that position [now loses nothing](media-6-lost-video-is-unmarked.md).

**The wrong dates.** The comparison's run had 2 frames/s and a pause of 12 s. The first picture after the pause was still late, so it continued the catch-up of those before it, and a quarter of the pause was output
a second time. A catch-up now restarts there. A step of 5 s in the encoder's clock at that rate froze the picture for 5 s: two pictures were published with the step, and the others were ordered after them. Those two now wait
for the decode times to jump. Doing so without audio gave 7 of 15,000 runs more gaps, so such a stream keeps the fault. Timestamps that stand still for 1 s also give up to 18 wrong dates more than before the fix, where it had pictures out of order.

**Tests.** `TestLateBFramesKeepTheirOrderOrAreMarkedAsLost`, `TestStallWithinAGroupOfBFramesLosesNothing`,
`TestPauseIsNotOutputAgainWhileLatePicturesCatchUp` and `TestStepOfAnEncodersClockAtALowFrameRateKeepsDates` in `internal/ingest/muxer`, and `TestLateBFramesAreNotReordered` in `e2e`.
