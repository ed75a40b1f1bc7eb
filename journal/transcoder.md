# From one rendition to a ladder

[The pacer](pacer.md) has since replaced the single process that this entry describes.

## Problem

A real host sends one rendition. At 2.5 Mbit/s it caps an ideal player at 82% deal reach with equal weights, against
93.6%. The default keyframe interval of OBS is 8.3 s, and an open GOP cannot be joined at all. A host that was connected
to an origin also lost its show with that origin.

Unless stated, the figures are from a shared machine whose run queue was 20 to 350 on 26 cores, with one run each.

## Where the transcoder sits

| Option | Result |
|---|---|
| A normalizer before ffmpeg and another after it | Not built. The first knows no H.265, and each delays the start by its probe. |
| ffmpeg's `fps` filter, for a constant frame rate | Not built. It repeats a still picture only when the next one arrives. |
| **ffmpeg sees times without jumps, and its output gets the host's timestamps back** | Chosen. One normalizer handles every stream. |

The input is Matroska. MPEG-TS needs the next frame to delimit one, and ffmpeg 5.1 reads no H.265 from FLV. Each output has
its own FLV pipe, so no muxer waits to interleave. Audio times follow the count of samples. A flash and a tone were 0.3 ms
apart after 1 minute, and 21 ms, one AAC frame, after 20 minutes and five restarts of ffmpeg.

## Threads

ffmpeg 5.1 calls its encoders in turn from one thread. Slice threads, which `zerolatency` selects, were the first choice
because they hold no frame. Five rungs from 8 s of noisy 1080p:

| Threads | Scaler | Preset | CPU seconds | Elapsed seconds |
|---|---|---|---|---|
| 1 to 7 slices | bicubic | veryfast | 28.3 | 27.4 |
| 1 to 7 slices | bilinear | superfast | 21.4 | 21.0 |
| 2 frames per encoder | bilinear | veryfast | 25.2 | 12.0 |
| 2 frames per encoder | bilinear | superfast | 18.3 | 9.0 |
| **2 frames per encoder and for the decoder** | bilinear | veryfast | 25.3 | 10.1 |
| 3 frames for the two largest encoders | bilinear | veryfast | 24.4 | 10.3 |

Frame threads let the rungs run side by side, for one frame of delay, and one more to decode 1080p. At 1 frame/s that
would be seconds, so a stream under 7 frames/s gets a process without threads. The scaler is now `area`, which was not timed.
Admission charges 1.9 cores for this ladder, which fits ordinary pictures. Noise costs 3.2.

## A crash

A new process would wait up to 8.3 s for the host's next keyframe. The node therefore keeps the frames since the last one,
and the new process decodes them without encoding. It gets 200 ms of audio again, and the repeated output is dropped. The
lowest bit of a picture's time tells ffmpeg's `select` filter whether to encode it.

## Overload

| Option | Result at a run queue of 100 to 270 |
|---|---|
| Restart at the live edge when 2.5 s behind, with one rung less (commit 9119c84) | A 720p host had no parts for 21.6 and 22.3 s in two runs. Each restart decoded a keyframe interval again and fell behind at once, until the stream passed through. |
| **Keep the process, and encode fewer pictures** | A 720p portrait host had no restart, and a median latency of 2.3 to 2.4 s on the watch page. The frame rate returns by itself. |

The two hosts differed in protocol and keyframe interval, so this shows the failure and is no comparison of figures.

With that design, a 1080p host on 28 shared cores had a p99 delay of under 250 ms at a load average of 70, under 500 ms at 120, and under 2 s with dropped frames at 150.
Killing its ffmpeg left no gap, a gap of 1 s and one of 3 s.

Two of four runs on a busy machine then lost a single frame, which looked like a fault of the restart after a crash. It was not: 16 kills lost none.
Stopping ffmpeg for 0.6 or 0.7 s gave the same interval of 67 ms, because a backlog of that age counted as a lack of CPU. Dropping a frame gains nothing for a process
that catches up at once, so after a stall it now gets the time that a new process gets. Waiting that long before every shedding was not built, because
a real shortage would then build a delay beyond the viewers' buffers.

## The default ladder

Simulated deal reach on all 310 traces, with the other four rungs unchanged:

| Lowest rung: video + audio, kbit/s | Reference mix | Equal weights |
|---|---|---|
| 300 + 0, the reference ladder | 94.79% | 92.34% |
| 150 + 0 | 95.47% | 93.37% |
| 300 + 128 | 94.35% | 91.61% |
| 300 + 64 | 94.55% | 91.94% |
| 150 + 128 | 94.87% | 92.46% |
| 150 + 64 | 95.10% | 92.80% |
| 150 + 32 | 95.23% | 92.99% |
| 100 + 32 | 95.49% | 93.44% |

