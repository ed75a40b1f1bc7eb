# Captions

## The problem

CEA-608 reached every part and was declared, but the watch page showed nothing, and a backend had no way to send text. CEA-608 cannot be that way: it has only Latin letters, and 60 of them a second.
A check of the existing declaration found a bug: a recording kept each rung's description from its highest bitrate, so captions that began later were not declared in the replay.

## How the page gets captions

| Option | Cost | Result |
|---|---|---|
| A cue for each caption | Every caption is a write to etcd and a webhook, and replaces the one-tag answer by a playlist for all viewers. Cues start at most twice a second. | Not built |
| The page loads the WebVTT rendition | Twice the requests for each viewer with captions, with their own failover, tokens and CDN rules | Not built |
| An `emsg` box before the part's fragment | 53 bytes and the text, in the part where a caption starts and once a segment | Chosen |

With the box, both kinds of caption come from one event of the media buffer, live and in a replay, and have the media's access rules by construction.
The record's header has them too. A successor needs that for captions that run or wait, and edges and the archive's index render WebVTT from it without any payload.
A caption never changes, because HLS repeats a cue in each segment with its whole duration. So a new one overlaps the old one and does not replace it, and every confirmed caption has frames.

The page searches each part for the 8 bytes that start caption data, and only then loads the decoder, `@svta/cml-608`. That library reports a cue when it ends, which is too late for live text.
So the page queues the byte pairs by presentation time, and decodes them as their frames are displayed. That also orders B-frames across parts.

## Subtitle parts: each stock player fails with one obvious design

Sessions of 5 to 7 s with default settings, three browsers on three cores for hls.js, on a show with B-frames. The count is that of sessions whose subtitles never appeared, or stopped for good.

| `captions.m3u8` | hls.js 1.7.4 | Shaka 5.3.8 |
|---|---|---|
| The video's parts, all independent | 3 of 21, and 0 of 8 with one browser | 0 of 2 |
| No parts, and blocking for a whole segment | 0 of 21 | 6 of 6 |
| Parts, and each segment listed 5 ms shorter than its parts | 8 of 45 | Not run |
| Parts, of which only the oldest is independent (chosen) | 0 of 30 | 0 of 8 |

- hls.js aligns the subtitle playlist with the video's at each reload. If that moves it back while a segment's parts load, the last part ends before the segment did, and the loader never becomes idle.
  I first blamed the 1 ms rounding of dates, hence the third row. The logs then showed moves of 30 to 67 ms, the composition offset.
- Shaka keeps the timestamp offset by discontinuity number, and gives parts the number -1. Whole subtitle segments beside video parts wait for an offset forever. It also awaits all playlists together, so one that blocks for a segment would delay the video's.
- hls.js starts only at an independent part if the playlist has any, and otherwise falls back to whole segments. The mark moves as the window slides, which the specification forbids.

ffmpeg 5.1 and 7.1 ignore subtitles. Version 9.0 selects them for a Matroska output, and then wrote nothing of a live show without a next caption, and ignored SIGTERM. From a replay it extracted no cue. So routers hide the rendition from it.
Apple's player and ExoPlayer were not run with captions.

## Shows with an absence

The first sessions had no absence of the host. Those with one showed three more problems in hls.js, and an independent pass found two elsewhere.

| Symptom | Cause | Change |
|---|---|---|
| A replay had no caption before the gap, in 4 of 4 sessions | `EXT-X-GAP` moves hls.js to the backup edge, whose text track is empty. With the same `STABLE-RENDITION-ID` it reloads nothing. | Each group has its own ID, unless the playlist has content steering |
| A replay had none after the gap | hls.js defers a cue that it parses before its discontinuity's video only if `MPEGTS` is not 0 | `MPEGTS:90000,LOCAL:00:00:01.000` |
| Live video stopped for good, in 4 of 6 sessions with subtitles and 0 of 5 without | A third playlist error without a loaded video playlist is fatal, and both playlists get 503 between gaps | None. A hold of 3 s would break P3, and hls.js then counts its own timeouts of 800 ms. The recipe continued in 3 of 3 sessions. |
| ffmpeg 9 wrote nothing from an edge's `index.m3u8` | Only routers hid the rendition | Edges hide it too |
| A replay had the captions of a period with `history_only` | The archive dropped them only until the recording's first media | The archiver drops them with the rungs |

Shaka with its default settings stopped at the absence with and without subtitles.

## Times and sizes

One cluster and one Chromium on three cores of a busy machine, with 20 captions for each row. The cells are the least, median and most milliseconds from the call.

| Interface | Text | Answer | On the watch page |
|---|---|---|---|
| API | 20 bytes | 6, 124, 203 | 2,063, 2,228, 2,425 |
| API | 512 bytes | 8, 119, 199 | 2,293, 2,407, 2,485 |
| Command | 20 bytes | 35, 137, 231 | 2,319, 2,419, 2,510 |
| Command | 512 bytes | 43, 141, 232 | 2,329, 2,421, 2,511 |

The answer waits for the next record, which is 100 ms on average. The page played 2.8 s behind the capture, so a caption is about 0.4 s ahead of the frame of its request.
With the writer killed among 48 captions, each was confirmed within 211 ms and recorded once. A replay's 53 WebVTT files took 66 ms in sequence.

The first step added 265 bytes with Brotli to the page's 29,203, and a module of 6.4 kB. The search of a part without captions takes 0.05 ms for 60 kB, and 0.5 to 0.9 ms for 1 MB.
Playlists and parts of a show without captions have the same bytes as before.

## What was left out

- The rendition is declared from a broadcast's first caption, so that other channels pay nothing. A stock player that joined earlier has no track.
- A caption that waits for its start is not in etcd, unlike a cue. It is at most a minute of text, and the loss of two stores loses media too.
