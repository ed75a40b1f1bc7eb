# Receiving SRT

## Problem

The second release gave gosrt's connection to mediacommon's MPEG-TS reader. An independent check found five faults:

- Neither library reported a loss, so 18 of 20 outages became a held picture, and video resumed on delta frames.
- After congestion, the stream stayed 0.7 s late for 18 s. gosrt's drift tracer had taken the queue for clock drift.
- The reader took the first tables as final, and waited forever for declared audio.
- astits holds the packets of every PID until the next payload starts. Null packets never start one, so a node grew by 2 GiB in 180 s.
- Every handshake cost a goroutine, a key check and a log line. A flood without a key locked 7 of 8 hosts out.

All figures below are for libsrt sending 1.2 Mbit/s with a keyframe every 2 s, through a modelled bottleneck with a queue of
256 KiB. The machine was shared, with load averages of 45 to 155 on 26 cores.

## When to deliver a packet

SRT delivers each packet at its timestamp plus the latency, which gives a decoder an even stream. Nothing after this receiver
needs that: the normalizer dates frames by their timestamps, and players have their own buffer.

Median seconds from capture to listing, transcoded, in three alternating runs:

| Receiver | Clean link | 5% loss, 100 ms round trip | From 4 s after 16 s of congestion |
|---|---|---|---|
| gosrt 0.14 (commit bfba07e) | 0.94 to 0.95 | 0.97 | 1.60 to 1.63 |
| The same commit with gosrt 0.17 and `DriftTracer = false` | 0.94 to 0.95 | 0.97 | 0.93 to 0.94 |
| **Deliver when in order; wait only for a missing packet** | 0.43 to 0.44 | 0.50 to 0.54 | 0.43 to 0.47 |

Turning the tracer off is one line, but a sender whose clock is 200 ppm fast would then gain 0.7 s of delay an hour (computed), and the dates
would not show it. gosrt has no option to deliver early. The node therefore keeps gosrt's packet formats, cookies and
encryption, and has its own listener and receiver of about 700 lines. They omit forward error correction, which gosrt negotiated.

Owning the socket also made the guards simple. A conclusion costs one hash and a cache lookup before it is charged to its
channel's rate, or to one rate for all unknown keys. A limit per address was rejected, because phones share addresses.

| Offender, one run each | Before | Now |
|---|---|---|
| 50 Mbit/s of null packets for 180 s | 2 GiB of growth | A peak of 57 MiB, from 41; the channel is healthy |
| Handshakes without a key for 40 s | 2 cores, 771 MiB, 30 MB of log, 1 of 8 hosts connects | 0.5 cores, 73 MiB, 51 kB, 8 of 8; the sender reached 14,000 a second of its 30,000 |

## An uplink that is too slow

Once losses were marked, a steady 80% uplink showed no picture at all. A live SRT sender has no congestion control, so the queue
drops a part of every keyframe. The queue also holds 2 s, and the sender discards packets after 1 s, so nothing can be retransmitted.
Choosing better which packets to request cannot help with that.

The receiver has one control: the free buffer that each acknowledgement reports. Setting it to what arrived in the last
round trip plus 200 ms moves the backlog to the sender, where nothing is lost. The handshake reports a latency of 8 s, so that
the sender keeps it. No message makes a sender skip, so at 4 s of backlog the window opens briefly, and the uplink's queue drops most of it.

Frames listed, and the longest time without a new picture; passed through, one run each, side by side:

| Uplink | No window (commit acba89b) | Always a window (commit d8f1281) | A window after recurring loss (commit 6e097ef) |
|---|---|---|---|
| Steady 80% | 16%, 33.0 s | 72%, 3.5 s | 75%, 2.8 s |
| Steady 92% | 35%, 23.9 s | 89%, 1.5 s | 82%, 2.5 s |
| A 4 s stall, then 110% | 88%, 4.5 s | 84%, 5.7 s | 88%, 3.1 s |
| 16 s at 30% | 66%, 8.0 s | 69%, 4.8 s | 67%, 8.0 s |
| 18 recorded traces, scaled to 1.5 to 4 Mbit/s | 89.7%, 9.3 s | 92.5%, 9.8 s | 90.9%, 6.5 s |
| Their frames listed within 1.5 s | 84.3% | 83.1% | 84.2% |

