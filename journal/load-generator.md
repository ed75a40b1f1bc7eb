# The load generator

## Problem

A simulated viewer costs as much as the edge that serves it, and both share a machine in the large runs. 3,000,000 viewers
on 2,000 cores leave about 95 µs per viewer-part for the two together. The goal was 15,000 shaped viewers on 4 cores.
It was missed: the first design held 8,000 on 4 workers, and cost 103 µs per part on the large runs' machines. The second
goal was to halve that. **It now costs 75 µs there, and 54 µs at twice the density with sampled verification.**

## Design

- **One transport.** A `net/http` client was planned as the portable first version. The event loop runs on macOS too, so
  it was never written, and `net/http` serves as the other end in the client's tests.
- **Verify once.** The first body under a name is compared with the encoder's frames, and later ones by CRC-32C straight
  from the read buffer. Playlists are cached by their whole body: a 32-bit key would collide several times in a large run.
- **Channels per shard.** With every shard drawing from the whole Zipf distribution, every edge pulls nearly every channel.
  Each shard therefore watches a few channels, and the sum is still Zipf. `routing.md` compares the ways to divide them.

## The first changes, one at a time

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

That left about 36 µs per part and 0.6 µs per kB.

## One visit per part

A profile with the kernel had no hot function. A third of it was the model and the player, which take a few microseconds
in `simulate`: a viewer ran five times per part, once for its socket and four times for timers, and missed the cache on
most of its state each time. An eighth was going to sleep and waking.

After a part has arrived, nothing can reach a viewer until the next one exists, and the playlist's dates say when that
is. So the viewer runs ahead to that time, as in conservative parallel simulation, and writes its held requests in the
same visit. It stops at any request that the edge could answer sooner, and writes that one on time.

Each pair below ran at once on two shared cores, with 1,300 viewers and one worker each, on 20 channels of one edge. The
host was oversubscribed, so the figures are high, and only those within a pair compare. Parts averaged 75 kB.

| Commit | Change | µs per viewer-part, without → with | Gain |
|---|---|---|---|
| `28c24c5` | Run ahead: 3.4–3.8 timer runs per part become 0.6–1.1 | 117 → 100, 126 → 118, 125 → 112 | 7–14%, with up to 18% more bytes |
| `34d56b8` | Wake for timers only every 2 ms | 89 → 88, 98 → 95, 89 → 89 | 1–3% |
| `90c5e5e` | Block in `epoll_pwait` without telling the Go scheduler | 106 → 91, 117 → 100, 103 → 88 | 14–15% |
| `e0e6f21` | Prefetch the viewer's state | 99 → 92, 97 → 93, 89 → 84 | 4–7% |
| `d162921` | Share playlist buffers | 92 → 91 (one pair) | 1% |
| | All of these | 121 → 83, 127 → 90; with the old one saturated, 124 → 103 and 106 → 88 | 29–32% |
| `17e68bf` | `verified_share: 0.02`, on top | 84 → 73, 91 → 78, 91 → 79 | 13–14% |

Running ahead does not flatter the player: in the first pair, deal reach was 94.47% for both, at 2,702 and 2,718 kbit/s.

The largest gain was unexpected. Whenever a system call blocks for 10 ms, the runtime's monitor thread takes its
processor, and then polls every 20 µs again. The nearly idle loops of the probes and the recorded viewers kept it doing so:
7,000 context switches a second against 1,800, each with a timer that the hypervisor must program.

Discarding needs frames as large as a part, because a frame header cannot be skipped. It takes three reads in place of
one. The first version left the later reads to the loop's queue, so many viewers began a part before its first copy was
complete, and each buffered it: only 64% of parts were discarded, and it gained 4%.

| Also tried | Result |
|---|---|
| Touch the heap before the start, and keep it with a ballast (`0c15a55`) | No gain; the heap outgrew its huge pages, and page faults rose from 11 to 1,000 a second |
| Do not wake for a model that awaits only acknowledgements | 10% fewer timer runs, and under 1% of CPU |
| A fixed receive buffer of 1 MiB, and Reno on the client | 2–3%; the loss probes that follow a late read were as frequent |

