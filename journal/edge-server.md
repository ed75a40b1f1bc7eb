# The edge's HTTP server: from net/http to the roofline

## Problem

The edge is the service's main cost. With net/http, one viewer-part (a blocking playlist and a 480p part) over HTTP/2
and TLS cost 276 to 313 µs and 155 KiB. A bare epoll loop with no flow control, timeouts or validation needs about 40 µs,
nearly all of it in the kernel and in AES-GCM. The goal was 80% of that loop's capacity from a server that is safe to expose.

All figures are from a 32-vCPU AMD EPYC virtual machine that was running other work, on loopback. One configuration
varied by 10 to 20% between runs, so only alternating or side-by-side runs are compared. The final comparison with other
servers is in `docs/testing/benchmarks.md`.

## The design

| Decision | Alternative | Why |
|---|---|---|
| One event loop per core that owns its connections | A goroutine per connection with prebuilt frames | A loop can order the work of thousands of connections, which turned out to matter more than its lower overhead |
| `crypto/tls` behind a fake `net.Conn` | Our own record layer | It costs three copies, 4% of the profile, and keeps cryptography out of this repository |
| The handshake is a coroutine (`iter.Pull`) on the loop | A pool of handshake goroutines | `crypto/tls` cannot resume a handshake after a would-block error. Goroutines would compete with the loop for its core; a coroutine runs only when the loop has time. |
| One `http2.Framer` per worker | One per connection | Its only state between frames is the order of CONTINUATION frames, which the connection checks |
| Response heads without the HPACK dynamic table | Indexed fields | One encoding is valid on every connection. It costs about 100 bytes per response. |
| A batch of 16 KiB after a short write, doubling to 256 KiB | A fixed size | Fast clients get a part in one write. Slow ones have little ciphertext queued, which cannot be canceled. |
| HTTP/1.1 closes after any request with a body | Skipping the body | There is no length parser that could disagree with a proxy |

With 500 viewers, this design took 69 to 72 µs where net/http took 276 to 313; over HTTP/1.1, 55 to 64 against 124 to 128.

## Changes, each by itself

HTTP/2 with TLS and preload hints, 4,000 or 5,000 viewers on two cores, unless stated. Except for the shaped viewers,
these rows did not use `edgebench`: a temporary driver fed the edge 37.5 kB parts directly, with no cluster behind it.

| Change | Before | After | Kept |
|---|---|---|---|
| The **viewers'** loops sleep 0.5 ms between polls while events are frequent | 67 to 68 µs | 60 to 61 µs | Yes |
| The same in the edge, with these unshaped viewers | 60 to 61 µs | 61 µs | Yes, for the next two rows |
| Sleep up to 2 ms, in proportion to the connections (shaped cleartext viewers, one run) | 70 µs | 66 µs | Yes |
| Raw `nanosleep` and `epoll_wait(0)` (the same run) | 66 µs | 62.5 µs | Yes |
| A connection, its protocol state and two streams in one allocation | 59 to 60 µs | 57 to 60 µs | Yes; it also removed a pool |
| Read a connection's next request after the burst | p50 79 to 83 ms, p99 171 to 279 ms | p50 61 to 69 ms, p99 128 to 151 ms | Yes |
| Transparent huge pages for the heap | 56 to 60 µs | 60 to 63 µs | No; a `madvise` loop, never committed |
| Prefetch the next two connections (3,000 viewers on one core) | 53, 55, 58 µs | 52, 51, 42 µs | No; commit c465348 |
| cubic in place of BBR | 61 µs | 62 to 64 µs | No |
| `TCP_NOTSENT_LOWAT` of 16 KiB (cleartext, 100 kB parts) | 50 to 55 µs | 51 to 54 µs | Yes, for slow links |

**Waking the client was the second largest cost.** The first profile had 18% in `_raw_spin_unlock_irqrestore`: the
interrupt that wakes the receiving thread, which is expensive in a virtual machine and is charged to the sender. A thread
in `nanosleep` is not woken by its sockets. With shaped viewers the edge's own sleeping was then 12% of its profile, and
the Go runtime's monitor thread 5.5%, because each ordinary system call makes it poll again.

**The order of work gained more than any saving.** Capacity is limited by the last write of the keyframe's burst. The
first loop polled every millisecond and served whatever was ready, so a quarter of the burst went to parsing requests for
the *next* part. Not polling during a burst would delay new viewers and window updates by up to 200 ms. Instead polling
is edge-triggered, and only input from connections that the burst has already served is postponed.

