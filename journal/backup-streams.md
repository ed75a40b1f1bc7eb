# Backup streams

## Problem

A show went dark for 6 s when its ingest node was lost: the encoder had to notice, reconnect and start a new transcoder. A second encoder got `busy`.

## Design

| Choice | Why | Rejected |
|---|---|---|
| A backup says so, with `?backup=1` | Two shows on one key are a common mistake, and must stay `busy`. It needs no setting, and fits OBS's key field. | A second kind of key needs an API and a rotation of its own. The path `backup/KEY` collides with a channel of that name. |
| The writer decides | It alone knows what has been published, and it outlives either ingest node. | Ingest nodes would have to watch each other, and agree. |
| The standby sends offers, and no video | A second copy of the ladder would double the writer's input, and cross between regions. The round trip of a switch overlaps the 200 ms that the first part takes anyway. | Buffering the standby's frames at the writer |
| A switch waits for a keyframe that is newer than everything published | Until then it could list nothing, and the other encoder may still resume without a loss. Two streams that freeze together cause no switch. | Switching on silence alone evicts an encoder in favour of one that may be seconds late. |
| Offers drive the decision | It needs no timer, and a standby is alive whenever it is chosen. A hole in the offers shows that the writer itself was paused. | |
| No switch back | Each switch is a discontinuity, and loses up to a second. | Preferring the primary flaps on an uplink that fails now and then. |
| A standby with recent stalls waits 1.4 s instead of 1 s | Two streams of 1.2 s fragments would otherwise alternate. | A minimum time on the air would also delay a switch that is needed. |
| A backup starts no broadcast | OBS reconnects by itself after `channel end`, and a backup that nobody watches would put the show back on the air. | |
| Stopping the primary switches to the backup | RTMP cannot tell the end of a show from a restart of the encoder, and this is how a host tests the backup. | |

The first keyframe must be newer than the last frame by the round trip to the standby, and by at least 50 ms. Capture times are estimated from arrivals, so a distant
stream looks newer than it is.

## Measurements

`TestSwitchToTheBackupStreamIsFast`: two transcoded ffmpeg streams with B-frames, on three cores. Longest interval between parts at an edge, one run each. None had a gap.

| The primary | RTMP to SRT | SRT to RTMP |
|---|--:|--:|
| Encoder stopped | 1.07 s | 1.30 s |
| Encoder killed | 1.24 s | 1.04 s |
| Encoder paused | 1.00 s | 1.03 s |
| Ingest node killed | 1.02 s | 1.02 s |
| Ingest node paused | 1.12 s | 1.09 s |

With the standby 250 ms from the writer, three runs took 1.51 to 1.57 s. Starting the switch earlier by the round trip gave 1.02 to 1.16 s. BBR on that connection came with it, and
was not measured by itself. These runs had one rung of 250 kbit/s, and did not vary the keyframe's phase.

One rung of 8 Mbit/s that passes through, with the standby 250 ms away and the primary encoder paused, took 1.29, 1.29 and 1.35 s at three phases of the keyframes.
Three moves by `channel set --region` to the region of the standby caused no switch. When the two encoders were paused in turn for 2 s, every 3.5 s, a switch took 1.42 to 1.62 s.

One ffmpeg that sent the same stream over RTMP and SRT got dates within 1 ms of each other, at three bitrates, so 50 ms of margin is enough for that case.

## What remains

- A distant standby's connection is idle, so TCP starts slowly at the switch. At a full ladder's bitrate that takes several round trips. Sending video from the first sign of a failure would hide some of them.
- [Equal audio frames align two streams](bugs/media-602-switch-repeats-frames.md). Without them and without clocks, nothing shows that one encoder has more latency. Comparing decoded audio could.
- A primary that is seconds late, but keeps completing parts, is not replaced. [One attempt was undone](bugs/media-602-late-primary-stays-on-the-air.md).
- A backup encoder that reconnects by itself for days joins the channel's next show. Health shows it, and `rotate-key` removes it.
