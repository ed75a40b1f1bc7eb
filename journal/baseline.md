# The baseline

Commit `771365b2268665e3b45b3c6d66a21324bf0b6f52`, tagged `baseline`, is the first in which the whole pipeline ran from
one command: synthetic encoder, packager, three stores, relay, edge and shaped players. Its edge uses `net/http`, and its
player is untuned. Every later gain is measured against it.

## Playback

`vaselka bench scenarios/reference.yaml --traces DIRECTORY`: 1,000 viewers on 20 Zipf-distributed channels for 120 s,
on the reference mix, through the stream-level shaper over cleartext HTTP/2. One run on a busy 32-core machine, whose load
generator had a p99 timer delay of 15 ms. All 608,554 received parts (50.2 GB) were verified, and no promise was violated.

| | Deal reach | Ceiling | Bitrate, kbit/s | Median latency | Stall ratio, median and mean | Startup, p50 and p95 |
|---|---|---|---|---|---|---|
| Reference mix | 93.13% | 95.51% | 3,140 | 2.44 s | 0.31%, 6.42% | 0.41 s, 2.52 s |
| `ghent-4g` | 98.08% | 98.98% | 4,413 | 2.43 s | 0.00%, 1.93% | 0.33 s, 0.79 s |
| `lumos-5g` | 97.71% | 98.18% | 4,413 | 2.43 s | 0.36%, 2.25% | 0.34 s, 0.75 s |
| `mahimahi-3g-4g` | 95.48% | 97.37% | 2,123 | 2.44 s | 1.51%, 4.05% | 0.41 s, 3.44 s |
| `norway-3g` | 65.45% | 74.53% | 419 | 2.45 s | 10.55%, 31.90% | 0.83 s, never |
| `nyu-mets-4g` | 95.50% | 97.80% | 2,150 | 2.44 s | 0.14%, 4.33% | 0.38 s, 1.43 s |
| `ucc-5g` | 94.64% | 96.88% | 3,638 | 2.44 s | 0.43%, 4.90% | 0.46 s, 1.60 s |

The ceiling is that of the 120 s of trace that these viewers drew, not of whole traces. Delivery delay was 13 ms at p50
and 70 ms at p99. The player opened 26 connections per viewer.

## Viewers per core

`edgebench compare` on a quiet 32-core machine, as the median of three interleaved rounds, with the worst in brackets.
`edge-benchmark.md` has the method.

| Protocol | Hinted clients | Sequential clients |
|---|---|---|
| HTTP/2 over TLS | 747 (654) | 668 (660) |
| HTTP/1.1 | 2,000 (1,747) | 1,643 (1,560) |

## Playback at c0bf53a against the baseline

Three alternating runs of each on a quiet machine; `docs/testing/benchmarks.md` has the totals. Deal reach rose by 1.05 points, which
is 46% of the distance to the ceiling, and bitrate by 1.3%. The ranges over the three runs, by set:

| Set | Deal reach, baseline | c0bf53a | kbit/s, baseline | c0bf53a |
|---|---|---|---|---|
| `ghent-4g` | 98.06–98.12% | 98.27–98.31% | 4,399–4,411 | 4,266–4,294 |
| `lumos-5g` | 97.67–97.73% | 97.89–97.91% | 4,413–4,425 | 4,303–4,314 |
| `mahimahi-3g-4g` | 95.45–95.67% | 96.01–96.19% | 2,113–2,132 | 2,284–2,304 |
| `norway-3g` | 65.65–66.16% | 70.86–71.37% | 419–420 | 530–531 |
| `nyu-mets-4g` | 95.48–95.78% | 96.84–96.89% | 2,146–2,155 | 2,358–2,367 |
| `ucc-5g` | 94.67–94.75% | 95.12–95.29% | 3,636–3,653 | 3,686–3,691 |

Half of the gain in reach is from `norway-3g`, a tenth of the audience. The two fastest sets lost 2.5 to 3% of their
bitrate, and skips, switches and the median latency are slightly worse. Each commit used its own shaper, so these runs do
not separate the player's gain from changes to the model. The p99 delivery delay of 70 ms above was the busy machine's:
on a quiet one the baseline has 13 to 17 ms.

## Playback against the baseline