The lower rung alone gains 0.7 and 1.0 points. Only its total matters, and a sixth rung gained nothing more. So audio is
encoded again, where OBS sends 160 kbit/s. The default is 152 + 48. Going lower gains 0.3 points, but a viewer on
500 kbit/s watches that rung throughout; picture and sound quality were not measured.

## A source that changes

The first keyframe used to fix the ladder and the reservation. A host that began at 360p stayed there, and one that went from
16x16 to 4K used 1.4 cores with none reserved. Each run of ffmpeg is now a job with its own ladder and reservation, and
`-max_pixels` holds it to that size. At a keyframe that does not fit, the old process finishes its pictures and the next starts.

| Option | Assessment |
|---|---|
| A new ladder at every change | Not built. An adapting phone changes its size every 10 to 30 s, and each would be a discontinuity. |
| Always the full ladder, scaled up | Not built. A 360p camera would cost the node and the viewers as much as 1080p. |
| **Grow at once, and shrink after 60 s at one size** | Chosen |

A reservation starts at the estimate, and then is 1.5 times the recent peak of the process's CPU, capped by the estimate
unless the process uses more. Estimates alone charged a wide still picture 3.6 of 4 cores. The risk is that many still scenes
start to move at once; the frame rate then falls, and no running job moves to another node.

## Where ffmpeg runs

A full node passed a host through while another was idle.

| Option | Assessment |
|---|---|
| Redirect or refuse the host | Not built. SRT and most RTMP encoders follow no redirect, ffmpeg does not retry, and the cost is unknown before the first keyframe. |
| Forward the normalized stream | Not built. It needs a second path for authentication, health, drains and failover. |
| **Run only the process elsewhere** | Chosen. Its pipes cross the peer port, and a failed node is just a crashed ffmpeg. |

In the end-to-end test, killing that node loses no frame. The cost is the ladder's bitrate on the way back. The peer receives
numbers and builds the command itself, so an ingest certificate cannot choose ffmpeg's arguments.

## Versions of ffmpeg, and HDR

ffmpeg 7 gave 9 frames/s, because it held a filter graph's outputs back for the thumbnail, which has one picture in 4 s. The
thumbnail now has its own graph. The test has no timing: it writes a picture only when at most five lack their output.
With the thumbnail in the ladder's `-filter_complex`, 7.1 stops after one picture.

The usual HDR recipe needs `zscale`, which neither conda-forge build has. Two `lutrgb` tables around `colorchannelmixer` do the
same work in every build, and give colors within 7 of 255 of a scene that `zscale` turned into HLG or PQ. CPU seconds for five
rungs from 5 s of hand-held 1080p in 10-bit H.265:

| ffmpeg | Without tone mapping | With it | Private memory with it |
|---|---|---|---|
| 5.1 | 7.6 | 9.0 | 592 MiB |
| 7.1 | 6.2 | 7.6 | 767 MiB |
| 9.0 | 7.0 | 8.1 | 718 MiB |

The memory limit for that job is 1,255 MiB. From 4K, ffmpeg mapped at most 1,103 of its 2,052 MiB.

## Confinement

go-landlock restricts every thread of a process, so the node would have to start itself again as a wrapper, and the library
links C code into every role. Landlock itself applies to one thread and its children. The node therefore locks a thread,
restricts it, starts ffmpeg from it and lets it end. The memory limit is `RLIMIT_DATA`, because a limit on address space would
also count what allocators and GPU drivers only reserve.

## Further inputs

After the reported formats played, 73 variations of them were sent to a cluster, and a flat color and a tone were read back from a rung and the thumbnail. The
color was (180, 60, 40). These went wrong, although health said `ok` for all that played:

| Input | Result | Cause |
|---|---|---|
| The matrix changes from BT.601 to BT.709; full range becomes limited | (169, 45, 39) and (170, 65, 47) for the rest of the show | ffmpeg keeps the first description. A change now starts a new process. |
| HLG that only an SEI message declares | 8-bit HDR, (134, 68, 44) | Only the SPS was read. |
| SDR in BT.2020 or Display P3 | A thumbnail of (150, 76, 49) and (166, 67, 49) | JPEG has no primaries. Both gamuts now take the HDR path without its tone curve. |
| Wide pixels that only MP4's `pasp` declares | 4:3 | The box was ignored. |
| AAC with a custom layout, in ADTS | No picture | The layout is in the first frame, and ffmpeg needs it in the configuration. ffmpeg itself sends this for 5.1 with side speakers. |
| SMPTE 302M | No sound | It was taken for private data. |
| AAC Main; a radio program before the one with video | Refused | |

