# Stock players through absences and drains

## Problem

VLC and GStreamer exited when the host was away, video.js never resumed, and ExoPlayer ended playback at a drain.

Players ran with their defaults (Shaka in low-latency mode): hls.js 1.7.5, Shaka 5.3.8, video.js 8, ffmpeg 5.1, VLC 3.0.24
and GStreamer 1.22 (`playbin3`). Each cell is one run on a loaded machine. ExoPlayer was read, not run.

## What a gap's name returns

An ffmpeg RTMP host was killed, and started again 20 s later.

| Answer | ffmpeg | video.js | GStreamer | VLC |
|---|---|---|---|---|
| 404 under the hinted name, 6 s window (`310412d`) | Resumes | Never resumes | Aborts | Exits |
| 404 under its own name, 12 s window (`c15ae0d`) | Resumes | 11 s late | Aborts on an assertion | Exits |
| An empty body | Resumes | 12 s late | 25 s late | Exits |
| A `free` box | Resumes | Never resumes | Never resumes | No valid run |
| A `moof` without tracks | Resumes | Never resumes | Never resumes | Stays, without full video |
| **A gray IDR picture per part, and silence** | Resumes | 4 s late | 4 s late | Plays the gap, and exits at the return |

These three players load gaps in spite of the mark, so our 404 caused the exits. The guess that any valid box would
satisfy them was wrong: their clocks need samples. VLC's last exit is its own. It restarts its demuxer at a discontinuity
without the init section, and stops in the same way on an fMP4 playlist that ffmpeg wrote, even with `EXT-X-MAP` repeated.

The edge builds the picture from the init section, so the log stores nothing. A gap's own name is for ExoPlayer:
`HlsChunkSource.getChunkPublicationState` discards a hinted part that is listed under another URI, and otherwise takes
its 404 for the failure of a published part.

Gaps arrive once a second, so about half of the blocking reloads during an absence get a 503, and hints get a 404. Shaka
reports those as errors, and plays on. Gap records of one part each would remove the 503s, and were not built.

## Leaving a draining edge

| The edge | hls.js | Shaka | video.js |
|---|---|---|---|
| Closes (`310412d`) | No stall | No stall | No stall |
| 503 with CORS fields, content steering | Stalls for 2 s | Does not recover in 25 s | Does not recover in 25 s |
| 503 without them, content steering (`c15ae0d`) | No stall | The same | The same |
| **503 without them, no steering for browsers** | No stall | No stall | No stall |

ExoPlayer needs the status code, and hls.js retries it. A page cannot read a response without CORS fields, so both get
what they need. Shaka bans a pathway by host name, which these edges shared, so it may do better in production. video.js
excludes a failed pathway but does not leave it. hls.js followed a cloned pathway through a drain without a stall.

With steering, ExoPlayer's default policy excludes rungs for 60 s before it changes pathway. Without steering it changes
only the failed rung's location, and never learns of a new edge. The documented policy prefers the location.

## The window

The 6 s window came from reading HLS as keeping a segment for a playlist's duration after its *removal*. The second
edition counts from its *first listing*, so 12 s fits the same 16 s of retention, and costs no disk or memory.

| Playlist of a two-rung channel | Bytes | With gzip |
|---|---|---|
| 6 s | 2,260 | 466 |
| 12 s | 2,881 | 533 |
| 12 s, delta update | 2,336 | 506 |

## ExoPlayer, run on a JVM

The first recipe was written from ExoPlayer's source and never run. An independent run found that 11 of 12 players ended with it
when their edge was killed. Media3 1.11.2 was therefore built outside this tree, with small stand-ins for `Looper`, `Handler` and
`Uri`, and a renderer that reads the capture time from each synthetic frame instead of decoding it. One player per row went
through outages of 4 and 7 s, a kill of each edge, and a 6 s absence of a host without audio. Parts were listed for 12 s. Each row adds to
the one above, and latencies are sampled every 3 s.

