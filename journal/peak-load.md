# Peak load: what each large run broke

## Problem

The target is 3,000,000 viewers on 2,000 channels through the loss of a zone, on at most 2,048 cores of shared virtual
machines. `docs/guide/capacity.md` has the current figures. This entry has the runs in order, with what each one showed.

## The machines

A paced test of six 4-core machines carried 1.2 Gbit/s each way per machine with a round trip of 3 to 6 ms at p50 and
9 to 28 ms at p99, and 1.5 to 2.4 Gbit/s at most. One machine of nine carried only 0.3 to 0.45 Gbit/s. All of a machine's
traffic passes through two single-threaded tunnel processes, so packets are a limit as well as bytes.

## Runs

| Run | Layout | Result | Change |
|---|---|---|---|
| 160 channels, 24,000 viewers | 6 origins, 3 player machines | Deal reach 0.04%. One origin made 3,428 takeovers in 90 s and a fifth of its commits. Players opened 18,000 connections/s. | Probes no longer queue behind records, and slowness no longer replaces a store (`replication.md`). Players back off when all edges fail alike. |
| 54 channels, 8,000 per machine | The same | Deal reach 80.7%; timer delay p99 305 ms. One machine lost 18% of its CPU to its host. | Profiles of the edge and the load generator |
| 54 channels, 5,000 per machine | The same | 94.5%. Edge 90 µs and players 125 µs per part. | Event loops coalesce wake-ups (`edge-server.md`, `load-generator.md`) |
| 96 channels, 9,000 viewers, zone loss | The same | No frame lost. 10 late answers. Viewers of a dead router never started. | Adaptive hold at the edge; old payloads on demand; router URLs fail over |
| Hot channel, 150,000 | 60 player machines, 3 routers | 11% playing. 1,700 TLS connections/s per router saturated its machine's tunnel. | A router on each machine, which monitors only its own edges |
| 500 channels, 250,000, zone loss | 60 machines with all roles | 94.6% until the loss, then 70 to 92%. Relays and etcd saturated. | Small channels stay on their writer (`fanout-tree.md`); a cluster-wide rate of repairs (`placement.md`) |
| Hot channel, 150,000 | 60 machines with all roles | Held, through both kills | |
| 2,000 channels, 500,000 | 240 machines; 120 origins; 11 relays | Failed during the ramp. The origins' tunnels were at 81 to 92%, and three relay machines stopped answering. | An origin and a relay on every machine |
| The same | 240 origins; 251 relays | Normal at 350,000. The flash crowd stopped every channel within 20 s. | Bounded probes and fallback (`fanout-tree.md`) |
| The same | The same | Survived the crowd, but not the zone loss | See below |
| 2,000 channels, 1,000,000 | The same | 94.5%, with one late answer | |
| Ramp to 3,000,000 | The same | See below | |
| 89 channels, 22,000, zone loss (`fdb4d68`) | 6 machines at the next run's density | 94.6% at 2,384 kbit/s. The checker saw one late answer; a new counter at the edges saw about 100,000, most of them overstated by a stale arrival bound. Surviving machines sent up to 1.35 Gbit/s. | `edge-deadlines.md`, `player-server-delay.md`, `routing.md`, `zone-loss.md` |
| The same (`50d1b88`) | The same | 94.5% at 2,872 kbit/s, two late answers, half the network traffic | Two bugs in the arrival bound |
| 7,400 viewers per machine | The same | 85%. One load generator never recovered from a connection storm. | Equal priorities; `load-generator.md` |
| 163 channels, 20,000, zone loss (`a4bccea`) | 12 machines with 4 cores | 94.5% at 3,038 kbit/s, no late answer. Invalid: a single generator loop fell behind while viewers caught up. | Four loops |
| 2,000 channels, 500,000, zone loss (`77db2d4`) | 147 machines with all roles | Recovered at once; late answers on two machines | See "The second attempt" |
| 2,000 channels, 1,000,000 | The same | 93.4%, invalid | |

The three runs up to the ramp to 3,000,000 used the code of commit f7a8fe5 without its change to `hasReached`.

## Wrong guesses

- **Congestion control.** BBR's pacing timers looked expensive on loopback. Three edges on the same machine, with BBR,
  cubic, and cubic without `TCP_NOTSENT_LOWAT`, cost 98, 108 and 109 µs per part on one machine and 87, 84 and 78 on
  another: no consistent difference.
- **Huge pages.** The first touch of a page is slow on these machines, so `transparent_hugepage=always` looked promising.
  Edges used 5.73 cores with it and 5.62 without.
- **Priority for servers.** With `nice -10` on servers, no answer was late at 4,200 viewers per machine, but 47 of 60
  load generators exceeded their timer limit, and the players answered that delay by halving their bitrate.
- **Priority for servers, again.** With servers at `nice -5` and 7,400 viewers, the edges jumped from 2 to 3.5 cores and
  the generator fell to 1.4. The suspects were ephemeral ports, BBR and idle GC workers. Six machines then ran one variant
  each: `tcp_tw_reuse`, cubic without an unsent limit, one edge worker and `GOMAXPROCS=3` made no clear difference, and
  equal priorities cut the timer delay from 135 ms to between 4 and 8. The edge's time was in `send`: when clients read
  late, socket buffers grow, and the kernel sent 37,000 loss probes.
- **The sample of histories shows how often P3 fails.** It holds one request in several thousand, and late answers come in
  bursts on single edges. It reported "1 late answer" and "holds" for runs in which the edges counted thousands.
