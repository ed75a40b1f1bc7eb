# A TCP model that is cheap enough for millions of viewers

## Problem

The player is tuned in virtual time, and the load generator must shape thousands of viewers per core. Both need to
know when each byte reaches a phone. Most avoidable misses happen in the seconds after an outage, which TCP decides:
the queue that must drain, the retransmission backoff, the collapsed window. A fluid model has none of these. The
target was 0.5 points of deal reach and 10% of bitrate against the kernel per trace set, at a few microseconds per part.

## Design

- **One path for both shapers.** `shaper.Path` answers "when does this packet arrive?". The TUN device asks it for
  real packets, and the model for its own. Any difference between them is therefore a difference in TCP.
- **A packet's fate is known when it is sent.** The queue is a position on the trace's cumulative capacity, the path
  never reorders, and acknowledgements are never lost. So a link needs no events, bursts are acknowledged in order,
  and RACK reduces to "everything before an acknowledged burst that did not arrive is lost". After a timeout nothing
  has to be marked: if the next acknowledgement is for an earlier burst, the timeout was spurious.
- **The real algorithms, on bursts.** We wrote BBR and CUBIC from their specifications and Linux's behaviour, with no
  fitted constant. A burst ends at the first and the last packet of each response, because those are the times that
  a player measures.

## How large may a burst be?

All 310 traces in `simulate`. The cost is `BenchmarkPart` (one playlist and one 70 kB part), on a shared machine.

| Burst limit | Cost per part | Our player | hls.js baseline |
|---|--:|---|---|
| Single packets or pairs (1 ms) | 16.8 µs | 94.71%, 3,176 kbit/s | 36.8%, 2,945 kbit/s |
| **20 ms and a quarter of the window** | 1.3 µs | 94.78%, 3,170 | 35.4%, 2,928 |
| 40 ms and half of the window | 0.8 µs | 94.73%, 3,159 | 35.8%, 2,791 |
| 80 ms and half of the window | 1.0 µs | 94.74%, 3,134 | 35.7%, 2,717 |

Our player hardly notices, but coarse bursts cost the hls.js baseline 5 to 8% of its bitrate, which would flatter us.
We kept 20 ms. On a machine full of shaped viewers, the model and the accounting take 14% of the CPU, mostly in cache
misses, so coarser bursts would save little there.

## Calibration, and what it found

We first compared TCP alone (`e2e/calibration`): a part every 200 ms at 60% of each trace's capacity, for 100 s.
The figure is the share of parts that arrive within 2 s, with BBR.

| Set | Kernel | First model | After the fix |
|---|--:|--:|--:|
| `ghent-4g` | 97.02% | 96.72% | 97.02% |
| `lumos-5g` | 95.14% | 94.60% | 94.75% |
| `mahimahi-3g-4g` | 84.59% | 83.43% | 84.73% |
| `norway-3g` | 72.89% | 72.89% | 73.26% |
| `nyu-mets-4g` | 92.56% | 92.22% | 92.58% |
| `ucc-5g` | 90.88% | 89.90% | 90.69% |

CUBIC agreed within 0.3 points at once. For BBR, the traces with the largest differences showed the model crawling
for 8 s after an outage that the kernel left at once. To end PROBE_RTT "after one round trip", we had waited for the
latest RTT sample, which after an outage is the outage's length. It now waits for a round of packets. The same commit
added the kernel's pacing credit; we did not measure the two separately. Most of the remaining `lumos-5g` difference
is one trace, in which the last doubling of the timeout fell just before or just after the end of a 27 s outage.

With the player on top, the first full comparison was within 0.07 points and 1.3% on every set. Three other seeds move
the model's own figures by up to 0.3 points on the smallest set. Over TLS the first model was wrong, and so was the
edge (tls-records.md). docs/testing/simulation.md has the current tables.

## What real TCP does that we had not expected

- **The client times out too.** Its requests are not lost, but their acknowledgements are. About 0.6 s into an outage
  its window is one packet, so cancels and requests for a lower rung reach the edge only afterwards.
- **Two kinds of outage.** After zero bandwidth, the connection resumes at once, but first delivers its stale queue.
  After total loss, the queue is empty, but the backoff can keep it silent for as long again as the outage.
