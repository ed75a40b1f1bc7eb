# What the bug fixes after the third release cost

Each entry in [`bugs/`](bugs) names its own cost. These figures compare all of them with the third release, `87da2dd`.

| Quantity | `87da2dd` | With the fixes | Method |
|---|---|---|---|
| Edge CPU per viewer-part | 52.9, 37.4 and 39.5 µs | 45.6, 39.4 and 44.3 µs | `50c7f2e`; `edgebench trial --viewers 2500 --rung 720p --protocols http2-tls --styles hinted --window 10s`, in alternating runs on an idle machine. The first run of `87da2dd` lost 2 s of CPU time to its host. |
| Delivery delay, p99 | 198, 117 and 128 ms | 146, 136 and 169 ms | The same runs |
| An origin's drain | 0.05 to 0.33 s | 0.08 to 0.60 s | `f71e811`; a small cluster on four shared cores, in an independent test of the fixes |
| Until no channel is under-replicated | at most 1.1 s | 1 to 5 s | The same |
| Longest time between parts in 20 kills, and in 5 power losses, of the writer | 394 and 405 ms | 418 and 480 ms | `scenarios/faults/origin-crash.yaml` on the code of `5c77652`, one run each, side by side on four cores each |
| Between parts, after the writer and a store are killed | 2.1 s, before the fix of MEDIA-1 | 3.0 s | `scenarios/faults/new-timeline.yaml`, one run each |

In the two undisturbed pairs, the edge needs 5 and 12% more CPU time. Which change causes that was not isolated.

## The later fixes

`87da2dd` and `1c2e91a` alternated three times on an otherwise idle machine. Each run had `origin-crash.yaml` on 12 cores, and beside it three of the above trials on 16.

| Quantity | `87da2dd` | `1c2e91a` |
|---|---|---|
| Edge CPU per viewer-part: median and range of nine trials | 52.1 µs, 46.1 to 64.1 | 47.5 µs, 41.5 to 56.1 |
| Delivery delay, p99: the same | 182 ms, 147 to 259 | 157 ms, 132 to 181 |
| Longest time between parts in 20 kills of the writer | 297, 310 and 278 ms | 274, 380 and 280 ms |
| The same in 5 power losses of the writer | 296, 247 and 275 ms | 273, 307 and 311 ms |
| The same in 5 kills of a store | 205, 314 and 250 ms | 231, 238 and 213 ms |
| CPU time of a whole run, with the load generators | 569, 548 and 505 s | 574, 585 and 587 s |

Only the whole run's CPU time is outside the earlier range, with a median that is 7% higher. No failover exceeded 400 ms, as some did on four cores.

Not measured: copying the windows of an origin at its capacity, the extra copy of each frame at ingest, and the longer record headers.

## The fixes after the fifth release

e70ce452 and 842e00b2 ran alternately, three times each, on an idle machine of 32 cores: `vaselka bench` for 40 s with 20 recorded channels, 3,000 viewers on HTTP/2 over TLS, and no fault.

| | e70ce452 | 842e00b2 |
|---|---|---|
| Deal reach | 98.81 to 98.83% | 98.77 to 98.82% |
| Delivery p99 | 15 to 25 ms | 12 to 27 ms |
| Cores of edges | 2.37 to 2.45 | 2.32 to 2.45 |
| Cores of origins | 0.55 to 0.58 | 0.52 to 0.57 |
| Cores of archivers | 0.15 to 0.27 | 0.15 to 0.17 |
| Cores of control nodes | 0.14 to 0.15 | 0.17 to 0.18 |
| Takeovers | 0 | 1 in one run, whose commit p99 was 50 ms; not traced |

Only the control nodes differ beyond the spread. The viewers had no tokens, and there were no bids, captions or replays, whose costs are in their bugs' entries.

## The fixes after 2752ce7f

2752ce7f and e8679f23 ran alternately, three times each, on an idle machine of 32 cores. Each run had three cases of `vaselka bench` side by side, each with its load generator on its own cores:

- **Steady**, on 12 cores: 40 s with 20 channels, two archivers, and 3,000 viewers on synthetic traces and HTTP/2 over TLS. The scenario was written anew from the description above, so the two tables may not be comparable.
- **Kills**, on 4 cores: `origin-crash.yaml`, shortened to 100 s and 15 kills of the writer.
- **Starved**, on 4 cores: `starved-origin.yaml`, unchanged.

| Case | Quantity, in the order of the runs | 2752ce7f | e8679f23 |
|---|---|---|---|
| Steady | Deal reach | 98.78, 98.80, 98.80% | 98.79, 98.80, 98.79% |
| | Delivery p99 | 21, 13, 12 ms | 13, 12, 13 ms |
| | Cores of edges | 2.05, 1.92, 1.93 | 1.95, 2.06, 1.98 |
| | Cores of origins | 0.62, 0.56, 0.56 | 0.58, 0.60, 0.58 |
| | Cores of archivers | 0.30, 0.16, 0.16 | 0.17, 0.17, 0.17 |
| | Cores of control nodes | 0.28, 0.27, 0.27 | 0.28, 0.30, 0.28 |
| | Cores of the router | 0.16, 0.15, 0.16 | 0.16, 0.17, 0.16 |
| Kills | Longest time between parts | 296, 321, 311 ms | 283, 288, 271 ms |
| Starved | The same, with half of the needed CPU time | 888, 699, 905\* ms | 335, 713\*, 584 ms |
| | The same, with a fifth | 513, 3,877, 541\* ms | 682, 2,952\*, 1,805 ms |
| | Frames that ten viewers lost | 0, 294, 0\* | 0, 492\*, 0 |
| | Deal reach | 99.11, 98.44, 99.09%\* | 99.10, 96.62\*, 99.09% |

