# Marking loss, and dating frames

## Problem

Hosts stall, restart and lose single rungs far more often than machines fail. The playlist must keep changing, since
ExoPlayer gives up after 3.5 s. Latency must return to normal afterwards. The packager must not confuse any of this with
a takeover, and it cannot trust the encoder's clock or its own wall clock.

## Decisions

The last two decisions, about the anchor and about dates, were [replaced](capture-time.md) after bfba07e.

**Gaps start 1.5 s after the last part.** With 1 s, the 1 s stall would lose a whole keyframe interval although a viewer's
buffer covers it. HLS requires a new segment within 1.5 target durations, so later is not allowed.

**A rung is absent when it is 300 ms of media behind another.** The first design was a deadline on the writer's clock.
It was dropped before it was built: an uplink that stalls between two rungs of one frame would mark the later rungs
absent for a whole segment, and a replay would not give the same records.

**The timeout does not run while the cluster is at fault.** It restarts at a takeover, after a commit that took over
300 ms, and when the timer itself is 250 ms late, which means that the process was paused. No gap is emitted while a
record is uncommitted.

**The anchor is the first keyframe after the marked interval.** An encoder whose clock paused never reaches that
interval, so after 1.5 s of such frames any keyframe is used. A native encoder is told on reconnection that a loss is
marked, and sends only its last 1.5 s.

**Dates come from the least recent delay.** Queueing only adds delay, so the minimum of arrival time less encoder time
over 10 to 20 s measures the clock offset, and a stall does not disturb it. Each batch says how long the encoder held it.
Without that, the backlog of a slow first connection would make a correct clock look wrong. The origin's clock is read
once per writer and advanced monotonically.

## Results

`vaselka bench scenarios/faults/host.yaml`, one run on a loaded machine, 200 viewers, no violation. Worst cases:

| Fault | Longest interval between parts | Frames lost |
|---|---|---|
| Uplink stall of 1 s | 1,200 ms | 0 |
| Uplink stall of 2, 5, 10 s | Gap segments | 54, 149, 294 |
| Connection reset | 202 ms | 0 |
| One rung stops for 3 s | 458 ms | 0 on the others |
| Missing keyframe | 223 ms | 0 |

In virtual time, the date is exact for a correct clock. It is within 1 ms of the 300 ms estimate for a clock that is 5 s
off, and within 220 ms for a clock that is 1% slow, because the minimum is then up to 20 s old.

## What went wrong

- A gap was skipped whenever a new anchor was waiting for its first part. A host whose every frame is a keyframe after a
  timestamp jump would have stopped the playlist permanently. Now a gap is postponed once, by 400 ms.
- Dates were corrected by at most 50 ms per segment, in either direction. ffmpeg without `-re` pushed them 27 s into the
  future before it was refused, and the next session would have needed nine minutes to correct them. Dates in the future
  now move back by 500 ms per segment. A single step was rejected, because HLS allows only a sub-second overlap.
- The property test reported an unmarked loss: a rung omitted one frame, and the timestamps moved back by exactly one
  frame. No packager can detect that, so the generator's backward jumps are now larger than any omission.

## Audio that stops while video continues

Parts then had no audio, and a browser plays only where both tracks have samples. With ffmpeg over RTMP and a tone of
6 s, the watch page did not play within 30 s. It plays with silence for 1, 2 and 6 channels
(`TestBrowserPlaysOnWhenAudioStops`). Only the chosen option was built.

| Option | Assessment |
|---|---|
| A discontinuity and an init section without audio | `CODECS` would be wrong, and Media Source Extensions do not allow the tracks of a buffer to change. |
| Silence as soon as a part lacks audio | Replaces audio that is only late, as with 1 s MP4 fragments that carry one track each. |
| **Silence after 1.3 s without audio, and in any hole once audio resumes** | Chosen. A browser may stall once, for about a second. |

The silent frame is an AAC block without scale factor bands, built for the session's channel configuration.

## The resulting rules

This is the state at `27bc0500`.

| Event | What the playlist shows |
|---|---|
| No frames arrive for up to about 1.3 s, or 1.2 s with B-frames | The parts are late, and nothing is lost. |
| No part is completed for 1.5 s, and no frame arrives for 1 s | The segment ends early, and one gap segment follows each second. |
| The cluster holds the frames back: the encoder's origin was silent or has failed as a forwarder, or the writer lacks CPU time | Nothing new. Gaps start only after 4.5 s, or up to 35 s while the lack lasts, so a running host is not reported as away. |
| Frames resume | A discontinuity, and then a keyframe. If the host is still late, its date is earlier than the dates of the gaps. |
| No part is completed for `--idle-timeout` (3 min) | `EXT-X-ENDLIST`. The next encoder starts a new broadcast at the same URL. |
| SRT or WebRTC cannot recover a video packet, or the transcoder loses pictures | A discontinuity at the next keyframe, after gaps if that takes long enough. A group of B-frames is published whole or not at all. If a WebRTC sender's reports count video of which nothing arrives, gaps start at once. |
| The encoder discards over 0.6 s of both audio and video, and resumes with a keyframe | A discontinuity. |
| The encoder disconnects or restarts | Gaps if it is away for long enough, and then a discontinuity. |
| A second encoder uses the channel, and is no backup | Nothing. The second encoder is refused after 3 s, unless the first one is silent for 1 s in that time. Once the second has a part, the first is refused until it connects anew. Frames that were captured before the other encoder's newest part are dropped. |
| Timestamps jitter, repeat, wrap or jump, or audio has another time origin | Nothing |
| Audio arrives late for a while | Audio that is over 1.3 s behind becomes silence. Audio that stays late is shifted, and is in sync again once it has caught up. |
| The picture size or another codec parameter changes | A discontinuity and a new init section at the next keyframe. Changed audio is silent until then. |
| One rung is 300 ms behind the others, or a native encoder skips one of its frames | That rung has gaps until a segment starts with its keyframe. |
| One track of an RTMP, SRT or MP4 host stops for 4 s while others continue | A discontinuity at the next keyframe. From there its rung carries the nearest track, until its own returns. |
| Audio stops or is lost while video continues | Silence takes its place once audio resumes, or after 1.3 s, during which a browser may stall. The next segment that starts with a keyframe follows a discontinuity, and no video is lost. One missing frame is enough, unless the host's timestamps jitter by more. |
| The audio's clock drifts against its timestamps | Nothing. One frame of silence is added, or one frame omitted, each time that the drift reaches a frame. |
| A keyframe is missing | One segment starts without `INDEPENDENT=YES`, and nothing is lost. |