Packets of 192 bytes, a custom layout in LATM and mirroring were left as limits. On four cores, a host with 4K at 150 frames/s lost most of its own frames,
and a 1080p host beside it lost none.

## OBS on 500 kbit/s

The watch page showed OBS within 3 s only 87 to 89% of the time on that link. The busy machine and the injected faults were blamed, and both guesses were wrong:
a machine of its own gave 94.5 and 96.2%, and the page stalled without any fault too. Logging the displayed height showed it trying the rung of 700 kbit/s every 5 to 10 s.

- The player counted the bytes of a response's first read but not their time. A part of 4 kB then measured 1.3 Mbit/s.
- OBS rounds the decode time and the composition offset separately, so six frames can last 201 ms. Most segments therefore had a sixth part with one frame, which
  arrived in one read and measured several Mbit/s. The transcoder now moves a frame by up to 2 ms onto the grid of 30 frames/s. A tolerance in the packager was not built,
  because the listed parts would no longer add up to their segment at 29.97 frames/s.

With both changes, seven runs had 100% through the faults, during which the page never left the lowest rung. The changes were not measured apart in the browser.
What remains is the start: in a page's first 15 s on the fast link, the picture was once 3.1 s old.

## Wrong guesses

- Tone mapping was expected to cost 1.2 cores at 1080p, and got four filter threads. It costs 0.3.
- The delay was first timed from each picture's own arrival, which gave up to 250 ms on an idle transcoder. A P picture
  arrives three frames before the B pictures that precede it, and that wait is the host's.
- A transcoded session first started after 200 ms of video. MPEG-TS delivers audio later than that, so the session was
  replaced behind a discontinuity. It now waits for the audio's configuration.
- x264 writes its options into the first frame, which gives its lookahead: 0.83 s for OBS on 8 processors. A recording has
  the same text and no such delay, so the dates use it only if the encoder is OBS.

## Capacity and faults in detail

This is the state at `27bc0500`.

A node looks for capacity each time that it starts a pipeline, in this order:

1. On the node itself.
2. On another ingest node of the same `--location`. The host stays connected where it is, and the frames cross the peer
   port in both directions. A draining node takes no such pipeline, and waits for those that it has.
3. On the node itself, without the highest rungs. This applies only if transcoding has already started or the stream cannot
   pass through. The node tries the full ladder again at a keyframe after 60 s.
4. Nowhere: the stream passes through, or is refused if it needs transcoding. After another node's pipeline has failed, the node
   first repeats the search for 3 s, or for 30 s in place of a refusal.

In the last two cases the channel's health says why. A node without ffmpeg has no capacity of its own. With
`--transcode-cores 0`, a node does not search, and the last case applies to every stream.

### Faults

| Fault | Result |
|---|---|
| An ffmpeg process exits, the decoder or encoder hangs for 2 s, or the other node that runs them fails | A new pipeline decodes from the host's last keyframe, and continues at the next frame. Frames that have waited for over 1.4 s are skipped, behind a discontinuity. One segment can be shorter than 1 s. If that keyframe is over 8,192 pictures or 32 MiB back, gaps follow until its next one. |
| The audio encoder outputs nothing for 2.5 s | It is replaced, and its audio is lost. The video continues. |
| Four pipelines in a row fail without a picture, or 20 start in quick succession | The stream passes through, and health says why. One that needs transcoding is refused. |
| The host omits an H.264 or H.265 reference picture, or the decoder rejects pictures | They are lost, as are those up to the next keyframe after an omission, behind a discontinuity. Health is `host` if they are a tenth of the pictures. |
| ffmpeg stalls once, for up to about 1 s | The parts are late, and no frame is dropped. |
| The host's frames arrive in a burst | Nothing is dropped, unless encoding the burst takes over 1.4 s. Health does not blame the transcoder for it. |
| The host's picture is outside the limits | Health is `host`, and says so. |
| The machine lacks CPU | A pipeline that is 0.2 s behind and slower than real time for 0.5 s encodes less, and tries more again after 5 to 160 s. Whenever ffmpeg is 1.1 s behind and still slower than real time, or else 1.4 s behind, it skips to the newest frames, behind a discontinuity. Health names a transcoder that is 0.5 s behind or drops a tenth of the frames. |

| The source | Result |
|---|---|
| Becomes larger, or changes its shape, rotation or color description | A new ladder starts at that keyframe, behind a discontinuity. No frame is lost. Existing rungs keep their URLs. This project's players find the added rungs, and stock players do when they next load `index.m3u8`. |
| Becomes smaller | The ladder stays, and the picture is scaled up. The ladder shrinks at the first keyframe after 60 s at the same size. |
| Is more than 2.4 times as long on one side as on the other | Each rung is scaled down until its long side is 2.4 times its nominal size. |

