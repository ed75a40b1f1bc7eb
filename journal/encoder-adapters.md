# RTMP and fragmented MP4 as adapters

## Problem

OBS and ffmpeg cannot send frames again, and declare neither their keyframe interval nor reliable bitrates. Playlists
need both before the first part.

## Decisions

**Each adapter is a Publisher inside the origin.** The alternative, feeding the packager directly, would save one local
TLS hop but need its own forwarding and replay. As a Publisher it survives the death of another origin that is the writer.

**The adapter probes one keyframe interval.** Configuration per channel was rejected because hosts change their settings.
The probed frames are published afterwards, so the cost is a start that is 1 to 2 s later, and no lasting latency.

**Rungs get equal reordering delays.** With B-frames on only some rungs, keyframes have equal presentation times but
different decode times, and parts are cut by decode time. The adapter moves the other rungs' decode times back. Moving
them forward instead needs negative composition offsets, which fewer players handle.

**RTMP holds each video frame until the next.** RTMP has no durations. Taking the frame rate from the SPS would save
33 ms, but would turn every irregular frame into a marked loss.

**One port.** The first byte tells TLS, RTMP, HTTP and the native protocol apart, so an operator opens one port.

## Libraries

| Library part | Used | Reason |
|---|---|---|
| mediacommon: init sections, SPS and AAC configuration | Yes | Its `ftyp` is replaced, because it lacks the `iso6` brand. |
| mediacommon: fragment writer | No | Ours returns slices, so that a frame is copied once, into the record. |
| mediacommon: MP4 reader | No | It drops a track with an unknown codec without naming it, and reports ffmpeg's keyframes as non-sync. |
| gortmplib: handshake, chunk stream, AMF0 | Yes | |
| gortmplib: message reader | No | It decodes AMF0 recursively, in messages of up to 10 MiB, which allows 2.6 million levels. A stack overflow would end every channel of the origin. This was found by reading, and not tried. |

## What real ffmpeg showed

- Fragments of 2 s outlast the 1.5 s loss timeout, so each would follow a gap. They are refused with the option to use.
- `frag_every_frame` ends with a frame of duration 0, which was refused as malformed.
- An audio-only stream would have waited seven minutes for its error. It now waits 15 s.
- ffmpeg reads no HTTP response while it sends. With `-send_expect_100 1` it prints the reason phrase, so the error is there.

## Cost of the path to the log

One second of five rungs, 1.2 MB, on a loaded AMD EPYC virtual machine:

| Benchmark | Time |
|---|---|
| Copy and checksum into one buffer that stays in the cache | 0.11 ms |
| The same into 155 MB of reused memory: the roofline, since records are kept for 16 s | 0.16 to 0.18 ms |
| Packager, records kept | 0.65 to 0.80 ms |
| Packager, records dropped at once | 1.1 to 1.2 ms |

The first comparison, of the first and last rows, suggested a factor of ten. It mostly measured the garbage collector on
a tiny heap. The remaining factor of four is also outside the packager's own code: in its profile, the copy and the
checksum are the only large functions, and the rest is the collector, page faults and scheduling for fresh payloads.

Reusing payloads would need reference counts in the log, the store and the fan-out tree. In a profile of four origins
with 30 channels, the packager was 2.1% of their CPU, reading encoders' sockets 6.1% and writing heartbeats and
acknowledgements 2.3%. A pool could save about 1.5%, so it was not built.