- **`TCP_NOTSENT_LOWAT` is coarse.** The kernel checks it once per buffer of up to 64 kB, so a limit of 16 KiB still
  accepts a whole 480p part.

The first and the last are from our knowledge of Linux's source; we checked them only through the totals above.

## Crowds

5,000 viewers on one link take 122 s of one core for 120 s, and 500 take 5 s: 2.4 times the cost per viewer. The queue
needs all packets in order of time, so successive events belong to different viewers, and the profile is cache misses.
Huge pages gave 21.7 and 21.7 s against 20.5 and 28.4 s, which is noise. Splitting the link into independent slices
would be faster, but is no longer one queue. We tune on small crowds and confirm on large ones. The size matters:
with one early player, 500 viewers switched 26 times a minute and 5,000 only 10 times.

## Calibration

These runs used the first release's player or its predecessors. Each real-time figure is one run, on six to twelve cores of a 32-core AMD EPYC virtual machine that had other load.
The edges use BBR.

### Reference traces

Each model's difference from the packet-level figures of `scenarios/replay-packet.yaml` with seed 1,
in points of deal reach and in bitrate. The column for `shaper: stream` on sockets compares two runs of an earlier
player.

| Set | Stream level on sockets | `simulate` |
|---|---|---|
| `ghent-4g` | +0.04, +1.6% | +0.06, +0.8% |
| `lumos-5g` | -0.07, +1.1% | -0.01, 0.0% |
| `mahimahi-3g-4g` | +0.02, -3.4% | +0.12, -0.2% |
| `norway-3g` | -0.04, +0.5% | -0.09, -0.7% |
| `nyu-mets-4g` | -0.08, -0.8% | +0.01, +0.3% |
| `ucc-5g` | 0.00, +0.1% | +0.07, +0.2% |
| Reference mix | -0.03, +0.4% | +0.02, +0.3% |

With `protocol: http2-tls`, the first 200 s of the three slowest sets agree within 0.2 points and 2.3%.

`go test -tags e2e ./e2e/calibration` compares TCP alone with the kernel, for BBR and CUBIC, on synthetic traces.

### A shared link

`scenarios/crowd-packet.yaml` with a quarter of its viewers and capacity: 500 viewers on 500 and then 300 Mbit/s. At
its full 2,000 viewers, the packet-level shaper was late on twelve shared cores, so that size is not calibrated.
These runs used an earlier player.

| Player | Instrument | Deal reach | kbit/s | Peak stalled | Peak step-ups | Switches/min | Jain's index | Dropped |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Ours | Packet level | 99.94% | 718 | 0.6% | 13.8% | 6.9 | 0.66 | 1.3% |
| | `simulate` | 99.97% | 722 | 0.6% | 12.4% | 5.8 | 0.68 | 1.6% |
| hls.js baseline | Packet level | 0.4% | 686 | 75% | 21.8% | 9.3 | 0.39 | 1.4% |
| | `simulate` | 0.8% | 708 | 54% | 11.2% | 3.6 | 0.30 | 0.4% |

On a link that is overloaded permanently, the model understates loss and oscillation.

### The hls.js baseline

hls.js 1.7.4 in Chromium through the packet-level shaper, against `--abr hlsjs` in `simulate`: the first 120 s of 20
reference traces with equal weights, over TLS. The ceiling is 93.8%.

```sh
go test -tags e2e -v -run HLSJS ./e2e/calibration -args -traces "$PWD/traces" -duration 120s
```

| Settings | Player | Deal reach | kbit/s | Median latency | Mean stall ratio |
|---|---|--:|--:|--:|--:|
| Defaults | Chromium | 8.5% | 2,946 | 5.3 s | 9.7% |
| | Baseline | 39.0% | 3,157 | 3.2 s | 12.9% |
| Catch-up at 1.1x, a seek at 1.5 s of drift | Chromium | 64.3% | 2,863 | 1.9 s | 27.1% |
| | Baseline | 78.1% | 3,049 | 1.9 s | 16.7% |

The baseline's bitrate is 7% high, and its deal reach is well above the real player's, so a comparison with it favours
hls.js. Its one disadvantage is more stall time with the defaults, on the 3G traces.