## Further measurements

These are from commit `216c139` or earlier.

| Quantity | Figure | Method |
|---|---|---|
| Packaging one second of five rungs (1.2 MB) | 1.5 to 1.6 ms; a bare copy and checksum takes 0.35 to 0.46 ms | `go test ./internal/origin/packager -run '^$' -bench .`, three runs on a half-loaded machine |
| Largest error of a date behind a slow uplink | RTMP to an ingest node 0.31 s, RTMP to an origin 0.17 s, SRT 1.06 s. Only 60 of 32,754 frames over SRT were over 0.5 s wrong. | ffmpeg encodes pictures that carry the wall clock, on 12 recorded traces each; one run. The journal has the method. |
| Dates and source delay over four hours, with an encoder clock that is 200 or 1,000 ppm fast or slow | Within 100 ms, through five takeovers | `go test ./internal/origin/packager -run Drifting`, in virtual time |
| Longest interval between parts of ffmpeg hosts behind an ingest node, without transcoding | 228 ms when the writer is killed, 224 ms when it drains, 543 ms when it is paused, 578 ms when it is partitioned and 603 ms when it is slowed. 210 ms when all other nodes are redeployed. No frame is lost. | `vaselka bench scenarios/faults/ingest.yaml`, at the viewers; one run |
| Audio against video during 20 minutes of transcoding, in which ffmpeg is killed five times | AAC over RTMP within 1 ms; Opus over SRT at most 20 ms late | `BenchmarkAudioSync` in `e2e/host`: a flash and a tone at 29.97 frames/s; two runs |

The next two tables are for transcoded hosts that never reconnect, from
`go test -v -tags e2e -p 1 ./e2e/ingest ./e2e/host -run '^$' -benchtime 1x -bench 'Ingest|BurntInClock'` with ffmpeg 5.1. Each range covers four runs on a machine of
their own with 8 cores. In the first table, ffmpeg sends 1080p with a keyframe every 8.3 s, except in the last row. No run had a gap, a discontinuity
or a lost frame, other than for the killed ingest node.

| Quantity | Figure |
|---|---|
| Longest interval between parts when the writer is killed, and when it drains | 215 to 237 ms, and 219 to 233 ms |
| The same when the writer is paused, partitioned, or slowed by 450 ms | 348 to 414 ms, 370 to 463 ms, and 352 to 438 ms |
| The same when every origin, relay, edge, router and control node is redeployed | 3.2 s, for a client that stays with one edge through that edge's restart |
| The same when the transcoder is killed late in a keyframe interval | 801 to 914 ms |
| Time from a new connection to its first part, after the ingest node is killed | 731 to 1,005 ms |
| Longest interval between parts in 60 s of 720p over SRT, with 5% loss each way and a 100 ms round trip | 404 to 638 ms |

For the second table, the host draws a clock into its picture, and two watch pages read it back while all of those faults but the ingest node's
occur. Chromium throttles the pages' links. OBS 29 has its default settings and 8 processors, and ffmpeg imitates a phone in 720p portrait.

| Quantity | OBS | Phone |
|---|---|---|
| Share of the time in which the picture is within 3 s, on both links | 100% | 100% |
| Median and highest latency on 500 kbit/s | 2.00 to 2.06 s; 2.09 s | 1.81 to 1.84 s; 1.86 s |
| Median and highest latency on 20 Mbit/s | 2.00 to 2.06 s; 2.09 s | 1.80 to 1.89 s; 1.91 s |
| Highest latency in a page's first 15 s, before the faults | 3.0 s | 2.7 s |
| A picture's date minus the clock in it | -21 to -6 ms | -259 to -251 ms, because ffmpeg needs less than the assumed 300 ms |

## A process that waits for a core does not hang

With 12 busy loops on its core, ffmpeg needs over 2 s to start. The timeout then replaced it with a process that needed the same start, and after three of those the stream was passed through.

| Option | Assessment |
|---|---|
| A longer timeout | It delays the replacement of every process that really hangs. |
| Subtract the run-queue delay of `schedstat` | It needs a sample before every read. |
| **Look at the process only once its timeout has passed** | Chosen. It hangs if no thread is runnable, or once it has used another 2 s of CPU time. The limit of 8 s on a frame's wait still ends a decoder that is too slow. |

The tests that feed the transcoder in step with its output now also lengthen the waits of the shedder and the governor, so no wall clock decides their result.

`TestIngestRole` has real hosts, and needs five seconds in real time from each. With its four hosts at once it passed three times with 14 busy loops on two cores, and failed with 30. With one at a time it passes with 30.
