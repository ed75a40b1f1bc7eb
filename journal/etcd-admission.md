# Keeping an overloaded etcd working

## Problem

With [20,000 channels on control machines of 3 cores](where-the-time-goes.md#80-channels-on-each-machine), over 90% of the writes timed out while etcd applied 1,750 puts a second, and it never recovered.

**Why the surviving writers stopped.** A writer that has lost a store keeps its lease only through etcd's confirmations. Two of 250 origins had a current cache before the zone's loss, and most channels had a store in that zone.
In the load generator's log that we read, the share of viewers who played went from 47% at the loss to 17% after 5 s and 0% after 10, which fits the lease of 6 s. So reads must stay fast at any load of writes.

`BenchmarkEtcdOverload` reproduces it without media: five control nodes on one or two cores, 420 simulated nodes, and 60 origins that rewrite 4,800 states of 2.7 kB as fast as their limits allow. Then a zone with the leader is killed,
and 1,600 takeovers write twice each.

## Two loops, and the first guess was the smaller one

We expected the abandoned writes, and built the admission queue first. On one core, it changed little. A profile then had transactions at 2% of the CPU time, and **TLS handshakes between members at 33%**.

A follower forwards each lease renewal to the leader over HTTP/1, so concurrent renewals need a connection each, and one whose client hedges or times out closes its own. Once the leader is slower than the hedge delay, every node
costs handshakes each second, whatever the writes do. That fits the run on many machines too, where control machines had up to 9,900 sockets and returning nodes never became ready.

| One core, each row added to the previous; single runs | Confirmed writes a second | Median age of the origins' confirmations | Takeovers in 30 s |
|---|--:|--:|---|
| Before | 0 | Grows to 158 s | 160 |
| Admission, with a target of 250 ms | 0 | Grows to 131 s | All, in 15 s |
| Renewals in batches | 589 to 733 | 1.7 to 2.2 s | Not reached |

Those runs also scraped each node's metrics, which is expensive and lengthened them, and their batches went to few watchers. We did not measure the batches without the admission.

## The design

| Part | Why |
|---|---|
| A window of bytes per member, adjusted to a latency | The capacity depends on the machine, and on how many nodes watch a write. A read waits for about one window. |
| A target of 100 ms | With 250 ms on two cores, 1,470 writes a second were confirmed and the median age was 1.7 s. With 100 ms, 1,760 and 0.9 s. One run each. |
| A long queue, and a late refusal | A request has up to 90 kB, which a quick refusal would make the member receive again and again. A held request also occupies its origin's slot. |
| A header that says "queued" | Reads now pass writes, so a client would take its write for lost and repeat it. A member sends it only after another write has succeeded, so one without a quorum holds no client. |
| Priorities, and every eighth turn for the oldest | Takeovers are finite, and events are not. |
| An origin's classes share no request and no slot | Otherwise held events would block takeovers, or ride on their priority. |
| Renewals in at most four requests | With a leader of an earlier release, they are forwarded as before. |
| A silence timeout that follows the gaps between heartbeats | On one core, there were 3 and 4 elections without it, and 1 and 1 with it, counting the kill. We had [rejected this](etcd-election.md#the-silence-timeout-does-not-follow-stalls) for stalls without an overload. |

An initial window of 256 KiB instead of 512 was dropped: with regions, it was still a third short of the offered load after 0.6 s.

## Results

Two cores, three alternating runs on a shared machine, without the last row above. Each has two periods of 6 s before the loss. The clients are the same, and only the control nodes differ.

| | Before | After |
|---|--:|--:|
| Confirmed writes a second | 245 to 1,865 | 1,122 to 1,984 |
| Writes a second that timed out | 261 to 797 | 0 to 7 |
| Age of the origins' confirmations: median; longest in the whole run | 3.2 to 7.4 s; 16 to 22 s | 0.9 to 1.2 s; 3.7 to 5.3 s |
| The last takeover | 2.7, 2.7, 3.1 s | 1.7, **2.7**, 1.5 s |
| Elections, counting the kill | 3, 2, 5 | 1, 3, 1 |

On one core, where the idle cluster already needs most of it, two runs of the final code confirmed 343 to 831 writes a second, and finished all takeovers in 2.3 and 2.7 s.

Without an overload, `BenchmarkControlPlane` with 40 machines and 4,000 channels on four cores started them in 25.5 and 24.1 s before, and in 21.3 and 18.1 s after. The last of 1,300 takeovers took 681 and 859 ms, and then 542 and 428. These runs did not alternate.

## Costs, and what stands in the way

- While etcd is overloaded, events wait, so webhooks are late. Any other write can fail after 2 s.
- After a gap of over 75 ms between heartbeats, a silent leader is replaced up to 300 ms later for the next 10 s.
- On one core, single confirmations were up to 6.1 s old when the overload began, while the window shrank, and 5.7 s after the loss. That is about a writer's lease. The second was not traced; etcd ignores a progress request while any watch of the stream is behind.
- Nothing limits reads, watches or the handshakes of returning nodes.
- The benchmark's clients imitate an origin's batches, and start no channels under the overload.