The `baseline` tag is the first complete pipeline, with a `net/http` edge and an untuned player. Each commit ran
`vaselka bench scenarios/reference.yaml --traces traces` with its own binary, alternately, on an otherwise idle virtual
machine with 32 AMD EPYC vCPUs. A cell lists three runs or their range. All six were valid and had no violation.

| | `baseline` | Commit `c0bf53a` |
|---|---|---|
| Deal reach, of a ceiling of 95.51% | 93.20%, 93.17%, 93.28% | 94.30%, 94.30%, 94.23% |
| Mean bitrate, kbit/s | 3,142, 3,137, 3,145 | 3,184, 3,186, 3,179 |
| p99 delivery delay, ms | 17, 13, 14 | 8, 8, 7 |
| Stall ratio, median and mean | 0.25–0.29%, 6.2–6.5% | 0.00%, 4.9% |
| Median latency | 2.43 s | 2.46 s |
| Skip ratio | 3.5–3.8% | 4.0–4.1% |
| Rung switches per viewer and minute | 5.2–5.3 | 6.0 |
| Connections per viewer | 26 | 2.7 |
| Cores of the edges | 2.9–3.0 | 1.2–1.3 |
| p99 timer delay | 2 ms | 3 ms |

The test equipment differs too. At `c0bf53a` the stream shaper models the edge's output queue, and a probe takes the
kernel's arrival time, which leaves its own read delay out of the delivery delay. Player compares players
under one model, and with the current defaults: three of them have changed since `c0bf53a`, to favour reach over bitrate.

## The fifth release against the baseline and `219071b`

Each commit ran `vaselka bench scenarios/reference.yaml --traces traces` with its own binary, and so with its own player and shaper, in three alternating runs on 10 of 32 AMD EPYC vCPUs.
The other 22 ran [a zone's failure](peak-bitrate.md#against-219071b-with-11000-viewers) in another network namespace. The two comparisons had different machines. All twelve runs were valid and had no violation.

| 120 s; the ceiling is 95.51% | `219071b` | `2c52e41d` |
|---|---|---|
| Deal reach | 94.30, 94.28, 94.26% | 94.30, 94.26, 94.27% |
| Worst second | 92.98, 92.79, 92.64% | 92.88, 92.75, 92.60% |
| Mean bitrate, kbit/s | 3,096, 3,089, 3,098 | 3,095, 3,099, 3,094 |
| p99 delivery delay, ms | 12, 7, 7 | 9, 8, 8 |
| Late answers | 0 | 0 |
| Mean stall ratio | 4.9% | 4.9% |
| Rung switches per viewer and minute | 3.83, 3.84, 3.82 | 3.88, 3.87, 3.90 |
| Cores of all servers | 1.89, 1.78, 1.78 | 1.38, 1.36, 1.35 |
| Of edges; of origins | 0.83 to 0.84; 0.68 to 0.78 | 0.73 to 0.74; 0.43 to 0.44 |

On a cluster that is far from full, playback is **no better** than in `219071b`. The servers take 24% less CPU time.

The comparison with the baseline was **shortened to 60 s** for both commits, so its figures do not compare with those above. In the first pair the machine's cores waited about 200 s per run for the host's, in the baseline's second run 76 s, and otherwise under 6 s.

| 60 s; the ceiling is 95.64% | `baseline` | `5b017901` |
|---|---|---|
| Deal reach | 93.38, 93.41, 93.30% | 94.36, 94.25, 94.35% |
| Worst second | 91.97, 91.94, 92.05% | 93.29, 93.45, 93.42% |
| Mean bitrate, kbit/s | 3,093, 3,101, 3,103 | 3,034, 3,040, 3,037 |
| p99 delivery delay, ms | 57, 22, 17 | 18, 9, 8 |
| Late answers | Not reported | 0 |
| Median latency | 2.43 to 2.44 s | 2.86 s |
| Mean stall ratio | 6.0 to 6.1% | 4.7% |
| Rung switches per viewer and minute | 5.9 | 5.1 |
| Cores of all servers | 4.63, 4.03, 3.97 | 1.87, 1.58, 1.55 |
| Of edges | 3.15, 2.88, 2.84 | 1.00, 0.85, 0.83 |

Deal reach is a point higher, for 39% of the servers' CPU time. It costs 2% of the bitrate and 0.43 s of latency.
