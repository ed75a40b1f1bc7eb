# Normalizing hosts' streams

## Problem

The packager took any irregular timestamp for a loss, which is right only for a native encoder. With ffmpeg, one frame
interval of 300 ms cost 1.7 s of media, audio was lost while video paused, and a new picture size renamed the rung. A frame
of under 2 ms before a keyframe was never taken from its queue, so the origin emitted empty parts until memory ran out.
A cut now names its frame count, which is at least 1. The rest moved to one pure stage before the packager.

## Holding a picture

Only the last option was built. The others were rejected from how players and decoders are specified to behave.

| Option | Assessment |
|---|---|
| Parts with only audio | Media Source Extensions drop video after a hole until the next keyframe. |
| One long sample | Its duration is unknown when its part must leave. |
| Samples without a slice | ffmpeg's decoder reports an error for each. |
| Sending a frame again | A P picture applied twice corrupts the later ones. |
| **A non-reference P picture of skipped macroblocks, every 100 ms** | Chosen. It leaves the decoder's references as they are. |

It first used the stream's own PPS, with a small arithmetic coder for CABAC (commit bfba07e). Consecutive skip pictures then had
identical slice headers, which section 7.4.1.2.4 of H.264 takes for one picture: by that rule, 234 samples held 206 pictures.
ffmpeg and OpenH264 decoded all 234, which hid the fault. Each skip picture now brings a CAVLC PPS whose ID differs from its
neighbours', so init sections still do not change and the coder is gone. For six x264
configurations, ffmpeg outputs the encoder's pictures bit for bit and in order, and Chromium plays through pauses and
1 frame/s. Consecutive skip pictures share a picture order count, which H.264 forbids: there is no free count, and
renumbering would change the prediction of B-frames. Hardware decoders were not tried.

A pause must be told from a stalled uplink, which has to become a gap so that the host can reconnect. The evidence is audio
that continues, or a recent interval as long. The first pause of over 1.3 s in a stream without audio remains a loss.

## Old frames

This design was in bfba07e. [Capture time](capture-time.md) explains why it was wrong, and how the stage was split into a
normalizer and a muxer.

A frame's live time is its timestamp plus the least recent difference between arrival and timestamp. That clock belongs to
the host's connection, so a new writer does not mistake a backlog for live video. Lateness that neither drains nor grows
means that the encoder's clock paused. A delay that grows by under about 15% of real time is absorbed as drift.

| ffmpeg over RTMP, one run each | First release | Now |
|---|---|---|
| Origin paused for 9 s: date error, oldest listed segment, shortest life of a name | 1.51 s, 2.16 s, 15.2 s | 0.00 s, 1.03 s, 16.6 s |
| Origin paused for 36 s | ffmpeg had exited, and no part followed | 0.00 s, 1.13 s, 16.5 s |
| ffmpeg paused for 9 s | 0.01 s, 1.12 s, 16.2 s | 0.00 s, 1.01 s, 16.4 s |

## What browsers need from a pause

Two faults showed only when a still scene of 4 s was played in WebKitGTK and Chromium.

- WebKit takes a decode interval of over twice the longest one so far for a discontinuity, so the step from 33 to 100 ms
  stalled it for the whole scene. The intervals of a pause now at most double: 33, 67, 100 ms.
- With B-frames, two pictures have a decode time before the pause and a presentation time after it. Chromium showed nothing
  for 1.45 s when the scene resumed, and WebKit hung. A recording sends those pictures before the pause, so the muxer now keeps
  them until it ends. That exposed a second cause, which live encoders had too: the compression of late timestamps took such a
  picture for 4 s late, and moved its presentation a second ahead. Now only its decode time moves.

## Rung names and bitrates

A name whose track is gone carries a copy of the nearest track. Gaps would strand a player that holds only that URL. An
alias would cost no bytes, but would change the URIs of segments that are already listed.

Advertising each segment's peak would write to etcd often. A bitrate therefore changes only beyond what players tolerate:
30 minutes of the synthetic encoder's lowest rung cause no change.

## What went wrong

- All frames of the probe got the time of the last one, so a show started with dates 0.8 s late. Every test with a real
  encoder passed; a check of each frame's date in virtual time found it.
- With B-frames, the IDR picture after a pause is decoded before the pause. Skip pictures were output after it until they
  got a negative order count.
- The compression of late timestamps stayed active after a jump, and moved video 3.4 s ahead.
- A bitrate limit with a burst of 8 s let a 500 Mbit/s host store 60 MB at once, and another channel's viewers got four
  503s. A limit on the size of one part now refuses that host before anything is stored.

## Cost

Packaging one second of five rungs took 1.11, 1.50 and 1.57 ms before, and 1.55, 1.64 and 1.51 ms after, in alternating runs
on a half-loaded machine. [Encoder adapters](encoder-adapters.md) explains the distance to a bare copy.
