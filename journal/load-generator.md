# The load generator

## Problem

A simulated viewer costs as much as the edge that serves it, and both share a machine in the large runs. 3,000,000 viewers
on 2,000 cores leave about 95 µs per viewer-part for the two together. The goal was 15,000 shaped viewers on 4 cores.
**It was missed: 4 workers hold 8,000 at full quality, and saturate near 10,000.**

## Design

- **One transport.** A `net/http` client was planned as the portable first version. The event loop runs on macOS too, so
  it was never written, and `net/http` serves as the other end in the client's tests.
- **Verify once.** The first body under a name is compared with the encoder's frames, and later ones by CRC-32C straight
  from the read buffer. Playlists are cached by their whole body: a 32-bit key would collide several times in a large run.
- **Channels per shard.** With every shard drawing from the whole Zipf distribution, every edge pulls nearly every channel.
  One contiguous slice per shard would leave the first shards nothing to swipe to. Eight slices per shard, in alternating
  order, give at most 20 of 2,000 channels on each of 250 shards, and the sum is still Zipf.

## Changes, one at a time

Six binaries ran at once as shards of one run, 1,000 viewers and one core each, three times in different orders. The
machine was heavily loaded and the loops were half idle, so the figures are high and only their order matters.

| Commit | Change | µs per viewer-part | Other effect |
|---|---|---|---|
| `af37c0f` | Start | 132, 127, 123 | 15 timer runs per part |
| `e9598a2` | Dial after the modelled handshake | 127, 107, 125 | 6,300 connections fall to 2,850: attempts in an outage used a socket each |
| `92eafbf` | Fixed HPACK bytes in place of `hpack.Encoder` | 124, 104, 114 | |
| `2520ba4` | A scheduler per viewer, run up to one uplink delay late | 113, 104, 122 | 4 timer runs per part |
| `9a1464f` | Huge pages under the heap | 110, 103, 106 | |
| `733f293` | The two held requests share a write | 109, 90, 101 | The edge sees fewer packets than from a phone |

No single step is outside the noise; together they gain 17 to 29%. On a quiet machine with 8,000 viewers on 8 cores, first
against last, the viewers cost 80–88 against 80–82 µs. The first was saturated, though, and carried smaller parts: 1,160 to
2,703 kbit/s against 2,746 to 2,777.

## What did not help

| Guess | Result |
|---|---|
| BBR's pacing and the unsent limit split writes on loopback | CUBIC without a limit: 80–82 µs for the viewers either way, and 59–64 against 60–64 for the edges |
| Edge and viewers on one core keep the bytes in its cache | 89 + 59 µs at 1,000 viewers, against 79 + 50 at 2,000 on two cores (one run) |
| Batching timers would remove most of the model's cost | It cut timer runs by three quarters, and CPU by under a tenth |

What remains is about 36 µs per part and 0.6 µs per kB. Nearly half of a profile is the kernel, and the rest is flat: each
viewer's state is cold after 200 ms. Discarding bodies with `MSG_TRUNC` would save the copy, and give up verification.

## Measuring the generator itself

- With 256 reads between timer runs, p99 timer delay was 22–44 ms at 8,000 viewers, which is invalid. With 32 it was 6–16 ms
  in later, less crowded runs. That hides a backlog in the sockets, so the report gained `socket_delay`: at 10,000 viewers
  its p99 is 330 ms while the timers are 13 ms late and the probes see 122 ms.
- The checker would charge that backlog to the edge, so probes and recorded viewers have their own loops.
- P5 on the recorded sample gave a false violation (2 viewers, median stall ratio 36%). It is judged on all viewers.
- Viewers bound to one router never started after it was killed. Playback URLs now rotate like DNS addresses.
