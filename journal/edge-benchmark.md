# Comparing the edge with other servers

## Problem

The cost of the service is viewers per core. One server's figure varies by up to 1.5 times between rounds on a shared
host, so only interleaved ratios mean anything, and each peer must get its best case.

## Choices

- **The same bytes and clients.** Varnish fetches from an edge; nginx and the roofline get a mirror of one; gohlslib muxes
  the same synthetic frames. Every part is verified, so no server can win by being wrong.
- **Parts count by their ingest time**, and those that never arrive count as 10 s late. Counting arrivals would let an
  overloaded server look fast.
- **One server core.** With two, hinted HTTP/1.1 viewers need more than 20,000 open files before the edge is full.
- **A fresh server per trial**, so that memory and backlog do not carry over. The search steps by 200 ms / p99, because the
  delay is mostly the time to write one part to everyone. It needs 5 to 6 trials.

## Result

The first full comparison, at 2bd4608, as ratios of the medians of three rounds:

| Edge over | HTTP/2 + TLS, hinted | Sequential | HTTP/1.1, hinted | Sequential | Target |
|---|---|---|---|---|---|
| Best coalescing peer (gohlslib) | 3.8 | 3.8 | 3.3 | 2.7 | 5 for HTTP/2: **missed** |
| Varnish | 5.2 | 4.4 | 4.9 | 3.5 | 2.5 for HTTP/1.1: met |
| nginx, static | 2.3 | 2.3 | at most 1.9 | 1.5 | 2 for HTTP/2: met |
| Roofline | 0.67 | 0.68 | 0.96 | 0.82 | 0.8: **missed** for HTTP/2, met for HTTP/1.1 |
| `baseline` tag | 3.9 | 3.5 | 2.4 | 2.5 | |

The second comparison, at c71dac4, repeated HTTP/2 over TLS. The edge held 4,239, 2,889 and 3,895 hinted viewers, and 2,559
sequential ones each time; these are the ratios round by round. It was limited to 560 s, which was too short for the third hinted round.

| Edge over | Hinted | Sequential | Target |
|---|---|---|---|
| gohlslib | 6.1, 4.2 | 4.6, 4.3, 3.7 | 5: **missed** in four rounds of five |
| nginx, static | 2.9, 2.3 | 2.1, 2.2, 2.3 | 2: met |
| Roofline | 0.97, 0.53 | 0.76, 0.70, 0.72 | 0.8: **missed** in four rounds of five |
| `baseline` tag | 5.7, 5.1 | 3.3, 4.2, 3.5 | |

The edge's hinted median rose from 2,915 to 3,895, but the ranges overlap (2,345 to 3,591 before), so that is no proven
gain. One of its trials, at 4,066 viewers, failed with `503 not-ready` responses and twice the usual CPU time; `edge-deadlines.md`
has the likely cause. `edge-server.md` divides the gap to the roofline by profile.

Six rounds at aa77b44 measured only three servers, over HTTP/2 and TLS:

| Viewers per core | Hinted | Sequential |
|---|---|---|
| Edge | 2,992 2,847 4,136 4,667 4,337 3,859 | 2,183 2,812 2,875 3,160 2,637 3,330 |
| Roofline | 5,146 4,314 3,553 5,552 4,546 5,166 | 3,790 3,489 4,155 4,750 4,229 3,982 |
| gohlslib | 741 760 694 824 597 778 | 653 476 615 676 584 566 |
| Geometric mean of the edge over gohlslib, and over the roofline | 5.1, 0.80 | 4.8, 0.69 |

The last comparison, at c0bf53a, has its viewer counts in `docs/testing/benchmarks.md`. These are the ratios round by round, with
their geometric mean in brackets:

| Edge over | HTTP/2 + TLS, hinted | Sequential | HTTP/1.1, hinted | Sequential |
|---|---|---|---|---|
| gohlslib | 5.3, 6.2, 4.8 (5.4) | 5.1, 4.3, 3.7 (4.3) | 4.0, 2.8, 3.7 (3.4) | 3.1, 3.6, 3.5 (3.4) |
| Varnish | 5.3, 7.2, 5.2 (5.9) | 5.2, 5.2, 4.6 (5.0) | 7.9, 3.9, 4.5 (5.1) | 4.1, 4.0, 4.0 (4.0) |
| nginx, static | 2.4, 3.4, 2.3 (2.7) | 2.5, 2.3, 1.97 (2.2) | at most 2.3, 1.7, 1.8 (1.9) | 1.2, 1.7, 1.3 (1.4) |
| Roofline | 0.69, 0.94, 0.77 (0.79) | 0.797, 0.84, 0.74 (0.79) | 0.99, 0.72, 0.78 (0.82) | 0.75, 0.74, 0.66 (0.72) |
| `baseline` tag | 4.4, 4.9, 4.1 (4.4) | 4.5, 4.0, 4.5 (4.3) | 3.6, 2.4, 3.1 (3.0) | 2.3, 3.1, 2.6 (2.7) |

Five times gohlslib is met on average with hints, and **missed** without. Twice nginx holds in five rounds of six, and 2.5
times Varnish in all. 80% of the roofline is **missed** in nine rounds of twelve. Over HTTP/1.1 the edge is no slower than at
2bd4608, where it met that target; the roofline measured 5,650 to 7,171 this time, and 4,714 to 5,093 then.

The stress experiments at c0bf53a were worse than the earlier ones in two results. 200 channels cost 1.86, 1.46 and 1.75
times one channel's CPU, which **misses** the target of 1.5, at a p99 of 230 to 362 ms (46 to 157 ms at c71dac4). At twice
the capacity, adaptive admission kept P3 but gave a p99 of 184 to 283 ms (159 to 165 ms at 00d776c). That looked
like a regression, so c71dac4 and c0bf53a then ran alternately, under c0bf53a's viewers:

| | c71dac4 | c0bf53a |
|---|---|---|
| 200 channels over one, CPU | 1.80, 1.78, 1.41 | 2.07, 1.37, 1.65 |
| 200 channels, p99 ms | 372, 700, 35 | 1,036, 34, 132 |
| 200 channels, errors (the first was `503 not-ready`) | 1,198, 96, 0 | 0, 0, 0 |
| One channel on four cores, p99 ms | 124, 125, 124 | 124, 206, 170 |
| Overload: admitted, p99 ms | 3,939–4,188; 141, 155, 171 | 3,971–4,947; 167, 272, 164 |

With 200 channels both commits vary as widely, so c71dac4's earlier 1.44 to 1.56 were three good rounds. On both fresh
machines the first round was the most expensive. Slow first touches of the edge's 6 GiB are a guess at the cause, which
was not profiled. Under overload, and on one channel with four cores, c0bf53a's tail may be longer; three pairs do not decide it.

Varnish's parameters were not searched again for one core. It is slower than gohlslib here over HTTP/1.1, so the ratio to
gohlslib is the safer one.

## Wrong guesses

- Adaptive admission refused 256 of 400 viewers that started at once, at a p99 of 36 ms. The peers admit everyone, so the
  comparison lifts the limit, and `stress` tests admission separately.
- The benchmark's own encoders could not publish to the baseline cluster, because the ingest protocol had changed. Each
  cluster now runs the encoders of its own binary.
- With 200 channels, the window began while the edge was still filling 2.4 GB of media, and the viewers' loops had every
  core and 256 events per poll. Both runs that measured anything were invalid, at 1.6 and 1.8 times one channel's CPU.
  A longer warm-up and one free core were not enough: three more rounds had timers 21 to 24 ms late, at 1.75, 1.54 and
  1.67 times, with a p99 of up to 515 ms and, in one, 601 `503 not-ready` responses.
- One free core suits 4 loops, not 15. Even on one channel, their timers were 16 to 56 ms late. Go's collector gives a quarter
  of the processors to dedicated workers, so the loops now leave a quarter free. That change alone gave 3 to 9 ms, and 14 to
  18 ms with 200 channels. The three valid rounds cost 1.50, 1.44 and 1.56 times one channel's CPU, but
  later rounds missed the target of 1.5 (see above). The excess was 0.8 to 1.0 cores, as 5 ms per channel and second predicts.
- A 5 s window holds five keyframe parts, which set the p99, so three pairs (+12%, −18%, +3%) could not decide the 10% bound
  for viewers that do not read. Windows of 20 s were no steadier (−30% to +44%), so more pairs were needed, not longer ones.
  Twelve give −4%, with a 95% interval of −15% to +8%: met, if pairs that shared a machine count as independent.

