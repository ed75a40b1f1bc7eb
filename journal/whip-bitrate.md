# Who chooses a browser host's bitrate and resolution

## The problem

A browser's congestion controller is made for calls. On mobile traces with a mean of about 2.7 Mbit/s it sent 0.6 to 0.8 Mbit/s,
and still dropped frames whenever the round trip rose. A show has about 1.2 s for its uplink, and a frame that arrives 400 ms
late is as good as any other.

## Method

Chromium sent hand-held 720p footage through the packet-level shaper to the receiver alone, on 12 traces of the tuning half,
scaled to means of 1.5 to 4 Mbit/s, for 50 s each. The figure is the share of frames that arrived within 1.2 s. An ideal sender of
300 kbit/s gets 99.2%. Each row is one run on a machine that was often overloaded, which hurts VP8 most, because it is the slower encoder.
The first three rows divide by 30 frames/s, and the others by the frames that the camera delivered, which were up to 2% fewer.

| Codec | Bitrate chosen by | Resolution chosen by | Frames | kbit/s |
|---|---|---|---|---|
| VP8 | Browser | Browser | 75.9% | 610 |
| VP8 | Browser, with `x-google-min-bitrate=500` and a start at 1,500 | Browser | 71.5% | 561 |
| H.264 | The same | Browser | 88.4% | 772 |
| H.264 | Browser, with a start at 1,500 | Page | 88.7% | 829 |
| VP8 | Receiver | Browser | 87.2% | 899 |
| H.264 | Receiver | Browser | 92.9% | 1,126 |
| **H.264** | **Receiver** | **Page** | **96.3%** | **1,206** |

Commit 4acebe2 has the answer that leaves the bitrate to the browser. That path remains for senders that do not offer `goog-remb`.

## The receiver's controller

If the answer omits transport-wide feedback, libwebrtc runs neither its delay-based controller nor its congestion window, and a
REMB message sets its bitrate at once. The receiver also knows more than the sender: it notices an outage while it lasts, and it
sees the link's full rate while a queue drains.

The parameters were chosen in a throwaway model without packet loss, on all 162 tuning traces for 120 s each. The base has a queue
limit of 150 ms, a utilization of 0.7, a drain time of 1 s, growth of 20% a second and a floor of 150 kbit/s. Each row changes one.

| Modelled sender | Frames within 1.15 s | kbit/s on time |
|---|---|---|
| Fixed 240, 1,200 and 1,600 kbit/s | 91.5%, 76.2%, 70.8% | 221, 914, 1,133 |
| Base | 90.7% | 1,622 |
| Queue limit of 100, 250 and 400 ms | 91.1%, 89.4%, 87.4% | 1,575, 1,698, 1,745 |
| Utilization of 0.5 and 0.85 | 91.4%, 89.7% | 1,451, 1,741 |
| Drain time of 0.5 s, 2 s and 100 s | 91.0%, 90.2%, 88.2% | 1,559, 1,661, 1,714 |
| Growth of 5% and 40% | 91.6%, 90.0% | 1,150, 1,762 |
| Averaging over 0.15 and 0.6 s, not 0.3 s | 90.8%, 90.3% | 1,648, 1,607 |
| Floor of 100, 300 and 500 kbit/s | 91.3%, 87.9%, 84.3% | 1,614, 1,651, 1,671 |

Only the floor matters much. The product has a queue limit of 100 ms and a floor of 100 kbit/s. In Chromium, on the two worst
tuning traces tried, a floor of 50 kbit/s lost about one point, because the encoder then skips frames. Audio packets of 40 ms did not make up for that.

## The page's resolution

Chromium lowers its resolution by one step about every 5 s. After a fall to 120 kbit/s it sent 5 frames/s at 540p. The page now
reads the encoder's target bitrate ten times a second, and scales at once. That is worth 3.4 points with the receiver's controller,
and nothing with the browser's. Chromium also began every session at 540p or less, and was still there after 15 s on a 5 Mbit/s
link. The resolution is therefore fixed before the first frame; fixing it 100 ms later cost each session its top rung for up to a second.

## What it costs

In the runs above, the shaper's outages blocked only the uplink, which favours a controller at the receiver. With a link of 2.5 Mbit/s that fails
after every 8 s:

