# Timing the new features

**Problem.** Recording, moderation, labels, outputs, pathways and regions were each timed at the size that their tests use. Does any of them grow faster than its job, or cut off its answer, at a size that nobody tuned on?

## Method

`vaselka up --channels 1` ran on commit `efdd9f3b` with playback keys, two CDN names and a directory as the store, in a network namespace. Its 16 nodes, the clients and Chromium had two cores, **which were shared with unrelated unit tests**.
The region commands ran on `up --regions 2`. A Python script timed each request and command one to three times, and the tables have the range. A command's own start takes about 35 ms.

Recordings were written with `archive.Recording.Append`, from one second of 144p H.264 that repeats, and copied into the store without their reviews. So the indexes have their real size, and the media is small.
The 3,000 channels were not live. A remote store was not timed, and pays a round trip for every 16 broadcasts or 32 pages.

## Results

Times are in milliseconds. A read that must be current probes etcd, and probes are at least 100 ms apart, so back-to-back reads take that long at any size.

| Operation | Small | API | Command | Large | API | Command |
|---|---|--:|--:|---|--:|--:|
| List channels | 6 | 3 to 101 | 100 to 105 | 3,006 | 20 to 121 | 164 to 195 |
| Filter them by label | | 97 to 102 | 101 to 107 | | 6 to 103 | 101 to 105 |
| Usage of all | 1 with a history | 1 to 2 | 33 to 40 | 3,006, with 17,000 broadcasts | 181 to 220 a page | 757 to 920 |
| The same by label; by hour | | | 40 to 102; 29 to 42 | | | 362 to 397; 1,155 to 1,309 |
| Archived channels | | | 30 to 104 | | | 393 to 401 |
| A channel's broadcasts | 1 | 2 to 3 | 37 to 41 | 100 of 2,000 | 8 | 54 to 64 |
| Its usage | | | 32 to 37 | 2,000 | | 115 to 143 |
| Change its retention | | 11 | 46 | | 890 | 1,004 |
| Suspend it; delete a broadcast | | | 2,151; 40 | | | 2,157; 44 |
| Show a broadcast | 15 revisions | 2 to 3 | 39 | 12,960 | 110 to 200 | 577 |
| | | | | 72,000 | 523 to 615 | 2,609 |
| | | | | 288,000 | **2,287 to 2,822** | **8,237** |
| Hold it, before the change below | | | 46 to 55 | 288,000 | | **3,823 to 4,094** |
| Revoke a viewer | None revoked | 2,117 | 2,155 | 5,000 revoked | 2,118 | 2,163 |
| List them | 2 | 2 to 4 | 41 to 55 | | 49 to 78 | 143 to 151 |
| Issue a token; readmit | | 2 to 5 | 31 to 43; 46 | | 2 to 3 | 34 to 45; 43 |
| Add an RTMP output; until it is live | The first | | 142; 460 | The tenth | | 52; 500 |
| List outputs; delete one | 1 | 99 to 101 | 99 to 115; 993 | 10 | 98 to 101 | 100 to 107; 868 |
| Set pathway weights | 6 channels | 9 to 11 | 44 to 52 | 3,006 | 11 to 12 | 51 to 62 |
| List regions | 1 channel | 6 to 103 | 97 to 104 | 3,001 | 3 to 105 | 83 to 116 |
| Drain; resume a region, until the answer | | | 81; 88 | | | 96; 146 |

A suspension and a revocation wait out the bound for edges that are cut off. With 3,006 channels, the cluster page had its rows after 0.27 to 0.44 s, and filtered them in 4 to 14 ms.

| First request of a replay, in ms | 60 s, 3 deals | 12 h, 4,320 deals | 1 h, one lot of 72,000 bids | 4 h, 240 lots, 288,000 bids |
|---|--:|--:|--:|--:|
| The seek bar's data; a seek's index | 2; 2 | 29; 19 | 3; 4 | 6; 6 |
| The whole media playlist | 2 | 111 | 98 | 631 |
| A thumbnail | 121 | 101 | 99 | 122 |
| A clip of the last 60 s | 146 | 158 | 148 | 153 |
| The last kilobyte of the whole MP4 | 2 | 12 | 5 | 17 |
| The refusal of a range of 100 years | 1 | 1 | 1 | 1 |
| The page, from a link to its picture | 483 | 566 | 316 | 305 |
| Five seeks on the page | 57 to 116 | 38 to **336** | 41 to 76 | 33 to 71 |
| The page's animation frames a second | 61 | **16** | 61 | 61 |

No answer was cut off: the counts of channels, broadcasts, revisions, segments and revoked viewers were those that had been written, and paging gave each of 2,000 broadcasts once.

## What was changed

| Cause | Change | Before | After |
|---|---|--:|--:|
| A clip read through the replay cache, so one download filled it and evicted what others play. | A clip of over a quarter of the cache bypasses it. Each of its downloads then reads the store. | An edge grew from 79 to 537 MiB during a clip of 12 h and 303 MB | From 86 to 143 MiB, flat after the first sample at 22 s; the same bytes in the same 121 s |
| Every marker inherits the seek bar's position, so the browser restyled 4,320 of them whenever it advanced. | The bar draws one marker in each 400th of the show. Seeks still use all. | 16 frames a second, the longest 277 ms | 61, and 31 ms |
| The answer to a hold had every revision, which the command does not print. | It takes `cues=false`, as the list does, and the command sends that. | 3.8 to 4.1 s | 46 to 79 ms |

## What remains

- A control node builds a broadcast's revisions in memory. After the requests for 72,000 it had reached 329 MiB, and after those for 288,000, 881 MiB, from 100. That is linear, but about 11 times the response, in the process that runs etcd. Paging the revisions would bound it.
- An edge rose from 62 to 308 MiB while it served the three long shows, with two clips of an hour, before the change above. Its caches are bounded, but that of index pages by their count and not their size.
- Clips arrived at about 360 segments a second, which limits only low bitrates: an hour of 56 kbit/s takes 10 s.

## A takedown of thumbnails and replays

On `vaselka up` with a transcoded ffmpeg host, six clients polled the live thumbnail, the replay's playlist, and a replay's thumbnail and clip at the router and at the edge, every 20 ms.
In three shows on a busy machine, the last 200 came at most 0.08 s after `channel set --suspended` had started, and all ended with 403.