The permanent window was the first guess. It mistook a 2 s step in delay for a queue and listed no part for 8.3 s, against
1.5 s now, and it slowed healthy hosts whenever the node lacked CPU to acknowledge. The window gives a late picture in place of
none; it gains no frame that is on time. Only libsrt was tried as the limited sender.

### With random loss too

A second check found almost no picture on a slow uplink that also lost 2% of its packets. The first guess, too short a wait
for retransmissions, was wrong: three more round trips listed 2 to 10%. A trace showed that none were sent. libsrt 1.5 prefers
new packets whenever it may drop old ones, and a limited sender always has new packets. The handshake now clears that flag.

Retransmissions ignore the window, so they then refilled the queue after each skip. The final receiver requests nothing that was
sent before the limit, skips at most once in 8 s of the stream, and limits a late sender at its first loss.

| Uplink, one run each | Commit 6e097ef | With the flag cleared | With skips 4 s apart | **Final** |
|---|---|---|---|---|
| Steady 80% | 76%, 4.2 s | 64%, 3.9 s | 71%, 3.7 s | 77%, 3.7 s |
| Steady 80%, 2% loss | 6%, 18.4 s | 55%, 3.1 s | 46%, 8.2 s | 55%, 3.4 s |
| Steady 66%, 2% loss | 5%, 8.8 s | 7%, 20.3 s | 36%, 4.3 s | 50%, 3.2 s |
| A 4 s stall, then 105% with 5% loss | 4%, 12.5 s | 78%, 5.5 s | 85%, 5.5 s | 88%, 5.5 s |

On the 18 traces the final receiver lists 92.2% of the frames, and 84.9% within 1.5 s; the longest time without a picture is 10.6 s.

## One queue for all senders

One goroutine read the port's only socket, and also answered handshakes. To see whether that matters, one sender sent induction handshakes of
64 bytes for 6 s, beside a host of 2 Mbit/s, while four new hosts tried to connect. Each cell is one run on a shared machine.

| Packets per second | One socket | **A connected socket for each accepted caller** |
|---|---|---|
| 50,000 | No loss; 4 new hosts connect | No loss; 4 connect |
| 200,000 | 3 s of gaps; 4 connect | No loss, parts 216 ms apart; 3 connect |
| 1,000,000 | 3 s of gaps; 2 connect | No loss, parts 220 ms apart; 1 connects |

The kernel drops packets of a full socket whoever sent them, so more readers would only have raised the rate that is needed. Several unconnected sockets were not
built either, because the flood would still hit the hosts that share its hash. The listener sets `SO_REUSEPORT` only after it is bound, so a second node on the same
port still fails to start. Sources that flood the remaining queue [get their own](bugs/security-10-budgets-of-one-client.md#a-flood-of-the-srt-port).

## MPEG-TS

astits still parses tables and PES packets, but sees only the PIDs in use. Continuity counters have four bits and
cannot show every loss, so the receiver's sequence numbers decide. Any lost packet counts as lost video, although it may have held only audio.

The first video waits up to 1 s for audio that the program declares. ffmpeg multiplexes audio late, and without that wait its
streams would start with a change of format.

The first end-to-end test of padding could not fail. ffmpeg's null packets all have the same continuity counter, and only ones that count were accumulated.
With those, 7 s at 50 Mbit/s grow the live heap of bfba07e by 62 MB, and the present one by under 1 MB.

## The resulting rules

This is the state at `27bc0500`.

On an uplink that is slower than the stream, SRT alone would lose a part of every keyframe. After such losses, the node
therefore limits the encoder to the rate that arrives. Viewers then see about 8 s of video at a time, several seconds late, with
skips between. To allow this, the node tells every encoder a latency of at least 8 s, which adds no delay.

The node reads the first program of the MPEG-TS stream that has video, whose tracks and PIDs may change at any time. It never moves
on from a program that has had video. A `discontinuity_indicator` in the video starts a discontinuity. Packets must
have 188 bytes. The node uses the encoder's forward error correction (`packetfilter=fec`) if a group has at most 256 packets.
It does not use bonding.

Each connected host has its own queue in the kernel, so a flood at the port does not disturb a running show. On Linux, up to 64 flooding
addresses and 64 of their ports get their own queues too. Some attempts of new hosts fail if they still share a queue with 200,000 packets a second.