| Outage | Receiver, if its reports get through | Receiver, if they do not | Browser's controller, if they do not |
|---|---|---|---|
| 1 s | 99.5% | 98.1% | 93.2% |
| 4 s (ceiling 76.1%) | 71.5% | 63.8% | 60.0% |

The browser's loss-based limit still applies, and is the only reaction to a link that drops packets without queueing them. It also
reacts to random loss: 10 s of 20% loss took the bitrate down to 100 kbit/s, from which it rose by 8% a second.

## The comparison was unfair in three ways

The first held-out result was 89.7% of frames listed within 1.5 s, 4.8 points under a ceiling that ignores packet loss. The aim is 4 points.

| Flaw | Correction | Effect |
|---|---|---|
| Feedback reached the host during an outage. | A host's link has the trace's capacity in both directions, and total loss blocks both. | The table above. On 24 tuning traces the old controller was then 5.0 points under that same ceiling. |
| ffmpeg never drops a frame, and OBS does. | A sender that discards its queue at 0.7 s. | It gets 82.3% instead of 71.0%, which is more than Chromium's own controller gets. |
| Some recordings show an outage as total loss at full bandwidth, so the ceiling counted frames that nothing could deliver. | The ceiling uses the bandwidth of the packets that arrive, as the viewers' ceiling does. The benchmark reports both. | It is 0.6 points lower on the tuning traces, and 2.3 lower on the held-out ones. |

## Where the misses are

These are for the present design on 24 tuning traces of 60 s, through the whole cluster. The ceiling there is 96.6%.

| Frames | Points |
|---|---|
| Listed in time | 92.5 |
| Missing in runs of under 0.4 s. On a steady link, these are exactly the frames that the encoder's counter lacks. | 2.1 |
| Listed late | 1.3 |
| Missing in longer runs: lost, or skipped as a backlog | 4.2 |

The last two rows include the 3.4 points that no sender can avoid. The pipeline itself takes a median of 0.23 s from capture to listing.
A change of resolution restarts the transcoder only if the picture outgrows the ladder, or after a minute at another size.

The encoder's skips come from OpenH264's rate control, mostly at the cut with which the test scene repeats.

| On a steady link | Frames skipped |
|---|---|
| The test scene, which repeats after 2 s | 2.0 to 2.3% |
| With libwebrtc's frame dropper switched off by a field trial, which was the first suspect | 2.5% |
| With the degradation preference `maintain-framerate-and-resolution` | 1.7% |
| With two temporal layers, and with those and the content hint `detail` | 1.9%, 3.0% |
| The scene with a cut every 12 s, and every 50 s | 1.3%, 0.9% |
| Hand-held footage | 0 of 1,200 |

No setting of a page removed them. The benchmark keeps its scene, and takes footage as an option.

## Designs against the remaining misses

Each row is one run of Chromium on those 24 traces, and includes the rows above it. Two runs of the first row gave 92.1% both.

| Design | In time | kbit/s | Mean height | Keyframes a minute |
|---|---|---|---|---|
| The first controller (15498e3) | 92.1% | 1,245 | 479 | 12.6 |
| The rate of the last 40 ms when congested; growth of 10% plus 100 kbit/s a second; the page's own limit when feedback stops; 4 s and 40% of headroom before a higher resolution | 92.7% | 1,213 | 435 | 8.2 |
| A return to 70% of the mean rate when the queue has drained; 25% of headroom (b456cd0) | 92.5% | 1,260 | 447 | 9.6 |
| **1.5 s per level before a higher resolution; 500 ms for a repair; no repair of an outage (ce2f67f)** | **92.5%** | **1,297** | **472** | **10.8** |
| The same without the page's limit | 92.6% | 1,278 | 468 | 11.4 |

The second and third rows kept 180p for seconds at over 1 Mbit/s, which is a poor picture for a gain within the noise. The page's limit
gains nothing on these traces, whose collapses mostly leave a trickle. It stays because of complete outages: with 4 s of every 12 s blocked,
it gave 64.9% instead of 61.8%, and 7% of the frames were lost instead of 25%. That was one run on a busy machine.

**On 24 new held-out traces the gain did not repeat**: 89.7% against 89.6% for the first controller, run at the same time, with 6% more bitrate.

