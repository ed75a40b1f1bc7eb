# MEDIA-606: A restream's clock gains the length of each stall (open)

**Found by** an independent test of the clients, in 2 of 2 runs.

**Symptom.** An RTMP uplink stalled for 16 s, and then carried its backlog at three times real time. The output's timestamps stayed 15 s ahead of the clock, in the state `live` with `lag_seconds` 0.
A target that plays in real time is that much later for the rest of the show.

**Cause.** The stall's dates exist twice, [as gaps and as media](../capture-time.md#late-is-not-lost). The converter sends gray pictures for the gaps, and appends the backlog to them.

## The attempt, which was undone

Commits 97374432 and d8a1e46c have the code. The writer declares in each part how much of it [repeats the time of gaps](state-603-stall-is-billed-twice.md). An output summed that up, and from 1 s on dropped as much.
A decoder can stop anywhere but resume only at a keyframe, so it dropped the end of a group of pictures, which it predicted from the longest of the last four. If the keyframe was late, gray pictures followed.

| Option on paper | Why not |
|---|---|
| Drop the frames whose dates gaps have covered | A host who stays late would never be sent again. |
| Compare the timestamps with the relay's clock | It must tell a backlog from drift and from the relay's own delays. |
| Drop only whole groups | Up to a keyframe interval would remain, which is 8 s with the defaults of OBS. |
| Send no gray pictures in a stall | A relay cannot tell a stall from an absence, in which targets would close the stream. |

**Results,** with separate processes, a stall of 16 s, B-frames, and one run each. The figure is what the RTMP target's timestamps had gained on the clock at the end.

| Keyframe interval | Backlog's speed | Without | With the attempt | Jumps |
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

## Why it was undone

An independent test of restreams found two regressions, with separate processes and hosts that pass through.

| Case | `ecf6602c` | With the attempt |
|---|---|---|
| A stall of 2.2 s. Scene cuts give keyframes about 2 s apart, and then one after 8.3 s. | No picture is missing. | 7.2 s of on-time pictures and sound are missing, and 5.7 s are gray. |
| Stalls of 16 to 20 s, and a keyframe every 8.3 s: the output's longest idle time | 1.5 s | 3.1 to 5.2 s |
| The same: SRT listeners with a timeout of 3 s that ended | 0 of 4 | 3 of 4 |

Both follow from the design. After its first dropped picture, an output can send none of the host's until a keyframe, whose time it does not know. The results above had not counted which pictures were missing, and had taken the idle time
for a cost. A late target is better than one that loses media or its connection.

These repairs are on paper. None was built.

| Repair | Why not |
|---|---|
| Gray pictures while trimming | They keep the connection, but a late keyframe loses as much. |
| Trim only after equal keyframe intervals | An encoder can change its interval at any keyframe, so the loss only becomes rarer. |
| Skip only to a keyframe that the window has | An output sends each part at once, so the window seldom has a later one. |
| Send a backlog in real time, and skip to a keyframe that has arrived meanwhile | It needs no prediction and is never idle, so it is the one to try. It needs a clock, and a queue of up to a keyframe interval that `maxLag`, `slow`, `lag_seconds`, a move and a show's end must allow for. |

**Tests.** `TestKnownIssueOutputRepeatsTheTimeOfAStall` shows the bug, and `TestKnownIssueTargetsGainTheTimeOfAStall` shows it with ffmpeg as both kinds of target. `TestOutputSendsEveryPictureAfterAStallWithoutDelay` fails with the attempt.
