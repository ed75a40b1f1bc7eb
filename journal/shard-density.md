# 12,000 viewers on one machine

## Problem

3,000,000 viewers on 250 machines with 8 cores are 60,000 parts a second on each, for the edges and the load generator
together. At that density generators fell behind while one or two cores were idle, some ran out of descriptors, and
nobody could repeat a run, because the scripts that started it were not in the repository.

Each figure below is one run of `vaselka bench machine` on 6 or 15 virtual machines, with 8 channels per machine, a ramp
of 25 s and a zone killed at 40 s. Hosts differ by a third between clusters, so only runs on one cluster compare.

## Why generators fell behind with idle cores

A profile had 39% of the generator in `__inet_hash_connect`. These machines have 16,384 source ports, and Linux tries
the even ones first. Once 8,192 connections to one server were open, each `connect` searched them all, on an event loop.
Late timers made players dial the router again, and the four loops were saturated while other cores idled.

| 6 machines, full mix | Deal reach | Connections | Timer delay p99 |
|---|---|---|---|
| One source address | 31.2% | 1,726,000, and descriptors ran out | 6,934 ms |
| An address per viewer | 76.5% | 695,000 | 110 ms |
| And edges that shed bitrate before viewers | 93.9% at peak | 333,000 | 105 ms |

## What is left is a fixed cost per part

At 360p a part cost 37 µs at the edge and 51 µs in the generator; at 80 kB, 48 and 52. No function has more than 7%.
Half of the time is in the kernel, which handles 4.3 to 4.8 packets per part, and most of both halves looks like cache
misses (the machines have no performance counters). Six busy cores of eight leave little for bursts.

| Tried, at 12,000 viewers per machine | Result | Kept |
|---|---|---|
| Generators at `nice -8`, with three loops per process and edge | Timer p99 105 → 37 ms, but delivery p99 96 → 570 ms, and 643 late answers | No |
| Reno and 1 MiB receive buffers, on top | 35 ms; no gain | No |
| Eight generator loops in place of four, and three per edge in place of two | Timer p99 163 → 113 ms; reach at peak 90.4 → 94.7% | Yes |
| Equal channels in place of one or two popular ones per machine | Late shards 8 → 4 of 12 | As `popular_per_shard`, which keeps Zipf |
| Both ends of each connection pinned to one core, by `SO_INCOMING_CPU` (`7ac7598`) | Edges 11.2 → 14.2 cores at 360p and 13.0 → 14.9 on the full mix; timer p99 9 → 47 and 26 → 63 ms | No |

We expected pinning to halve the kernel's cache misses. It needs eight workers in each of three edges, whose wake-ups
cost more than it saved, and a pinned loop cannot leave a busy core.

The edges also refused viewers after the zone loss while each worker used under half a core: their utilization counts
time in the run queue, and refusals began at the 75% that was meant as room for a lost edge's viewers. The limit is now higher.

## Sizing shards

The first measurement used one socket per core. It fitted in the cache, and gave six machines speeds within 12% while
their cost per viewer differed by nearly 2x. With 4,000 sockets the speeds differ by 40%. Shards in proportion to them
then made the fastest machines the busiest (74% against 57%), so only machines below the median now get another share.

## The zone loss

A third of a machine's viewers reconnect within 200 ms. In that second, 12 to 25% of the edges' time is in
`post_alloc_hook`: socket queues grow into pages that the virtual machine must first get back from its host. The
generator's heap did the same, for 4 to 5% of its time in faults of 2 MiB, and is now faulted in before the start. The
kernel's share stays, because it depends on the hosts' memory policy.

## At full size

`3038e36` ran three times on 250 machines. No run collapsed, and none was valid.

| `scenarios/peak/` | `1m-tls` | `2m` | `3m-360p` |
|---|--:|--:|--:|
| Event loops per edge; the load generator's `--workers` | 2; 3 | 2; 3 | 3; 4 |
| Viewers whose load generator ran late (a valid run has at most 5%) | 21% | 78% | 90% |
| Deal reach at peak (ceiling 95.9%); worst second | 94.1%; 91.3% | 94.4%; 93.3% | 92.5%; 84.7% |
| kbit/s at peak | 3,167 | 2,130 | 421 |
| Delivery delay p99 at peak; in the 5 s after the loss | 164; 872 ms | 213; 998 ms | 288; 1,392 ms |
| Takeovers from the loss on, for about 667 lost writers | 652 | 680 | 697 |
| Late answers (P3); of them, on machines that kept 95% of their CPU | 0 | 515; 151 | 5,891; 4,836 |
| Machines that kept less of their CPU than that | 91 | 43 | 40 |
| Sampled parts with two copies (P1) | all 3,033 | 3,006 of 3,016 | all 3,106 |
| Cores at peak: edges, load generators | 388, 514 | 501, 629 | 523, 710 |
| Cores at peak: origins, relays, routers | 88, 10, 22 | 86, 9, 16 | 79, 13, 21 |

| | First release (other traces) | Now |
|---|---|---|
| 3,000,000 at 360p: deal reach at peak, and its distance from the ceiling | 86.0%, 8.8 points | 92.5%, 3.4 points |
| 2,000,000: the same | 90.7%, 4.1 points | 94.4%, 1.5 points, at a third less bitrate |
| Takeovers for 667 lost writers | about 1,990 | 652 to 697 |

- **Rehearsals flatter.** Six machines with equal channels held 12,000 viewers each at 360p in a valid run (94.8%, timer
  p99 9 ms, 173 ms after the loss), at 73 µs per part for edge and generator. The full size cost 82 µs.
- **The player's new rung logic probably costs the generator.** Over TLS, timer runs per part rose from 0.88 to 1.32 across
  that change, and each is a visit with a cold cache. It was not isolated, and is the first thing to profile.
- **Edges refused 3.8 million requests at 3,000,000.** Their limit had gone back to 85% for dedicated cores. With
  `--max-viewers`, a rehearsal kept 94.7% through the loss.
- **The returning zone costs as much as its absence**: delivery p99 doubles, and subscriptions rise by 40%.
- **The audit reported ten parts of one channel with one copy.** Before the loss it had found that channel on only two of
  three stores, in two zones. The files of one machine in the third zone were never collected, so its store is the likely
  holder, but this is not proven.
