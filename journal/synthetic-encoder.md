# The synthetic encoder: frames that prove themselves

## Problem

One test source has to serve three consumers. A checker must be able to say that every received byte is right, on any
machine and with no reference file. Stock decoders must play it. And 2,000 channels are 2.6 GB/s, which must not cost
more than the servers under test.

## How a receiver knows the right bytes

| Option | Why not |
|---|---|
| Loop a clip that x264 encoded | A repeated or misrouted frame looks like a right one. |
| Encoders log a hash of each frame | 300,000 hashes a second at full scale, which every viewer machine would need while it runs. |
| A checksum inside each frame | It detects corruption, but needs a second pass over the bytes at the encoder. |
| **The frame is a pure function of parameters that it carries** (chosen) | The verifier reads 45 bytes of identity, builds the frame again and compares. |

The padding is a slice of one pseudo-random pool, at an offset that is the CRC of the identity. A changed identity
therefore selects other padding and fails too: a test flips each byte of a part's samples, and each flip is reported.
The pool has no zero byte, so the padding needs no emulation prevention and is one copy.

Every parameter that changes the bytes is in the identity, including the clock's drift and the index of an omitted
keyframe. That is why a host fault can change them in the middle of a session without telling any verifier.

The identity holds the *true* capture time. A host with a wrong clock lies only in the time that it gives the ingest
protocol, so latency is measured against the truth while the packager has to cope with the lie.

## A picture that shows the time

The smallest decodable H.264 is a grey keyframe followed by skipped frames, which shows nothing. Drawing with raw
(`I_PCM`) macroblocks costs 386 bytes each, and a 240p delta frame has about 1,000.

At quantizer 28, the DC level of an Intra 16x16 macroblock adds exactly that level to every sample. With horizontal
prediction, a flat macroblock of any brightness then costs 6 bits if it equals its left neighbour and about 40 if not.
A delta frame codes only the cells that changed, predicted from skipped neighbours whose value is known. That is enough
for a clock, a bar that grows every 100 ms, and the word DEAL from the exact frame of an announcement. All five rungs
decode with `ffmpeg -err_detect explode -xerror`, also with a keyframe omitted.

## Cost

`go test ./internal/lab/load/encoder -bench .`, one core of a shared AMD EPYC virtual machine, three runs:

| | GB/s |
|---|---|
| Copying the padding alone, within the cache (the limit) | 50.8 to 51.2 |
| Building frames of all five rungs | 5.1 to 5.4 |
| Verifying a 480p segment | 2.3 to 3.0 |

Building is ten times slower than the bare copy, and the bit writer is the largest part of the difference. Caching slices
by picture would close some of it. It was not built: 2,000 channels already take half a core, and the same bytes then
pass through sockets, which cost far more.

## A mistake

A restarted session took the current time as the capture time of its frame 0. The previous session's last frame still
had up to 33 ms to run, so the two overlapped, and the viewers' meter counted a repeated frame: 214 false violations in
one run of the host faults. A new session now starts when the last frame of the old one has ended.