## The first release at 480p

The figures are from commit `c0bf53a`, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs,
on loopback, with the server on one core. The four combinations of protocol and style ran at once, on 8 cores each. A
cell lists three interleaved rounds. The host has other tenants, so compare within a round.

| HTTP/2 over TLS | Hinted | CPU µs | Sequential | CPU µs | KiB per viewer |
|---|---|---|---|---|---|
| Roofline | 4,956 4,460 4,343 | 29–33 | 3,728 3,200 3,680 | 43–51 | 5–6 |
| **Edge** | **3,410 4,173 3,344** | 36–42 | **2,970 2,697 2,719** | 51–55 | 16–18 |
| nginx, static files | 1,393 1,228 1,467 | 94–112 | 1,203 1,180 1,380 | 97–128 | 24 |
| Edge at the `baseline` tag | 776 853 823 | 183–199 | 660 670 611 | 229–252 | 156–167 |
| Edge, `--server standard` | 704 643 775 | 230–248 | 523 714 580 | 229–256 | 125–139 |
| gohlslib | 638 673 703 | 221–237 | 583 632 735 | 216–285 | 118–143 |
| Varnish and hitch | 638 577 643 | 264–294 | 566 515 585 | 293–333 | 335–446 |

| HTTP/1.1, cleartext | Hinted (two sockets) | CPU µs | Sequential | CPU µs | KiB per viewer |
|---|---|---|---|---|---|
| Roofline | 6,407 5,962 6,735 | 24–29 | 5,650 6,856 7,171 | 23–28 | 1–3 |
| **Edge** | **6,311 4,279 5,263** | 30–33 | **4,242 5,085 4,708** | 29–35 | 5–7 |
| nginx, static files | at least 2,780 2,459 2,994 | 48–57 | 3,488 2,939 3,731 | 43–53 | 1 |
| Edge at the `baseline` tag | 1,755 1,755 1,681 | 91–102 | 1,850 1,636 1,804 | 84–94 | 53–95 |
| Edge, `--server standard` | 1,558 2,000 1,859 | 90–105 | 1,493 1,853 1,973 | 91–102 | 40–77 |
| gohlslib | 1,593 1,523 1,431 | 116–130 | 1,362 1,395 1,328 | 110–116 | 40–85 |
| Varnish | 798 1,110 1,177 | 151–179 | 1,025 1,260 1,188 | 125–133 | 68–207 |

| Server | Set-up |
|---|---|
| Edge | In a real cluster, with the freshness checks on and admission unlimited |
| Roofline | A bare epoll loop with prebuilt responses and its own TLS records; no flow control, timeouts or validation |
| nginx 1.22.1 | Files in memory. It cannot hold requests, so viewers are told of each part at no cost to it. "At least" means that the viewers' timers were late in the next trial, in two rounds of three |
| Varnish 7.1.1, hitch 1.7.2 | Coalescing in front of an edge on other cores; parameters are in `internal/lab/experiment/edgebench/varnish.go` |
| gohlslib 2.4.3 | One track in memory behind `net/http`. It gets each frame one early, because it ends a part only on the next frame |

Memory is the growth of the resident size, without the kernel's socket buffers.

### Stress

`edgebench stress --vaselka bin/vaselka --capacity 3000` runs these experiments; `--experiments` selects some. The figures
are three rounds of hinted HTTP/2 over TLS at the same commit, with the edge on one core of the same kind of machine.
No trial had an error or late timers.

| Experiment | Load | Result |
|---|---|---|
| `overload` | 6,000 viewers, six rounds | 3,971–4,947 admitted; p99 164–283 ms, above 200 ms in three; longest blocking request 342 ms |
| `overload-fixed-limit` | The same with `--max-viewers 2700` | 2,700 admitted; p99 92–147 ms; longest blocking request 265 ms |
| `small-audience`, `full-load` | 1,000 and 3,000 viewers | Origins in 5 s: 320–380 and 350–370 ms of CPU, 6.4–6.8 and 6.4–6.9 MB sent |
| `retry-small-audience`, `retry-full-load` | The same counts, sequential, told to retry because the host is silent | Origins: 240–280 and 270–280 ms, 0.02 MB each |