**Cache misses are what remains.** After AES (25%) and the kernel (40%), the profile is flat: about 45 entries of
0.5%, or 0.3 µs, each the first touch of some object. The guess that nested page tables were the cause was wrong, since
huge pages changed nothing. Prefetching lowered the user time outside AES by about 7% on average (the 42 µs run was a
quiet moment of the machine), which does not justify assembly and unsafe pointers.

## The gap to the roofline

Microseconds per viewer-part from `perf` samples of the server's core: 2,000 hinted viewers over HTTP/2 with TLS, the mean
of three alternating `edgebench trial` runs at 1d52d09. The totals ranged from 51 to 57 and from 36 to 46.

| Code | Edge | Roofline | Difference |
|---|---|---|---|
| Kernel | 21.8 | 21.3 | 0.5 |
| AES-GCM encryption | 13.1 | 13.8 | −0.7 |
| This repository: streams, validation, waiters, scheduling | 6.9 | 0.8 | 6.1 |
| `memmove` | 2.2 | 0.0 | 2.2 |
| The rest of TLS | 4.5 | 2.5 | 2.0 |
| Go runtime and other libraries | 3.7 | 1.9 | 1.8 |
| `x/net/http2` and HPACK | 2.1 | 1.9 | 0.2 |
| Total | 54.2 | 42.2 | 12.0 |

The guess had been that `crypto/tls` is most of the gap. With every copy it is a third; half is our own code, spread
over many small functions. Nothing was changed: the only copy that we can avoid while `crypto/tls` writes the records, the
joining of frames, is worth about 0.7 µs (estimated), which is below the noise.

## Second pass: requests, copies and cache misses

The two versions ran at the same time, with both edges on one core, so that they shared the machine's noise. *Shaped* is
`vaselka bench` with 900 to 1,000 cleartext HTTP/2 viewers and parts of about 88 kB. *TLS* is `edgebench trial` with 1,300
hinted viewers. A cell lists the edge's µs per viewer-part, round by round.

| Change | Load | Without | With | Kept |
|---|---|---|---|---|
| Reuse a connection's constant fields, and decode each path once per worker | Shaped | 76.3, 75.4, 73.0 | 69.2, 68.1, 68.5 | Yes |
| | TLS | 60.4, 60.4, 57.5 | 59.4, 58.5, 53.7 | |
| `sendfile` from a memfd, with frames of up to 1 MiB | Shaped | 75.1, 78.0, 67.1 | 80.9, 80.9, 77.4 | No; commit 717ee63 |
| `vmsplice` and `splice` from huge pages, with the same frames | Shaped | 83.8, 76.4, 86.6 | 82.3, 76.8, 81.8 | No; commit 5814db9 |
| Prefetch the next three connections, with their TLS state | Shaped | 73.1, 69.3 | 72.7, 70.5 | No; like commit c465348 |
| | TLS | 55.2, 51.3, 48.1, 56.9 | 52.7, 49.6, 49.0, 55.8 | |

**HPACK was 7% of the shaped profile**, mostly cache misses on each connection's table. A block that holds only table
indexes and a literal path cannot change that table, so if the rest of it equals the previous block, so does its meaning.
Any other block goes to `x/net/http2/hpack`, and a fuzz test compares the two routes. A client that indexes its paths, as
Go's does, or sends changing CMCD header fields, gains nothing.

**Zero-copy removed a quarter of the profile and added as much.** Allocating, zeroing, filling and freeing socket pages
was 20 to 25%. But a part is 22 pages of 4 KiB, each of which needs a lookup, a pipe slot and reference counts, and the frame
header needs a system call of its own. The viewers saved 0 to 6%. It would also serve only cleartext clients that accept
large frames. `MSG_ZEROCOPY` was not tried, because the kernel copies on loopback, and `io_uring` neither: the entry into
the kernel and the descriptor lookup are about 2% of the profile.

After this pass, the edge used 54.0 and 55.8 µs over TLS where the roofline, beside it, used 42.5 and 45.0: **79 and 81% by
CPU time**. A shaped profile with 10 channels has 62% in system calls, 9% in receiving the channels, and 5% in rendering
and compressing their playlists.

## Mistakes

- Socket options were set on the listener, for accepted sockets to inherit. A test of `RST_STREAM` received 2 MB after
  the reset. Go listens with Multipath TCP by default, and a plain client's socket did not inherit
  `TCP_NOTSENT_LOWAT` from it. Options are now set per socket.