\* An invalid run: the load generator's p99 timer delay was 69 ms with 2752ce7f, and 176 ms with e8679f23. All other runs were valid, and none violated a promise. No steady run had a takeover, and no kill lost a frame.

In the steady case, every median lies within the earlier range, although those of edges and origins are 3 and 4% higher. A starved origin varies too much for two valid runs to show a difference.
Each commit lost frames in one run, at a fifth of the CPU time. The worst deal reach and the most lost frames were in the invalid run of e8679f23.

**With regions, a paused writer costs about 290 ms more,** which we attribute to [the read before a seal](bugs/hang-608-regional-takeover-seals-without-etcd.md), but did not isolate. 2752ce7f and 893abb89 alternated three times on 32 cores.
Each time, three clusters of `regions.yaml` ran side by side for 62 s, with five pauses of a writer. The longest time between parts was 659 to 710 ms in the five valid runs before, and 885 to 1,003 ms in the seven valid ones after,
of which one missed the target of 1 s. The invalid runs had 696 ms and 1.6 to 3.3 s before, on a starved host, and 915 and 1,094 ms after. No run lost a frame.

## The fixes after ecf6602c

ecf6602c and 69a8d066 ran alternately, three times each, on an idle machine of 32 cores. Each run had the steady case above on 14 cores, and `regions.yaml`, `region-partition.yaml` and `region-loss.yaml`, unchanged, on 6 each.
A fault's figure is the longest time between parts.

| Case | Quantity, in the order of the runs | ecf6602c | 69a8d066 |
|---|---|---|---|
| Steady | Deal reach | 98.80, 98.81, 98.81% | 98.81, 98.81, 98.81% |
| | Delivery p99 | 33, 13, 27 ms | 23, 11, 26 ms |
| | Cores of edges | 2.25, 1.86, 1.75 | 1.90, 1.85, 1.89 |
| | Cores of origins | 0.64, 0.55, 0.50 | 0.55, 0.54, 0.54 |
| Regions | A killed writer | 451\*, 507, 567 ms | 429, 525, 511 ms |
| | A paused writer; the target is 1 s | 1,002\*, 765, 1,051 ms | 1,014, 850, 821 ms |
| | A killed zone | 1,309\*, 506, 810 ms | 738, 1,416, 506 ms |
| Partition | The worst of six | 1,744\*, 1,941, 2,159 ms | 2,179\*, 1,784, 1,992\* ms |
| Loss | A region that returns empty | 2,062, 1,875, 1,826 ms | 2,119, 2,029, 2,045 ms |
| | A paused region | 2,204, 2,062, 2,062 ms | 2,502, 2,485, 2,015 ms |

\* An invalid run, with a late load generator.

No run violated a promise, and only the paused writer missed a target. The medians of the last two rows are 170 and 420 ms higher, which we did not trace.

## All fixes after the fifth release

e70ce452 and eb22e0a2 ran the same four cases alternately, three times each.

| Case | Quantity, in the order of the runs | e70ce452 | eb22e0a2 |
|---|---|---|---|
| Steady | Deal reach | 98.78, 98.80, 98.82% | 98.82, 98.82, 98.83% |
| | Delivery p99 | 16, 13, 20 ms | 16, 11, 16 ms |
| | Cores of edges | 2.04, 1.95, 1.99 | 2.01, 1.88, 1.99 |
| | Cores of origins | 0.62, 0.58, 0.59 | 0.58, 0.56, 0.59 |
| | Cores of control nodes | 0.16, 0.15, 0.15 | 0.28, 0.26, 0.28 |
| Regions | A killed writer | 438, 321, 504 ms | 516, 485, 513\* ms |
| | A paused writer | 800, 771, 755 ms | 682, 878, 849\* ms |
| | A killed zone | 2,003, 724, 1,651 ms | 516, 1,135, 791\* ms |
| Partition | The worst of six | 4,956, 13,501, 2,086 ms | 1,961, 2,025\*, 2,480 ms |
| Loss | A region that returns empty | 1,838, 1,890, 1,987 ms | 2,238, 1,871, 2,016\* ms |
| | A paused region | 2,081, 2,388, 2,114 ms | 2,024, 2,109, 2,167\* ms |
| All | Runs of the nine with faults that missed a time target | 4 | 1\* |

\* An invalid run. Each commit's own load generator judged that, and that of e70ce452 is less strict.

No run violated a promise. Three control nodes need 0.12 cores more, and the other steady figures are unchanged. The worst failovers are shorter, and the medians of a killed and a paused writer about 75 ms longer.
