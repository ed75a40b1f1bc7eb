# Serving recordings

**Problem.** Rewind, replay, clips and thumbnails have to come from the archive's index, in stock players and in the watch page, for shows of 12 hours.
They must cost live viewers nothing, and no memory may grow with a show.

## What a player reads

The media playlist of 12 hours has 43,200 segments and 1.3 MB. The browser player therefore reads a minute of the index at a time, as JSON, with the init sections and the
cues in it. A seek is one request for that and one for a segment, of the highest rung that arrives within 0.25 s. At 3 Mbit/s and 60 ms it took 0.35 s at the median and 0.40 s at p95.
Two round trips and 37 kB need 0.22 s. A seek appends behind the buffer instead of replacing the source, so the old picture stays meanwhile.

Stock players get the whole playlist. Each line of this table was a failure of a real client.

| First version | What happened | Now |
|---|---|---|
| The host's last absence is listed as gaps | hls.js and Shaka never reported the end | A final playlist leaves it out. A browser plays that of a growing one [as gray media](bugs/media-604-clips-and-replays-in-players.md). |
| `PLAYLIST-TYPE:EVENT` | Shaka 5 started at the live edge, reached the end of the list, and stayed there for good although the list grew. Its element kept the old duration. | No type while it grows. Shaka then takes the list for a sliding window, and skips 5 s if it starts at the beginning. |
| `EXT-X-START:TIME-OFFSET=0` | Shaka ignores 0 | 0.001 |
| Backup variants for ffmpeg | It loads all of them, and logs an error for the second host | One edge |

`EVENT` was tried again together with `EXT-X-START`. Shaka 5.3.8 then showed every second, but after a seek to the end of its range it stayed there for the remaining 48 s of the run.
hls.js 1.7.4 that waits before two marked gaps aborts its request for the segment after them, and continues with the next one (3 of 3 pages).

A clip by cue first took the cue's dates from the state that the request found, which is up to 3 s old. Right after a deal of 10 minutes sold out, the answer was 409 with a
`Retry-After` of 10 minutes, and right after its start 404. Such a request now waits until the recording reaches its own arrival, and reads the cue again from each state.
On a running show, an unknown cue's 404 and a running deal's 409 take up to 3 s in return.

ffmpeg keeps the first init section of a playlist. Its segments therefore carry their parameter sets, under other names, if those change or still can. All others get the bytes that were broadcast.

A segment that was cut short can be replaced by a longer one from the other archiver. A checksum in each name would make the playlist incompressible, so a name has the
duration instead, unless that is 1 s.

## MP4

A file with one sample table needs every fragment before its first byte, and memory for every sample. A fragmented one needs only the sizes, which the index has. It has
a length, byte ranges and a `sidx` box before any media is read: 6 ms to the first byte of 60 s. At most 16,384 checkpoints serve as both that box and the map for ranges.

The first version parsed each fragment and wrote it again, which gives the listed size only while the writer is unchanged. The second patched the parts in place, with several
in one `sidx` reference, and [seeks skipped them](bugs/media-604-clips-and-replays-in-players.md). Each group of pictures is now joined into one fragment, whose `mdat` box is padded to the listed size.
Two other layouts were rejected from what is known of ffmpeg's demuxer, and not built. With a reference for each segment, a seek lands in a fragment without a keyframe. With a run for each part, which would
interleave the audio, a backward seek misplaces samples.

A change of the audio format is refused with its date. From their formats, neither alternative is right in ffmpeg, and they were not built: it ignores a fragment's sample description, and plays one of two tracks.

## Thumbnails

The archive has no pictures, so an edge decodes the exact frame with ffmpeg, in 0.18 s. The pure Go decoder `Eyevinn/hi264` reads only the first slice of a keyframe, by its source, and
low-latency encoders send several. At niceness 19 a thumbnail on a busy core exceeded the timeout of 10 s, so it is 10. The seek bar asks for at most 64 dates and the deals', the same for all viewers.

## After live work