- The playlist and the hinted part at first shared their TLS records, which saves one record and is invisible on
  loopback. On a slow link the player could not decrypt the playlist until 16 kB of the part had arrived, and took that
  for lag: over TLS, deal reach was 94.19% against 94.66%, and the bitrate 2,851 against 3,067 kbit/s. Each response now
  ends its record, within the same system call.
- Reads were first deferred for at most 150 ms. Bursts at capacity last 150 to 190 ms, so the reads returned exactly when
  they hurt most. The limit is now one part duration.

## What is left

- HTTP/2 with TLS misses the goal in most rounds, and HTTP/1.1 meets it: see `edge-benchmark.md`.
- Go's AES-GCM seals 2.9 GB/s here and does not use VAES. It is a quarter of the cost, for the roofline loop too.
- Waking a request allocates nothing, but receiving one does, inside `x/net/http2` (frames) and `crypto/tls`. Before paths
  were cached, that was 6 allocations and 260 bytes per viewer-part.
- Each channel costs about 5 ms of CPU per second, for receiving five rungs and rendering their playlists: 1,500 viewers
  took 48 µs per viewer-part on one channel, and 68 to 69 µs on 30 channels with churn. So many channels stay within 1.5
  times the cost of one only from about 42 viewers per channel. Subscribing to single rungs would lower that.
- A real network card was not measured.

## Every limit of the server

This is the state at `27bc0500`.

| Limit | Value | When exceeded | `reason` |
|---|---|---|---|
| TLS handshake; one request head | 10 s | Reset | `read_timeout` |
| Wait for a TLS handshake to start | 600 ms | Reset | `handshake_backlog` |
| Time in which a client acknowledges none of its output | 30 s | Reset | `write_timeout` |
| Requests older than 30 s that still make progress | 128 per worker | Reset | `write_timeout` |
| Memory that only unanswered requests keep alive, such as media that the edge has dropped | An eighth of the heap limit | The connections that hold the most are reset | `memory_limit` |
| Connection without a request | 5 min on an edge, and 1 min on a router. An HTTP/2 client can ask for 5 s. | GOAWAY or close | `idle_timeout` |
| Request head | 16 KiB | 431 | `protocol_error` on HTTP/1.1 |
| Request body | HTTP/2 discards 64 KiB; HTTP/1.1 reads none | The response is sent, and the stream or connection ends | |
| Concurrent requests per connection | 100 | `REFUSED_STREAM`; an HTTP/1.1 pipeline closes after the 100th | |
| HTTP/2 frames that request nothing | 1,000 per second | GOAWAY `ENHANCE_YOUR_CALM` | `flood` |
| Reset requests that are still held | 200 | The same | `flood` |
| Header block | 64 KiB encoded, 1 MiB decoded | The same | `flood` |
| Input per turn of a connection | 16 KiB, as read and after HPACK decoding | The rest waits for the other connections' turns | |
| Connections | The open-file limit minus 512 | The edge samples the connections that are not playing, and resets the one that has been idle longest. | `connection_limit` |
| Requests in progress | 32,768 per worker | Each connection gets only 8 | |
| Errors per connection | 20 per second | Further ones are delayed by 250 ms | |
| Requested channel names that do not exist; after requests for 256 channels that are off the air, those too | 128 at a time; on a router, 4,096 requests | 503 `overloaded`, never for a live channel | |
| Connections of one `viewer_id` with a request in the last 3 s, in all channels. A cache's do not count. | 16 | 429 `viewer-limit` | |
| Channels opened by one connection | 8, once half of the memory is taken | 503 `overloaded` | |
| Rungs that the edge receives for one connection | One, and 12 for each that it downloads. A new connection gets three in advance, or one while others close without having used theirs. | The edge fetches only the parts that it requests, each in one round trip to the parent | |
| Collections of `/metrics` | 10 per second | Requests share the next one | |

`reason` is the label of `vaselka_http_closed_connections_total`. A client that does not read holds at most one
unwritten batch, of 16 to 256 KiB, and references to shared responses. There is no limit per client address, because
caches and mobile carriers put many viewers behind one. A client that plays on thousands of connections, or opens thousands a second, looks like a crowd,
so filter such sources in front of the edge. Thousands of connections that request media at once and never read also count as a
crowd for about 2 s, in which the other viewers lose bitrate.