What remains, with discarding: 26% is the request's write, which on loopback includes the edge's receive path; 17% the
reads and their acknowledgement; 9% prefetching; about 20% the model and the player. A part takes 4.6 packets.

## Overload

At 7,400 viewers per machine, with the edges at a higher priority, one generator fell behind and never recovered: it opened
423,000 connections and ran out of descriptors. Timers had priority over reads, so players saw silence while their parts
lay in the sockets. They raced new connections, and the handshakes prolonged the backlog.

Now input enters the model at the poll that reported it, a viewer reads before its timer once the backlog is 200 ms, and
racing attempts wait while timers are 50 ms late. One loop with 3,200 viewers, in two pairs of runs:

| | Deal reach | kbit/s | Connections | p99 timer delay |
|---|---|---|---|---|
| Before | 85.9% | 854 | 16,100 | 33 ms |
| Always read before a timer | 93.5%, 93.4% | 1,912, 1,685 | 4,600, 4,900 | 220, 268 ms |
| **Only with a backlog** | 93.2% | 1,748 | 5,500 | 236 ms |

The timer delay now shows the overload that it used to hide. Always reading first was also 4% cheaper, but in ordinary
bursts it raised the p99 timer delay from 13–20 ms to 23–24 ms, which is invalid.

We did not hide the lateness of a viewer's own requests by back-dating their responses: a part could then arrive before it
existed.

Linux waits for an RCU grace period whenever it doubles a threaded process's descriptor table: 28 to 40 ms here, for every
thread that opens a socket. A zone loss takes 3,700 viewers towards the step at 4,096, and in one rehearsal the p99 timer
delay of three shards rose from 5–8 ms to over 20 ms at that moment. Event loops now grow the table at their start. When one of two local
edges with 2,000 viewers was killed, the longest timer delay was 48 ms before and 31 ms after (one run each). We have not
shown that this was the whole cause.

## Measuring the generator itself

- With 256 reads between timer runs, p99 timer delay was 22–44 ms at 8,000 viewers, which is invalid. With 32 it was 6–16 ms
  in later, less crowded runs. That hides a backlog in the sockets, so the report gained `socket_delay`: at 10,000 viewers
  its p99 is 330 ms while the timers are 13 ms late and the probes see 122 ms.
- The checker would charge that backlog to the edge, so probes and recorded viewers have their own loops. They also take
  the kernel's arrival time (`SO_TIMESTAMPNS`), which does not depend on when their loop ran.
- P5 on the recorded sample gave a false violation (2 viewers, median stall ratio 36%). It is judged on all viewers.
- Viewers bound to one router never started after it was killed. Playback URLs now rotate like DNS addresses.

## Timer runs and the cost of a part

Timer runs per part had risen from 0.88 to 1.32 between two large runs, and the player's new rung logic was the suspect.
**It was lateness.** In one run on 18 machines, generators that were on time had 0.48 to 0.56 runs per part, and those that
were late had 0.7 to 1.15. A viewer ran ahead only until the next part was due. Once a read came later than that, it did
not run ahead at all, and woke every 30 ms, which kept the generator late. Viewers on slow links did the same all the time.

A viewer now runs ahead whenever no input can reach it, which includes having no request at the edge. Each pair below ran
at once on one core, with 1,500 viewers of 360p each. Sequential runs differed by 15% with the machine's other load.

| Change | Timer runs per part | µs per part, without → with | Kept |
|---|---|---|---|
| Run ahead without requests; no margin for clock offsets | 0.53 → 0.34 | 46.4 → 46.0, 38.2 → 37.3 | Yes |
| Reno on the client's socket | | 44.3 → 44.0, 42.1 → 41.7 | Yes |
| A timer that only writes does not load the viewer; prefetch the next connection | | 44.7 → 44.4 | Yes |
| Read 16 sockets, then run 16 models, then write, for the instruction cache (`b86f9bb`) | | 39.8 → 41.0; with 48, 40.6 → 42.7 | No |
| Decode a repeated bitrate ceiling once | | 3% of a busy machine's profile; not timed | Yes |

