# Seal once, copy once

## Problem

At 720p over TLS, a viewer-part cost 71 µs, of which `crypto/cipher` took about 22 and three copies about 7. The
roofline loop used the same cipher, so it did not show the hardware's limit.

Unless stated, figures are from a Zen 4 virtual machine at about 2.3 GHz whose other cores and host were busy. That
nearly doubled every time, so only interleaved or simultaneous runs are compared.

## The primitive

Nanoseconds to seal one record, best and median of 200 interleaved batches:

| Option | 600 bytes | 16,385 bytes | Needs |
|---|---|---|---|
| `crypto/cipher` | 409, 628 | 5,178, 11,385 | |
| OpenSSL 3.6.5 through purego, five calls per record | 1,636, 2,191 | 3,432, 6,311 | A newer library than Debian's at run time |
| **512-bit VAES, generated with avo** (chosen) | 305, 392 | 2,359, 4,026 | Our own assembly |
| The same, from four buffers | 318, 409 | 2,420, 4,045 | |

OpenSSL's main loop is about as fast as ours; the calls into it are the difference, and they are worst for requests and
playlists. That option was a microbenchmark only, and was never committed. cgo would need a C compiler, and these kernels
have no kTLS. Karatsuba multiplication with paired three-way XORs gained a further 3 to 5% (commit 087de3a).

Each of the four lanes runs its own Horner chain, so the key holds 12 powers of H where the usual layout holds 32. A key is
368 bytes, and each connection's two keys are cache misses at every part.

Only AES-128 was built, because `crypto/tls` selects it for any client with AES instructions.

**Building only for AVX-512 was a mistake.** The first idle machine that measured it was a Zen 3, which fell back to
`crypto/tls`: 1,833, 1,857 and 2,668 viewers per core at 720p, against the first release's 2,103, 2,082 and 2,422 (nginx: 885,
603, 852; gohlslib: 607, 530, 675). At 240p it was 7,118, 9,213 and 6,693 against 8,993, 6,280 and 8,415. The generator now also
emits a 256-bit version (commit 3eeed35). On the Zen 4 it seals a record in 2,610 ns at best and 4,020 at the median, where
`crypto/cipher` beside it took 4,370 and 6,980.

## Taking over from crypto/tls

| Need | Solution | Rejected |
|---|---|---|
| The traffic secrets | A key log per connection, in a clone of the configuration | Reading private fields |
| No input left in its buffers | Its socket returns at most the rest of one record | |
| The sequence number after session tickets | Open what it wrote with the new key, and count the successes | Assuming one ticket: a wrong count repeats a nonce |
| Tickets on a client | Pass it the records that precede the first data | Parsing tickets ourselves |
| Resumption with cloned configurations | The clone wraps tickets with the original's keys | |

A requested key update is answered just before the next data, so a peer that does not read causes no output.

**Ticket keys** derive from the certificate's private key and the 6-hour period. Random keys in etcd would put a secret in
every backup and add a failure mode. Derived keys have no forward secrecy of their own, which TLS 1.3 does not need, because
Go resumes it only with a new key exchange. TLS 1.2 does need it, and keeps random keys per process.

## Changes, each by itself

Both versions ran at once with their edges on one core, under `edgebench trial` with hinted HTTP/2 viewers. A cell lists µs per
viewer-part in three rounds. The first three rows and the last two also include the other work of that period.

| Change | Load | Without | With |
|---|---|---|---|
| The record layer (3b2c564), against 310412d | TLS, 720p | 142.2, 135.0, 123.9 | 102.2, 94.4, 90.6 |
| | TLS, 240p | 60.0, 59.4, 60.0 | 52.2, 53.3, 53.9 |
| The scheduler, requests parsed in place, and the bitrate ceiling | Cleartext, 240p | 39.8, 41.3, 38.2 | 40.7, 42.0, 39.8 |
| Prefetch the next two connections, and defer input in one step (63849dc) | Cleartext, 240p | 38.4, 38.6, 37.3 | 36.1, 34.7, 37.1 |
| | TLS, 240p | 43.1, 41.6, 42.9 | 40.4, 39.8, 40.6 |
| Prefetch streams while waking requests (6017672) | Cleartext, 240p | 40.0, 35.7, 37.8 | 39.4, 35.1, 37.1 |
| All but the last, against 310412d | Cleartext, 240p | 37.6, 39.5, 36.4 | 37.1, 38.1, 36.2 |
| | TLS, 240p | 54.3, 50.0, 51.2 | 43.1, 40.5, 41.2 |

The cipher and the copies were not timed apart. Between nodes (9d097e8), `BenchmarkRecordRoundTrip` on one core went from
1,171, 1,504 and 1,105 µs to 849, 835 and 463.

A cleartext viewer-part at 240p is two thirds kernel: `sendmsg` 49%, which on loopback includes the viewer's TCP input,
`recvfrom` 10%, and `epoll` 3%. The first release's bare loop was only 1.24 times as fast as its edge, so no work in user
space gives 1.3 there.

## The roofline

The keyframe's part is 117 kB at 720p, 1.67 times the mean. For a p99 of 200 ms, 95% of its burst must end within about
190 ms, so capacity is 200 ms over the time to seal and send it. These are computed from microbenchmarks:

| | Seal | Send | Viewers per core |
|---|---|---|---|
| Instruction limit (10 AES rounds and 3 multiplications per 64 bytes: 5.8 ns), and the best send | 10.6 µs | 36 µs | 4,300 |
| Our cipher at its best, and the best send | 15 µs | 36 µs | 3,900 |
| Both at their median on the busy host | 29 µs | 69 µs | 2,040 |

The send is a C loop over 2,000 loopback sockets, interpolated between 70 and 140 kB. It is bound by the kernel's copy into
pages that another core last read: about 3 GB/s, and a quarter of the edge's profile. Aligning the buffer or the size to 64
bytes changed nothing. The roofline loop reached 1,614, 2,058 and 2,058 on that host.

Zero-copy was not tried again. `MSG_ZEROCOPY` copies on loopback, and `vmsplice` does not tell when a loopback peer has
finished with a page, so reusing one could corrupt a record. With a network card, `MSG_ZEROCOPY` is the next step.
