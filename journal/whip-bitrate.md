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

The shaper's outages block only the uplink, which favours a controller at the receiver. With a link of 2.5 Mbit/s that fails
after every 8 s:

| Outage | Receiver, if its reports get through | Receiver, if they do not | Browser's controller, if they do not |
|---|---|---|---|
| 1 s | 99.5% | 98.1% | 93.2% |
| 4 s (ceiling 76.1%) | 71.5% | 63.8% | 60.0% |

The browser's loss-based limit still applies, and is the only reaction to a link that drops packets without queueing them. It also
reacts to random loss: 10 s of 20% loss took the bitrate down to 100 kbit/s, from which it rose by 8% a second.

## What remains

The aim was to come within 4 points of the ceiling. [The held-out result](../docs/measurements.md#hosts-on-mobile-uplinks) is 4.8
points below it. An earlier run on a busy machine was 4.2 points below; there Chromium's own controller had 83.8%, SRT 71.9% and RTMP 65.9%.

One to two points are lost on every trace, the perfect ones too, because Chromium does not encode every frame of the noisy test
scene. CPU shortage was the first guess, but an idle machine lost more. Most of the rest is on the few traces whose
capacity collapses for many seconds. What was sent before the collapse then waits in the modem's queue, which no sender can recall.