Deal reach differed by at most 0.05 points within a pair. **The goal of 35 µs was missed**: on the 8-core machines a part of 360p
still costs 35 to 54 µs. A third of that is the request's write, which on loopback runs the edge's whole receive path and its
acknowledgement. An eighth is the reads, and a quarter the model and the player. No function has over 6%. One loop with
4,900 viewers and a core to itself needs 29 to 30 µs, because it sleeps less often.

When should a timer wait for the viewer's unread input? With those 4,900 viewers, in two runs each:

| Read first | µs per part | Socket delay p99 | Deal reach |
|---|---|---|---|
| Never | 36, 40 | 150, 1,329 ms | 94.8%, 83.3% |
| Always | 31, 32 | 150, 220 ms | 94.8%, 94.8% |
| **With a backlog of 200 ms** (kept) | 30, 29 | 80, 80 ms | 94.8%, 94.8% |

One bug made every overload look worse than it was. The client decoded all header fields when a response had a bitrate
ceiling, and the edge's real send time was then added to the modelled one. To the player, the edge's clock jumped whenever a
ceiling began or ended.

## A loop that stays saturated

After a zone loss, some generators stayed at 99% of their core for 10 s while others on the same machine were back at 75%. Their
timer runs rose from 4,000 to about 25,000 a second. A viewer whose input waits in the backlog cannot run ahead, so its timers fire, and
those visits take the time that would clear the backlog.

We let a timer read its viewer's input first while timers were under 6 ms late (`3775f3b`). Three alternating runs on each of two machines
stopped the generator for 250 ms. With 4,500 viewers on the faster machine, both versions recovered in 1 to 3 s. With 3,800 on the slower one,
the old version stayed saturated in one run, and the new one in two, in which it had saturated even before the stop. It was not kept.

Skipping such timers would end the feedback, and the model would be no less exact, because input enters it at its own time. We did not:
their lateness is what marks an overloaded run as invalid.

## Whose delay is a late answer?

A soak on a busy machine had 49 late answers that no edge had counted. Recorded viewers had the kernel's time for the last packet of a read,
and otherwise relied on samples of their own stalls. That left three ways to charge a stall to the edge: one between reading the clock and
writing the request, a later response in the same read, and a request cancelled while its answer lay unread in the socket.

| Option | Verdict |
|---|---|
| A connection of its own for playlists, as the minimal client has | Exact, but it would no longer test the edge's shared write of a playlist and its part |
| Read only to the end of each response | Linux merges queued packets and keeps the newest time |
| **The kernel's time where it is the answer's own, and otherwise the last poll that proved the answer absent** | Chosen. Such loops poll every 5 ms, and are allowed 20 ms. |

An answer that is late while the client is stalled, and shares its read with a later one, cannot be decided by any client. The edge counts it.

## Cheaper than the edges?

The goal was a generator that takes less CPU time than the edges that it loads. **It is missed.** Without the continuous prefetch, the ratio fell from 1.37 to 1.18
with 4 channels, and from 1.48 to 1.35 with 120, where the same process also runs the encoders. One loop with 1,400 viewers at 3,200 kbit/s over TLS took 0.81 cores,
against 0.57 for their one edge:

| Work | Share |
|---|--:|
| Decrypting, copying from the socket, and the CRC of each body | 17% + 8% + 6% |
| The requests' writes, which on loopback run the edge's receive path | 19% |
| The network model and the player | 22% |
| Polling and sleeping | 13% |

The first two rows mirror the edge's own work, and the third has no counterpart there. Reaching a ratio of 1 would take the whole first row, which means reading no
media. TLS 1.3 allows skipping records, but a benchmark that checks no bytes is not worth its cores. Polling at a fixed tick would save the fourth row. It would also spare
the edges their wake-ups of the generator, and so flatter them against earlier figures. Neither was built.

## A timer that finds queued input

On 18 machines at 12,000 viewers each, generators were 83% busy besides 12% of stolen time, and ran 1.3 timers per part. Locally, one loop with 2,500 viewers had a p99 timer delay
of 2 ms in every second but the two after an edge's death, which had 64 and 72 ms and made the run invalid. In those, 83% of its time was in timers, and two things fed that:

