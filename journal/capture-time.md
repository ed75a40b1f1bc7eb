# Deciding capture time and loss once

## Problem

On bfba07e, an RTMP uplink that carried 92% of its stream for 90 s put viewers 8.2 s behind the host, while the player said
1.7 s and deal reach read 96 to 100%. At 80% there was no picture at all. A trusted encoder clock that was 200 ppm fast used up
the measured source delay, and reach fell to 12% in 23 minutes. Video that SRT or a hung transcoder lost became a held picture
with no mark.

Five sliding minimums, three rules for paused clocks and four for stale frames each decided a part of a date. A minimum over 10
to 20 s absorbs any backlog that outlasts it, so every stage took a standing queue for clock offset. The transcoder came before
the normalizer, which therefore could not tell the transcoder's losses from a still scene. bfba07e holds that design.

## The order of the stages

| Option | Result |
|---|---|
| Transcoder, then normalizer (bfba07e) | Three delays must be estimated and added, and losses look like pauses. |
| The whole normalizer before the transcoder | Not built. Held pictures exist only for H.264, and ffmpeg keeps the last picture of a still scene until the next one, so pictures must be held after it. |
| **The normalizer split in two** | Chosen. Timestamps, dates and loss come first, for any codec. Held pictures, the probe and sessions became the muxer, after the transcoder. |

The table of irregular streams passed unchanged, except for its three rows about backlogs and paused clocks.

## One clock

`media.CaptureClock` keeps one offset: the least of arrival time less timestamp over the whole connection.

**How fast the offset may rise.** 0.2% covers a camera at 29.97 frames/s whose timestamps count 30. At that rate alone, a
standing queue would be 0.5 s wrong after 250 s and 1.2 s wrong after ten minutes (calculated). But drift is followed as it
occurs, so it never builds up a large delay. Above 400 ms of delay the offset therefore rises by only 250 ppm, and the same ten
minutes cost 0.15 s.

**The encoder's clock** gives only the source delay: the least of due time less encoder time, plus 0.2% of the time since the
first sample. A clock that is fast by less than that cannot lower the minimum, and an initial queue that drains still can. In
virtual time, with 80 ms of jitter, dates and source delay stay within 100 ms for four hours at 200 and 1,000 ppm either way.

**Takeovers.** An ingest node's dates do not involve the writer. A native encoder's clock is in the packager's state, but the
next writer's wall clock may differ. A new connection has no longer queue than the old one, so any excess is taken for skew.
The test above has five takeovers, with skews of -7 s, 30 ms and 1 min.

The price is that a paused encoder clock, or one that is 1% slow, now looks late until the host reconnects. The old rules for
those cases were the ones that dated real backlogs as live.

## Late is not lost

Gaps are listed during a silence, before anyone knows whether the frames are lost or late. If they are late, their true dates
precede the gaps' dates.

| Option | Assessment |
|---|---|
| Drop frames until they pass the gaps (bfba07e) | The gaps advance too. A stall of 4 s followed by 110% of the bitrate had no picture for 35 s. |
| Keep dates rising, and so date the video late | Wrong by the length of the stall. |
| Give gaps dates that hardly advance | Not built. It keeps HLS's rule that dates overlap by under a second, but cues and released players take the time from gaps during an absence. |
| **The true date, behind the discontinuity** | Chosen. It overlaps only segments that have no media, which bends that rule. |

After a silence, the writer should skip a backlog that drains at once and publish one that does not. The first version (0db8c5d)
let video arrive for 1 s before it accepted an old keyframe. TCP on a full uplink delivers in bursts, and the next gap often
dropped the keyframe that was waiting. Now a keyframe waits 400 ms for a newer one, and is published instead of the next gap.
`slow-uplink-rtmp.yaml`, one run each on a busy machine:

| Uplink | Longest part interval: first version, chosen | Frames lost: first version, chosen |
|---|---|---|
| 92% for 90 s | 3.7 s, 1.9 s | 321, 73 |
| 4 s stall, then 110% | 3.7 s, 3.9 s | 22, 22 |
| 80% for 40 s | 2.8 s, 2.4 s | 45, 27 |
| 2 s more delay | 8.7 s, 5.0 s | 524, 434 |

The frames that are still lost follow real silences, in which TCP waits for a retransmission. A gap needs a keyframe after it.

## Results on recorded uplinks

ffmpeg encoded live pictures that carried the wall clock, at 1.2 Mbit/s, behind a proxy that replayed 120 s of a trace. The
12 traces of each row were drawn at random from those that are under that bitrate for 10 to 70% of the time. Capture started
once the connection was set up. Every listed frame was decoded, and its date compared with its picture. One run each:

