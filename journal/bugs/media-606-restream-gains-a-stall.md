# MEDIA-606: A restream's clock gained the length of each stall

**Found by** an independent test of the clients, in 2 of 2 runs.

**Symptom.** An RTMP uplink stalled for 16 s, and then carried its backlog at three times real time. The output's timestamps stayed 15 s ahead of the clock, in the state `live` with `lag_seconds` 0.
A target that plays in real time was that much later for the rest of the show.

**Cause.** The stall's dates exist twice, [as gaps and as media](../capture-time.md#late-is-not-lost). The converter sent gray pictures for the gaps, and appended the backlog to them.

**Fix.** The writer declares in each part how much of it [repeats the time of gaps](state-603-stall-is-billed-twice.md). An output sums that up, and from 1 s on drops as much. A decoder can stop anywhere but resume only at a keyframe, so it drops
the end of a group of pictures, which it predicts from the longest of the last four. If the keyframe is late, gray pictures follow. The converter still has no clock.

| Option on paper | Why not |
|---|---|
| Drop the frames whose dates gaps have covered | A host who stays late would never be sent again. |
| Compare the timestamps with the relay's clock | It must tell a backlog from drift and from the relay's own delays. |
| Drop only whole groups | Up to a keyframe interval would remain, which is 8 s with the defaults of OBS. |
| Send no gray pictures in a stall | A relay cannot tell a stall from an absence, in which targets would close the stream. |

**Results,** with separate processes, a stall of 16 s, B-frames, and one run each. The figure is what the RTMP target's timestamps had gained on the clock at the end.

| Keyframe interval | Backlog's speed | Before | After | Jumps |
|---|---|--:|--:|--:|
| 2 s | 3 | 15.07 s | 0.97 s | 11 |
| 2 s | 1.5 | 15.07 s | 0.28 s | 18 |
| 1 s | 10 | 11.08 s | 0.57 s | 7 |
| 8.3 s | 3 | 10.33 s | 0.03 s | 4 |
| 0.5 to 7 s | 3 | 14.02 s | -0.20 s | 5 |
| Transcoded | 3 | 13.90 s | 0.70 s | 21 |
| 2 s | 1, so the host stays late | -0.93 s | -0.94 s | 0 |
| 2 s | No stall | 0.01 s | 0.00 s | 0 |

The pictures and the tone carried their capture time. Decoded, they were within 12 ms of each other, except in three samples within 0.1 s of a jump. No picture was repeated.

**A wrong guess.** The first version counted only the joins after its own drops. B-frames add about 0.1 s at each join of a gap too, and 100 stalls gained 10.6 s in virtual time.

**Cost.** A target lacks as much of the backlog as it had gray pictures, and sees jumps while the host catches up. It can get nothing for as long as it is ahead, which was up to 5.2 s. The channel's viewers and the recording keep all of it.

**What remains.** A writer of `e70ce452` declares nothing, so its stalls are gained as before. So is whatever [the writer misses](state-603-stall-is-billed-twice.md).

**Tests.** `TestOutputDoesNotRepeatTheTimeOfAStall`, `TestJoinsOfManyStallsAddNoTime`, `TestOutputDropsNothingOfAHostThatStaysLate`, `TestGrayPicturesFollowATrimWhoseKeyframeIsLate`, and with ffmpeg as both
kinds of target `TestTargetsFollowTheClockAfterAStallOfTheHost`.