A throwaway model, with the shaper's link and an encoder that follows at once, shows each change by itself and why little is left.
It ran each tuning trace twice for 100 s.

| Modelled sender | Frames within 1.2 s | kbit/s on time |
|---|---|---|
| The first controller | 92.1% | 1,440 |
| With only the rate of the last 40 ms | 92.8% | 1,375 |
| With only the page's limit, after 400 and 150 ms | 92.3%, 92.4% | 1,432, 1,414 |
| With only the new growth | 92.0% | 1,462 |
| The present controller | 92.7% | 1,503 |
| With a queue limit of 60 ms | 93.0% | 1,377 |
| With 17 kbit/s less for audio and headers | 92.9% | 1,500 |
| With no video while the queue exceeds 0.6, 1.2 and 2 s | 91.7%, 92.5%, 92.7% | 1,490 to 1,500 |
| A constant 100 kbit/s, which no controller with this floor can beat | 93.7% | 95 |

## What remains

[The held-out result](../docs/reference/measurements.md#hosts-on-mobile-uplinks) is 4.5 points under the ceiling with the test scene, and 3.6 with
footage. Four of the 24 traces hold 2.4 of those points, and three of them were examined. On two, the link falls from megabits to between 0 and
300 kbit/s for 10 to 25 s. What was sent before the fall waits in the modem's queue, which no sender can recall, while the ceiling's sender knows the future
and never queues anything. The third has 20% loss with round trips of 0.6 to 2.3 s, so a repair cannot be in time. Forward error correction
might help there, and has not been tried.

## Further measurements

These are from commit `216c139` or earlier.

| Sender | Frames listed in time | Video kbit/s |
|---|---|---|
| Ceiling (computed): an ideal sender with no delay of its own | 94.2%, or 96.5% if no packet were lost | 300 |
| **The host page, in Chromium** | **89.7%** | 1,369 |
| The same, with hand-held footage in place of the test scene | 90.7% | 1,324 |
| The host page with Chromium's own choice of bitrate and resolution | 80.6% | 1,135 |
| ffmpeg over RTMP, dropping a backlog of 0.7 s as OBS does, without audio | 82.3% | 1,200, fixed |
| ffmpeg over SRT | 73.9% | 1,200, fixed |
| ffmpeg over RTMP, dropping nothing | 71.0% | 1,200, fixed |

The host page is 4.5 points under the ceiling, and so misses its target of 4. Chromium's software encoder skips 1 to 2% of the test scene's frames on any
link. Most of the rest is lost when a link collapses for many seconds: what was sent just before then delays all that follows.
The journal has the breakdown.

The next table has four runs of the host page on a busy machine, with a steady 5 Mbit/s link, a round trip of 50 ms and the default ladder.

| Quantity | Figure |
|---|---|
| From "Go live" to the first 720p part | 1.5 to 1.6 s |
| Error of the dates, from the first frame on | Median 3 to 5 ms, and at most 15 ms |
| Longest interval between parts when the host's address changes | 1.1 to 1.4 s |
| The same when its ingest node is killed or paused | 1.1 to 1.3 s |
| The same when the channel's writer is killed | 0.22 to 0.29 s, and no frame is lost |

As root: `go test -tags e2e ./e2e/host -run '^$' -bench 'Uplinks|HostPage' -benchtime 1x -v -uplink-traces DIRECTORY`. For the footage, add
`-uplink-senders whip -uplink-camera '-r 30 -i cockatoo.mp4'`, with the path of that sample from the imageio project (Debian's `python3-imageio`).

The SRT sender in the comparison encoded 720p with these options:

```sh
ffmpeg -re -i input.mp4 -c:v libx264 -preset superfast -tune zerolatency -pix_fmt yuv420p -g 30 \
  -b:v 1200k -maxrate 1200k -bufsize 1200k -c:a aac -b:a 48k \
  -flush_packets 1 -f mpegts -pes_payload_size 0 "srt://127.0.0.1:8420?streamid=$KEY"
```

Only ffmpeg and Chromium took part in the comparison, and ffmpeg ran with these settings alone. It imitated the dropping of OBS, with a small
socket buffer. OBS itself has not been run on a mobile uplink or over WHIP.
No phone app, no real phone and no encoder's own adaptive bitrate over SRT or RTMP has been run.