| Host | Frames listed | With a date over 0.5 s wrong | Largest error |
|---|--:|--:|--:|
| RTMP, transcoded, bfba07e | 26,060 | 5,768 | 29.6 s |
| RTMP, transcoded, the same traces | 38,095 | 0 | 0.31 s |
| RTMP to an origin | 38,133 | 0 | 0.17 s |
| SRT, transcoded | 32,754 | 60 | 1.06 s |

Those 60 frames looked older than their pictures, on three hosts in the same two seconds. The picture generator had
stalled, as [a later experiment](#the-errors-of-1-s-over-srt) shows. With all 12 transcoded hosts at once the busy machine made every host up to 80 s late, so those rows
ran four at a time. In the overloaded runs the largest errors were 0.40 s over RTMP and 0.52 s over SRT.

## What went wrong

- **A connection that starts on a slow uplink has no frame that met no queue.** When capture started before the handshake, 5 of
  12 traces had dates over 0.5 s too recent, by up to 3.95 s. Counting from the first byte of the first keyframe brought that to
  4 traces and 2.07 s. The rest is the handshake. Counting from the connection's start would be as wrong for an encoder that
  starts to capture only when it is connected, so this remains a limit. Both encoders produce the same bytes at the same arrival
  times for as long as the uplink is full, and capture may even precede the first packet, so no rule bounds the error.
- **Only RTMP counted from the first byte.** With 2 Mbit/s on an uplink of 350 kbit/s, SRT was dated 1.38 s too recent and fragmented
  MP4 2.29 s, although capture started after the handshake. The SRT packet's own timestamp and the arrival of the MP4 fragment's
  header now start the clock, and no frame of those runs is too recent.
- **A stall soon after a still scene was held as another one**, and its late frames were dated up to 2.2 s too recent. A silence is
  now held only for as long as the earlier pause was silent on the audio track too.
- **The speed limit refused backlogs.** 45 s that drained at ten times real time looked like ffmpeg without `-re`. The limit now
  runs on capture time. Its first version started that clock at the present after a takeover, so a host who was over 30 s late
  earned nothing and was refused, again and again. Only writer faults on recorded uplinks showed it.
- **Skew was first corrected without a time limit.** Every early frame took a little of it back, so jitter walked the dates towards
  the new writer's wrong clock. A limit of 3 s was wrong too: an overload causes a takeover and also keeps the successor's frames queued, and when that queue
  drained, every later date moved back by its length, up to 3.4 s in one run. An early frame now first uses up what drift can explain, at most 100 ms, and the rest
  corrects the skew at any time. Without an encoder's clock a jump of the timestamps looks the same, so after 3 s such a correction stops at the writer's own clock.
- **Cues started 1.6 s early** when the path from the ingest node to the writer was slow, because that transit was taken for skew.
- **A hung ffmpeg was found only when its input pipe filled**, which takes many seconds at a low bitrate. It is now also replaced
  when 17 pictures have had no output for 2 s.

## Two more ways to look too recent

**A stall that was held as a pause.** Without audio, a still scene and a stalled uplink look alike, so a silence soon after a still
scene is held. When the guess was wrong, the late frames played at four times real time under the dates of their playback, with no mark.

| Option | Assessment |
|---|---|
| Never hold without audio | Not built. A slide show without audio would lose every frame after a pause until its next keyframe. |
| Mark a loss at the first late picture | Not built. An encoder with B-frames always sends its last pictures after the pause, so each pause would be a loss. |
| Mark it when audio timestamps do not cover the hold | The property test for arbitrary timestamps lost a picture after 45 cases, because those timestamps may be wrong too. |
| **Keep up to 16 late pictures back; more than that, beyond the received duration of audio, mark a loss** | Chosen. In virtual time, every stored frame is within 150 ms for stalls of 1.5 to 6 s that drain at 0.9 to 10 times real time. |

An encoder with a lookahead of over 16 pictures and no audio now loses the frames up to a keyframe at each long pause, as it did at its first.

**The backlog of a handshake on a fast uplink.** An independent check saw dates 0.7 to 2.1 s too recent for the first 1 to 3 s of seven
sessions whose connection had waited for a restarting node. The offset was right as soon as the backlog had arrived, but the first
frames had left by then. The probe now lasts while pictures keep moving the dates back, for at most 5 s of media. That also works behind
the transcoder, where dating the frames again would have needed a second clock. A stream without a backlog waits no longer than before.

## A node that is paused before the first keyframe

A node that is paused for over 1 s before a connection's first keyframe skips to the last keyframe of the backlog, and publishes nothing if the host has left. Pictures before a pause of the video in that backlog are dated by the audio that follows them, to about 0.5 s. Only Linux reports the time in the listen queue.

## Dates across nodes, and backlogs

This is the state at `27bc0500`.

`EXT-X-PROGRAM-DATE-TIME` is the time at which a segment's first frame was captured, however late that frame arrived. The
first node that receives a frame decides its date. For a native encoder that node is the writer, and the next writer continues
its clock after a takeover. A broadcast keeps the clock of its first dates: if its host moves to a node whose wall clock differs by
over 0.4 s, the writer shifts the new dates by that difference. A new writer keeps that clock too, if it had exchanged pings with the previous one.

After a silence, an encoder often sends a backlog of old frames. At each old keyframe, the writer waits up to 400 ms for a newer
one, but not beyond the time at which the next gap is due. The part of a backlog that arrives at once is therefore skipped, and the
rest is published. A native encoder keeps its backlog itself, and skips to live behind a discontinuity when that backlog is 6 s old.

## Two waits that were longer than intended

**A late keyframe waited for the next gap.** Its 400 ms were checked only when another frame arrived. TCP with a long round trip delivers one window and then nothing, so the
keyframe waited for up to 1 s. The packager's deadline now includes that wait, which also ends once no picture has arrived for 100 ms.

**A paused node took its own pause for its host's silence.** `rtmp-backlog.yaml` recovered from a pause of 36 s in 3.7 s, where the target is 3. The socket's deadline of 30 s had
expired in the pause. The read failed although data was waiting, and the write of the refusal failed too. The encoder was told nothing, and went on sending for the 2 s in which the node
lingers. A read now outlasts a pause of the node, and a write has its own deadline.

## The errors of 1 s over SRT

The pictures of that experiment showed the wall clock at which they were drawn, while their timestamps counted frames. A generator that stalls and then catches up draws
pictures later than their timestamps say. The suspicion made a prediction: a stall of 1.06 s puts (1.06 - 0.5) x 30, or about 17, frames per host over the limit, all too old.

The experiment was repeated with a recorded stream, whose pictures show their index and are sent on a fixed schedule, through libsrt and a transcoder. The traces were drawn as before.

| Host | Frames listed | With a date over 0.5 s wrong | Errors |
|---|--:|--:|--:|
| 11 traces of 90 s | 22,485 | 0 | -0.07 to -0.01 s |
| A fast uplink, and a generator that stalls once for 1.06 s | 2,700 | 19 | down to -1.11 s |

The first run had 20 for each of its three hosts. So the fault was the generator's, and the product did what it should: it believed the timestamps, and the error made the video look older.
One trace's sender gave its connection up after 77 s.

## A keyframe after each silence

Video can continue after a gap only at a keyframe, so a late stream lost up to a second of intact pictures at each one. A transcoder can choose its keyframes, and now makes one at the first
frame after 1.3 s without any. After a silence of 2 s that started 0.3 s into a second, 3 pictures are lost instead of 24. Those were inside the encoder when the silence began.

## Why a step of 2 s in delay still misses its target

With the keyframe's wait corrected, that step of `slow-uplink-rtmp.yaml` had 6.5 and 7.5 s between parts, in two runs on busy cores; a run before had 5.0 s. Its listing times show the cause.
The host's TCP times out, and then delivers one window in each round trip of 4 s. The second window ended before the next keyframe, so 8 s passed between two keyframes at the node.

| Option | Assessment |
|---|---|
| List the pictures after the gaps without a keyframe | The parts would advance, and no player could show them. |
| Repeat their group from its keyframe | P4 forbids a repeated frame. |
| List no gap for 4 s while a host is late | Playlists would stop changing, which HLS forbids, and the first silence gives no warning. |
| Transcode at each silence | Not built. It would help on an ingest node with capacity, and never on an origin. |

A receiver cannot enlarge a sender's congestion window, so both RTMP scenarios, whose streams pass through, keep their known issue.

## A worked failure: the uplink stalls for 4 s

1. For 1.5 s the parts are only late. Then the writer ends the segment, lists a gap each second, and reports the host as away.
2. The link returns, and the encoder sends its backlog in a burst. The classifier dates each frame by its timestamp, so the backlog is 4 s old.
3. At each old keyframe, the writer waits up to 400 ms for a newer one. The burst holds one, so the older frames are skipped.
4. The playlist continues at that keyframe, behind a discontinuity. No frame looks newer than it is.