## What the model covers

This is the state at `27bc0500`.

`simulate` and `shaper: stream` use a model of TCP. It runs TCP's algorithms on bursts of up to 20 ms of packets, and on single packets
wherever the viewer's own link could lose one. A shared link drops whole bursts.

| Modelled | Not modelled |
|---|---|
| TCP and TLS 1.3 handshakes, repeated SYNs | TLS session resumption, DNS |
| IP, TCP, TLS and HTTP/2 overhead; delivery in whole TLS records | Receive windows, HTTP/2 flow control, delayed acknowledgements |
| BBR version 1 with pacing and policer detection; CUBIC; slow start | Uplink bandwidth |
| RACK, tail loss probes, timeouts with backoff up to the edge's 2 s, head-of-line blocking | The parallel connections of HTTP/1.1, which are treated as one |
| The client's own timeout, which holds back requests and cancels in an outage | The edge's idle and write timeouts |
| The socket's unsent bytes, which a cancel cannot remove and a playlist cannot overtake, and the edge's bound on them | |

Under `bench`, the load generator sends each request when the model says that it reaches the edge, and reads the
response at once. The model then decides when the player sees each byte. A playlist's send time is when the modelled
socket accepts it, so a late load generator looks like a late edge.

Both shapers ask the same code when a packet arrives. Queues are drop-tail. At zero bandwidth packets wait; a lost
packet still uses capacity. Loss applies to the downlink only, so a round trip meets it once. A falling RTT never
reorders packets. All of a viewer's connections share its queue.

| Flag | Effect |
|---|---|
| `--edge-jitter D` | Each part and its playlist leave the edge late by an exponentially distributed time with mean D, or 2D for a keyframe, drawn per viewer. Requests are read D/2 late on average. 50 ms gives a p99 near 300 ms. |
| `--client-jitter D` | They are later again by a uniformly distributed time up to D, which the edge's send time does not include. |

`simulate --client browser`, or a scenario with `client: browser`, adds the costs of playing in Chromium. The player uses TLS, and a
seek takes 40 ms. Playback stops when only 80 ms is buffered, and resumes at 260 ms. There is one socket per server, which the player
cannot replace. A real Chromium recovers sooner from its first long outage than this model does. The model also leaves out the download of
the page, and never closes an idle socket.

The model is compared with recorded figures of the kernel, and with a new measurement. A machine that lacks CPU
invalidates that measurement, which then only has to be no faster than the model. Only the lateness of a plain timer decides
this, and `-v` then prints `INVALID MEASUREMENT`.

## How recordings become traces

This is the state at `27bc0500`.

| Format | Sets | Content | Conversion |
|---|---|---|---|
| `sabre` | `ghent-4g`, `norway-3g` | JSON array of `duration_ms`, `bandwidth_kbps`, `latency_ms` | `latency_ms` becomes the RTT. In these sets it is a constant, so use `--ping`. |
| `mahimahi` | `mahimahi-3g-4g` | One time in ms per 1,500-byte packet | Bins of 100 ms |
| `iperf` | `nyu-mets-4g` | `4.72,Mbits/sec`, one line per second | The unit may change by line. |
| `lumos` | `lumos-5g` | Time in s and rate in Mbit/s | |
| `gnettrack` | `ucc-5g` | G-NetTrack Pro CSV | RTT and loss come from the nearest ping result. The logger pauses its download for each ping, so rows from 2 s before to 1 s after a result, and before the first, are removed. |
| `csv` | | The format above | Normalizes a file, or adds `--ping` or `--window`. |

| Flag | Effect |
|---|---|
| `--ping LOG` | Replaces RTT and loss with the output of one run of Linux's `ping -i 0.2`. Repeat it to join logs into one circular series, which each recording enters at another probe. A missing `icmp_seq` is a loss. The first and last five probes of a log are dropped. |
| `--rtt 60ms` | The RTT of a recording that has none. The command says when it applies. |
| `--window 5m` | Writes `<recording>_w00.csv` and so on, and drops a remainder under 40% of the window. |
| `--output-dir D` | Writes files, and never replaces one with other content. Without it, the trace goes to standard output. |