- While input waited in the loop, its viewer's timers ran the model past it. That visit was wasted, and the input then entered the model late.
- The backlog flag came from the oldest entry of the loop's queue. Once timers did the reads, that queue held only stale entries and lost 64 per iteration, so the flag outlasted the backlog.

In `3bb49d28`, a timer left such a viewer to its read, and only wrote what was due. It read a connection whose own input had waited for 200 ms.
This is the skipping that was [declined above](#a-loop-that-stays-saturated), with that bound. **Its cost:** a request that the player would have made on that timer leaves with the read, up to 200 ms later,
and `socket_delay` shows that, but `timer_delay` does not.

Each pair ran at once against the same three edges, with 360p and 2% verified, on a busy machine. The new version also has the two smaller changes below.

| Load | Cores, old → new | Timer delay p99, ms | Deal reach |
|---|---|---|---|
| 1,700 viewers each, sharing one core; two pairs | 0.409 → 0.393, 0.421 → 0.408 | 11 → 10, 46 → 10 | Equal within 0.05 points |
| 4,400 viewers and a core each, which is too many, and an edge is killed; two pairs, without the HPACK change | 1.00 → 1.00, 0.98 → 0.97 | 80 → 72, 77 → 97 | 89.3 → 90.8%, 93.9 → 94.2% |
| 1,000 viewers each, and edges that are stopped for 40% of the time | 0.276 → 0.282 | 6 → 7 | Equal within 0.1 points |

So the gain is 3 to 4% where sockets queue, and a saturated loop remains invalid. A part of 360p still costs about 45 µs.

**The skipping was taken out again.** The timer delay decides whether a run is valid, and it no longer covered those requests, so the change lowered the gauge without making the viewers punctual.
Timers run the model on time as before. Only the bound for each connection remains, in place of the loop's flag. The runs of `4ee43567` to `7d0eadd7` were judged with the skipping.

| Also tried | Result | Kept |
|---|---|---|
| `TCP_INQ` on the discard, which saves the third read | 1.9% of the profile before, and none after; `recvmsg` gives some of it back. Not timed alone. | Yes |
| The date that an edge inserts into the HPACK table each second is decoded in batches, and Server-Timing is found by its prefix instead of in every 15th block | 2.2% of the profile before. Not timed alone. | Yes |
| Prefetch the player's queue, estimator and controller | 0.397 cores with and without | No |
| Profile-guided optimization | 0.326 → 0.323 and 0.321 → 0.316 cores, for a second compilation of everything | No |
| No idle Go processor, so that a preemption wakes no thread | 0.399 → 0.384 cores, but timer p99 6 → 16 ms | No |
| No timer while the next part and its playlist are both requested and late | No change. The guess was that late edges cause those visits, and they are under 1% of the parts. | No |

Late edges do multiply the visits: counted per part, 0.18 visits and 0.06 separate writes became 0.7 and 0.45. A response that arrives shortly before the next part leaves no time to run ahead.
Writing those requests early would hide the edge's own delay. Of the rest, 28% is the request's write, half of which is the edge's receive path on loopback, 12% the reads, and 23% the model and the player.

## How a shaped viewer differs from a phone

The load generator takes three shortcuts. They apply to HTTP/2 under the `stream` shaper, and never to probes and recorded viewers.

| Difference | Effect |
|---|---|
| A viewer that has no request at the edge, or waits only for the next part, runs up to 190 ms ahead. It writes its requests for that part early and together. | The edge holds them for longer and reads fewer packets. A lost connection reaches the player up to that much later. |
| Input enters the TCP model at the poll that reported it | The load generator's read backlog shows in `socket_delay`, and not as a slow link |
| While timers are 50 ms late, a viewer with an open connection does not dial another | An overloaded load generator causes no connection storm; the report counts these attempts |

To save CPU, set `verified_share` below 1. Cleartext HTTP/2 viewers then check only that share of the later copies in full, chosen at
random. Of the others they check the size and the first 320 bytes, and the kernel discards the rest; the report counts these parts.
Such viewers also accept HTTP/2 frames of 1 MiB, where browsers accept 16 KiB. Probes and recorded viewers always check every byte.