`not-reading` adds 222 clients that request and never read to the 2,000 viewers of `steady`. These are 12 pairs of trials
with `--window 20s`, four at a time:

| p99 of `steady` | p99 of `not-reading` | Ratio per pair | Geometric mean (95% interval) |
|---|---|---|---|
| 94–162 ms | 81–142 ms | 0.77–1.36 | 0.95 (0.85–1.05) |

`many-channels` has 200 Zipf channels and mixed rungs, and replaces 1% of the viewers each second. These are six rounds
of 8,000 viewers with `--server-cores 4 --cluster-cores 12 --capacity 12000`:

| Experiment | CPU µs | p99 ms | Mean part, kB | Growth of the edge's memory |
|---|---|---|---|---|
| `steady` | 46.8, 45.6, 43.0, 42.5, 44.9, 42.8 | 137, 123, 167, 124, 206, 170 | 34–37 | 0.1 GiB |
| `many-channels` | 87.0, 66.8, 75.1, 88.0, 61.3, 70.5 | 275, 230, 362, 1,036, 34, 132 | 35–36 | 6.0–6.2 GiB |
| Ratio | 1.86, 1.46, 1.75, 2.07, 1.37, 1.65 | | | |

## The servers and the experiments

This is the state at `27bc0500`.

| Server | Set-up |
|---|---|
| `edge`, `edge-standard`, `label=path/to/vaselka` | In a real cluster, with the freshness checks on and admission unlimited |
| `roofline` | A bare epoll loop with prebuilt responses and the edge's cipher; no flow control, timeouts or validation. Over TLS it needs VAES. |
| `nginx-static` | Files in memory. It cannot hold requests, so viewers are told of each part at no cost to it. |
| `varnish` | With hitch, coalescing in front of an edge on other cores |
| `gohlslib` | One track in memory behind `net/http`. It gets each frame one early, because it ends a part only on the next frame. |

`edgebench stress --capacity N` runs these experiments, where N is a result of `compare`; `--experiments` selects some.

| Experiment | Load |
|---|---|
| `steady`; `not-reading` | Two thirds of N; with 10% of clients that never read |
| `many-channels` | `steady` on 200 Zipf channels and mixed rungs, replacing 1% of the viewers each second |
| `overload`; `overload-fixed-limit` | Twice N; with `--max-viewers`. These viewers ignore the bitrate ceiling. |
| `inherit` | 60% of N, and then half as many again within 200 ms |
| `starved` | A quarter of N, on an edge that is stopped for most of the time |
| `small-audience`, `full-load`, and both with `retry-` | The origins' cost with 1,000 and N viewers; with a silent host |

## Three releases compared

These were the current figures at `27bc0500`.

`edgebench compare --window 4s` ran with hinted viewers of 720p over HTTP/2 and TLS, in interleaved
rounds. It had six cores of a Zen 5 virtual machine whose other cores were busy.

| Server | Viewers per core, round by round | CPU µs per viewer-part |
|---|---|---|
| Roofline: a bare loop that only sends prebuilt responses | 6,300, 6,553, 5,075, 4,657, 4,393, 4,880 | 21–30 |
| **Edge** | **6,834, 5,126, 4,835, 5,406, 5,071, 3,962** | 24–34 |
| Edge of the second release | 7,335, 5,161, 5,666, 6,446, 4,992, 4,992 | 21–30 |
| Edge of the first release | 3,369, 2,711, 2,588 | 41–51 |
| nginx from conda-forge, serving static files | 1,352, 1,727, 1,139 | 81–109 |
| gohlslib | 748, 724, 577 | 201–251 |

The part that contains a keyframe sets the limit. The goal of 4,000 is missed in one round of six, and depends on the processor: on Zen 3, an
earlier version held 3,037 to 3,738. The edge holds about a tenth fewer viewers than the second release, whose playlists were 3.2 kB shorter.

The next table is for 240p, on an otherwise idle Zen 5 virtual machine with six cores.

| Server | Viewers per core | CPU µs per viewer-part |
|---|---|---|
| **Edge** | **8,747, 8,747, 8,471** | 20–22 |
| Edge of the second release | 10,686, 9,404, 8,871 | 18–20 |
| Edge of the first release | 6,595, 6,964, 6,617 | 27–29 |
