# The packet-level shaper

## Problem

The TCP model needs a ground truth: the kernel's TCP, between real players and the real edge, with a trace per viewer.
The test kernels have no `netem`, and replaying 310 traces through `tc` would take thousands of changes per second.

## Options

| Option | Verdict |
|---|---|
| A proxy that delays bytes | Rejected on paper. TCP ends at the proxy, so there is no loss recovery and no backoff to measure. |
| A namespace per viewer, as in Mahimahi | Rejected on paper. It needs 2,000 namespaces and devices, and a socket must be created inside each. |
| Clients in one namespace, servers in the machine's, two TUN devices | Rejected on paper. It changes the machine's routes and needs root. |
| **One namespace, and a device that reflects** | Built. |

A client dials a virtual address, and the shaper turns `client -> virtual` into `virtual -> server`. The address
identifies the viewer, so the load generator and Chromium need only another address to dial. Only one address in the
sum changes, which makes both checksums an incremental update.

## A shaper that is late is a shared link

The first full run agreed with `simulate` on deal reach, but not on bitrate:

| Run, 310 traces | Packets over 20 ms late | Real TCP | `simulate` |
|---|--:|---|---|
| One channel, 120 s | 4.5% | 94.85%, 2,002 kbit/s | 95.25%, 3,111 kbit/s |
| The same, on six cores | 6.9% | 94.65%, 1,848 | 95.25%, 3,111 |
| 20 viewers on steady links | Under 1% | 100%, 4,323 | 100%, 4,330 |
| Eight channels, 40 s, a newer player | Under 1% | 95.57%, 3,061 | 95.64%, 3,078 |

We first blamed the busy machine, and supposed that jitter misled the player's estimator. Adding exponential jitter
of 4, 20 and 40 ms to the virtual edge moved the simulated bitrate from 3,172 to 3,166, 3,167 and 3,151 kbit/s, so that
was wrong, and we removed the option. The cause was the single channel: all 310 parts, up to 20 MB, reached the shaper
in the same instant, and its threads became a bottleneck that every player measured correctly. Eight channels spread
the same bytes over the 200 ms.

So the shaper judges itself, and `bench` marks a run invalid when over 1% of the packets are late. That count at first
covered only deliveries. With 2,000 viewers on too few cores, startup took 2 s while just 11% of the packets looked
late, because a saturated thread leaves its backlog in the kernel's queue. The thread now reads before it
delivers, and packets that are read late count too.

## Limits

A packet costs two system calls, a pass through the TCP stack and often a wake-up: 21 µs on a virtual machine that
other work kept busy, with a flat profile. Together with the clients, 310 viewers at 1 Gbit/s take 2.4 cores.

2,000 viewers on a link of 2 Gbit/s need 240,000 packets/s. On that machine they ran, but not in time: with seven
devices on twelve cores, 61% of the packets were late and the link was 74% used, against 99% in `simulate`. We
suspected the shared link's lock and took it once per batch instead of once per packet, with no visible gain. The
threads were running half of the time and waiting for a core a quarter of it. We did not try segmentation offload: at
these rates BBR sends pairs of packets, so it could at most halve the data packets. It is the next thing to try.

## hls.js in Chromium

The shaper also let us check the hls.js baseline against the real thing (docs/testing/simulation.md). Chromium's latency was
so much higher that we suspected the harness, and logged two players on a steady 20 Mbit/s link with a 72 ms RTT.
It is the real behaviour. hls.js starts on the lowest rung, fetches the same segment again on the higher one, one part
per round trip, and stalls for about a second meanwhile. By default it never catches up, so it stays near 3.4 s. The
baseline does not have this stall. We left it so: it errs in favour of hls.js.
