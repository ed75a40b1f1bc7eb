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

Ratios of the medians in `docs/benchmarks.md`:

| Edge over | HTTP/2 + TLS, hinted | Sequential | HTTP/1.1, hinted | Sequential | Target |
|---|---|---|---|---|---|
| Best coalescing peer (gohlslib) | 3.8 | 3.8 | 3.3 | 2.7 | 5 for HTTP/2: **missed** |
| Varnish | 5.2 | 4.4 | 4.9 | 3.5 | 2.5 for HTTP/1.1: met |
| nginx, static | 2.3 | 2.3 | at most 1.9 | 1.5 | 2 for HTTP/2: met |
| Roofline | 0.67 | 0.68 | 0.96 | 0.82 | 0.8: **missed** for HTTP/2, met for HTTP/1.1 |
| `baseline` tag | 3.9 | 3.5 | 2.4 | 2.5 | |

The roofline itself is only 5.5 to 5.7 times gohlslib, so 5 times needs about 90% of it. The edge's gap exists only with
HTTP/2 over TLS, about 10 to 16 µs per viewer-part. There the roofline encrypts straight from the shared response and has no
flow control, while the edge joins the frames and `crypto/tls` copies them again. The shares were not measured separately.

Varnish's parameters were not searched again for one core. It is slower than gohlslib here over HTTP/1.1, so the ratio to
gohlslib is the safer one.

## Wrong guesses

- Adaptive admission refused 256 of 400 viewers that started at once, at a p99 of 36 ms. The peers admit everyone, so the
  comparison lifts the limit, and `stress` tests admission separately.
- The benchmark's own encoders could not publish to the baseline cluster, because the ingest protocol had changed. Each
  cluster now runs the encoders of its own binary.
- With 200 channels, the window began while the edge was still filling 2.4 GB of media, and the viewers' loops had every
  core and 256 events per poll. Both runs that measured anything were invalid, at 1.6 and 1.8 times one channel's CPU against
  a target of 1.5. The warm-up now lasts a whole retention and the loops leave a core free, but **this has not been rerun**.
  At 8,000 viewers the edge receives 2 Gbit/s to send 11, so some excess is expected.
- A 5 s window holds five keyframe parts, which set the p99. `steady` alone ranges from 80 to 108 ms, so the 10% bound for
  viewers that do not read (+12%, −18%, +3% by round) is within the noise.