- **Relays scale with the other roles.** Three were enough for a quarter of the load, so eleven were given the whole.
  But a channel needs a relay once it spans more than two machines, and that number grows faster than the load.

## Why the zone loss did not recover

Measured: the tunnels were at 64% of a core (median) before the loss, and edges received 87 Gbit/s, which is 8,500
subscriptions. After it, deal reach was 72 to 80% for 18 s and then fell further; it was 41% at 20 s after the zone
had returned. In the first 10 s, 488 channels were taken over by a store that found them abandoned and only 157 by their
encoders. Encoders caused 100 to 270 further takeovers per 10 s from 20 s on, and the sampled channels marked 23,505
frames as lost.

The takeovers were slow. Their median was 3.0 to 4.3 s for the first 30 s, against tens of milliseconds in small
clusters, and nearly all of it came after the seal and the copy, which leaves the choice of stores and the final write to
etcd. The zone held two of the five etcd members, and origins logged 1,249 interrupted watches. Encoders made 6 to 8
attempts meanwhile, which is why stores adopted the channels first.

Inferred, not isolated: each takeover is two etcd writes that go to 480 watchers, half of them routers that need only the
ladder, and the three surviving members could not keep up. Two thirds of the origins must also carry all ingest and
fan-out, while every machine's third edge starts to subscribe. A returning edge is empty, so the routers prefer it for
every channel, and it subscribes to them all.

The next steps were, in the order of their expected effect (the first two were taken):

1. Take the watch fan-out off the takeover's path: give routers a table that changes only when a broadcast starts or
   ends, and let an origin watch only the channels that it stores. The cluster that `docs/guide/capacity.md` sizes has 87 watchers, not 480, but the
   cost still grows with their number.
2. Halve the subscriptions. Each machine draws from 8 popularity intervals and serves each channel from two or three
   edges, so 2,000 channels make 8,500 subscriptions. Two or four intervals, and a set that does not move to a returning
   edge at once, would bring the tunnels under 50%.
3. Subscribe by rung. An edge receives 10.2 Mbit/s of a channel whatever its viewers watch.

## Why 3,000,000 was not reached

| Viewers | Playing | Egress, Tbit/s | Median shard's timer delay p99, ms |
|---|---|---|---|
| 500,000 | 90.5% | 1.0 | 11 |
| 1,010,000 | 91.5% | 2.4 | 17 |
| 1,260,000 | 90.7% | 2.7 | 24 |
| 1,530,000 | 87.8% | 2.6 | 30 |
| 1,820,000 | 83.3% | 2.3 | 35 |
| 2,070,000 | 76.3% | 1.8 | 43 |

"Playing" is about 93% on an idle cluster, and lower while 50,000 viewers join each second. Beyond this point shards
stopped reporting their progress, and the run was ended at 62 s without a merged result. The machines were at 80 to 83%
CPU. In the 1,000,000-viewer run a part cost 65 µs at the edge and 103 µs in the load generator. 3,000,000 viewers are
15 million parts/s, so they need 2,500 cores before origins, routers and tunnels, which use about 450 more. The load
generator is the larger half; the edge alone would fit.

## The late answers

The five late answers that the checker saw on 256 machines were 20 to 176 ms over the bound. They were blamed on the hosts,
and the hold was cut from 500 to 450 ms. Most were probably the edge's own queues (`edge-deadlines.md`).

## The second attempt

The remaining machine time allowed 1,216 cores for 400 s, of which the start took 120. So both steps ran once on 147
machines, not 240, with shorter scenarios. They had to be cheaper and need less network:

| Per machine with 3,700 viewers, in the rehearsals | Before | After | Entry |
|---|---|---|---|
| Load generator, cores | 1.95 | 1.39 | `load-generator.md` |
| Edges, cores, at a bitrate that rose by a fifth | 1.27 | 1.26 | `edge-server.md` |
| Origin and encoders, cores | 0.86 | 0.76 | `origin-data-path.md` |
| Sent, Mbit/s | 709 | 361 | `routing.md`; about 150 of the gain is ingest, which moved to loopback |

| 500,000 viewers | 240 machines | 147 machines |
|---|---|---|
| Worst second of the flash crowd | 86.5% | 94.5% |
| Median takeover | 3.0 to 4.3 s | 141 ms |
| Deal reach in the 20 s after the loss | 72 to 80% | 93.9 to 94.6% |
| Subscriptions | 8,500 | 3,100 |
| Mean bitrate | 1,715 kbit/s | 3,061 kbit/s |

The changes were made together, so these runs do not separate them. The entries above give each one's own gain.

**Two machines decided what is left.** Their hosts took 34% and 38% of their CPU time, and up to 65% in single seconds. Their
viewers had 90% and 60% deal reach, and their edges gave all 1,852 late answers. The other 145 had 94.6% in every window and
no late answer, and no stall of 150 ms. In production a viewer would move to an edge on another machine; here all of its
edges, and the viewer itself, were on the starved one. Of the 19 changes of writer after the first 5 s, 14 were for channels
whose encoders ran there. The edge's hold then went no lower than 300 ms; `edge-deadlines.md` has the change that followed,
for which no machine time was left at this size.

**1,000,000 viewers did not fit.** 6,800 per machine left 30% idle on average, but the slower machines had 15%, and there
the generators' timers ran 100 to 200 ms late. Without the two starved machines the run still has only 94.0%. The 290 late
answers were all on the one of them that returned its files. About 200 machines should hold it, by the median machine's
figures; that has not been run.