| Setting | Latency after the 4 s outage | Edge killed | Latency after the absence | First 1080p |
|---|---|---|---|---|
| Defaults | 7.2 s, and 6.9 s half a minute later | Ends with error 2001 | | After 60 s, through an outage's backlog |
| `setMediaItem` and `prepare` on any error | 7.4 s | Resumes | 5.3 s, and 3.7 s after 48 s more | After 33 s, likewise |
| A target of 2.2 s, at most 2.5 s, and a speed of up to 1.1 | 7.4 s, falling by 0.1 s each second | Resumes | 4.9 s, falling likewise | The same |
| Hinted parts count as bandwidth samples | 7.2 s | Resumes | 4.9 s | After 12 s |
| Timeouts of 2 s | 5.1 s | Resumes | 4.8 s | After 12 s |
| A seek to the default position when it lags | 3.0 s | Resumes | 1.6 to 2.3 s | After 9 to 12 s |

- ExoPlayer ignores hinted parts as samples, because a server may send them at the encoder's pace. An edge sends the header only when
  the part is complete, and ExoPlayer starts its clock at the header, so the samples are true.
- A bandwidth fraction of 0.5 with a quicker step-up chose 240p on 1.5 Mbit/s, where the default chose 360p. It was dropped.
- The first seek rule was `getCurrentLiveOffset() > 3500` whenever playback starts. It passed the same faults with ten players, but it
  reads the phone's clock, and would seek for ever behind a host who is 4 s late. The recipe compares with the window's default position instead.
- With loopback's 64 KiB packets, a 1.5 Mbit/s limit lets a whole part through at once, and the player flapped between 360p and 1080p. That
  was the test's fault: with 1,500-byte packets it settled. A carrier that polices with a large burst could have the same effect.
- After an absence the player sits 1.7 s behind capture, under its minimum offset, and drifts back only slowly.

## Parts for ExoPlayer

When ExoPlayer was later run, 8 of 10 players ended after an outage of 4 or 7 s, because parts were listed for only 3 s. With 12 s all resumed.
A delta update must keep everything within its 6 s, so listing more would have cost our own player on its weakest links.

| Five rungs; bytes, and with gzip | Full | Delta update |
|---|---|---|
| Parts of every segment, now the default | 6,296; 735 | 3,615; 570 |
| Parts of three segments, as before | 3,092; 556 | 2,547; 525 |

Our player asks for the second row with values of `_HLS_skip`. A new parameter, or a choice by `User-Agent`, would need a change to every cache's key,
and a new path would be a 404 on an edge that has not been upgraded yet.

## Chromium's own client, and steering in browsers

This is the state at `27bc0500`.

Chromium's own client needs a keyframe in every segment, and cannot start among gaps. If the watch page has to use that
client, it waits for a suitable segment. Its playlists have no dates and no cues, because with dates it repeats a short segment. An edge
recognizes it by its `Accept-Encoding`, which a proxy must pass on.

Browsers do not get content steering by default, because Shaka and video.js stall on a failed pathway.

## Further measurements

These are from commit `216c139` or earlier.

One run each, on a loaded machine. The tests run with `go test -tags e2e ./e2e/... -v -run NAME`.

| Quantity | Figure | Method |
|---|---|---|
| From a host's stop until it is reported as away | 1.45 s in the playlist, and 1.60 s by webhook | `TestShow` |
| From an end or a revocation to the end on every edge | 0.4 s | `TestChannelOperations` |
| From a deletion to a 404 for its media | 1.4 s | `TestShow` |
| Picture after a two-minute absence, from the encoder's restart | hls.js, Shaka, video.js and ffmpeg 3 s; GStreamer 5 s; VLC with `--loop` 11 s | Frames counted each second, with an ffmpeg RTMP host |
| Ten ExoPlayers with the recipe, through outages of 4 and 7 s, two edge crashes and a host's absence of 6 s | All ten resumed after each fault, at most 3.3 s behind capture. They reached 1080p within 12 s of joining. One whose link fell to 1.5 Mbit/s settled on 360p. | Media3 1.11.2 on a JVM with stand-ins for Android's classes and no decoder; a synthetic host without audio, sampled every 3 s |
| Seconds without full video in hls.js, Shaka and video.js when their edge drains | 0 | The same, with a synthetic host |
| etcd reads/s of 12 nodes: idle; with 200 joining viewers; with viewers of unknown channels | 13; 13; 63, and no write | `TestPartsAndViewersCauseNoEtcdTraffic` |