A request waits in its worker's queue before anything is read for it. Each tick adds to an allowance what the worker and its link had spare, less a reserve. Admission does not know about it.
With 40% of 2,000 to 5,000 viewers rewinding in one instant, live deal reach fell by at most 0.13 points over 30 s, in nine pairs of runs.

The allowance pays for a response in advance and again when it is measured, so recordings get half of what is free. On a full edge that means the lowest rungs. Commit c5099e7c counted each byte once, up to 85% of the link.
With 200 viewers on two links of 300 Mbit/s, in one pair of runs each on a shared core:

| | Rewinders' segments | Their stall ratio | 503s | Loss of live deal reach |
|---|---|---|---|---|
| Half of the free link | 63 kB | 14% | 83 | 0.12 points |
| Up to 85% | 120 kB | 24% | 195 | 0.27 points |

It was undone. Players took higher rungs that they could not keep while live viewers stepped up. A bitrate ceiling for replays is untried.

## The page

The replay's player, its controls and their styles are a module of 8.6 kB that loads at the first click, key or movement of the mouse. A swipe loads nothing, so a feed costs the archive no read.
The page grew by 1.35 kB at first. Moving the controls into the module and shortening internal property names took 1.7 kB off it.

`getCues` is empty during a replay, and `getPastCues` has no countdown. A flag on the usual cues would have let every existing shop page show an old price as an offer.

Deals were up to a frame early or late while they followed `currentTime`. They now follow the presented frame, less the delay of B-frames, and are rendered after all frame callbacks. The test
reads each frame's index from its pixels, and allows no difference.

Chromium and Firefox hold the picture with a rate of 0 until the target has arrived. With that, and a seek before its first frame, WebKitGTK blocked the page. It now gets neither.

Three faults showed late. A segment with other tracks replaced the source at once, and with it ten buffered seconds. A segment that retention had removed ended the replay. And on busy cores a seek showed
one old frame, because delayed B-frames covered the target's time before its part was appended.

## Further measurements

These were the current figures at `27bc0500`.

`go test -tags e2e ./e2e/replay -v -run 'LongShow|FollowTheShow'` measures these on three cores, with a directory as the store. A remote store adds up to four
reads to a first seek. The long show has the index of 12 hours, five rungs and 500 deals, but media only around the seeks. Chromium plays it through the packet-level shaper.

| Time | Result |
|---|---|
| From `seek` to its frame, at 3 Mbit/s and 60 ms, 40 seeks | p50 0.35 s, p95 0.40 s; 0.56 s for the first |
| A clip of 60 s at 1080p, 38 MB | First byte after 6 ms, last after 0.57 s |
| A thumbnail that no edge has yet | 0.18 s |
| The media playlist of 12 hours, 1.3 MB before gzip | 0.14 s, or 0.03 s once the index is cached |
| From a moment to its clip | 0.7 to 3.3 s |
| From the end of a show to its complete replay | 0.15 s |

In `scenarios/rewind.yaml`, 40% of a channel's viewers rewind in one instant, on new TLS connections. These runs had two edges of one worker each and the
reference mix. Each was paired with a run in which those viewers leave, and the ranges are of three pairs.

| Viewers | The edges before the rewind | Loss of live deal reach over 30 s, in points | Over the first 10 s | Rewinders' first segment, p50 | Their bitrate and stall ratio |
|---|---|---|---|---|---|
| 2,500 | 45% busy | 0.02 to 0.06 | 0.01 to 0.15 | 1.1 to 1.4 s | 2.5 Mbit/s, 1.6 to 1.7% |
| 5,000 | 75% busy, with a ceiling | -0.01 to 0.13 | 0 to 0.15 | 1.7 to 1.9 s | 0.4 to 0.7 Mbit/s, 2.5 to 4.1% |
| 2,000 | At their `--max-egress-mbps` of 3,000 | -0.04 to 0.07 | -0.24 to 0.10 | 1.1 to 2.7 s | 0.4 to 0.5 Mbit/s, 2.5 to 6.8% |
