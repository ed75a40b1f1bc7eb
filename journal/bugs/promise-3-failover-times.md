# PROMISE-3: Some failovers miss their time targets

**Found by** the project's own measurements, in [cost-of-the-fixes.md](../cost-of-the-fixes.md). **This bug is open.**

These are the longest intervals between parts, with `87da2dd` and `932a7f6` side by side on the same three cores. Each figure is from one run with four channels.

| Fault | `87da2dd` | With the fixes |
|---|--:|--:|
| 12 kills of the writer, native encoders | 573 ms; 4 over 400 ms | 841 ms; 4 over 400 ms |
| 3 power losses of the writer, native encoders | 333 ms | 320 ms |
| 4 kills of the writer and a store, with two RTMP hosts connected to origins | 2,342 ms | 3,039 ms |

**A killed writer.** Both versions miss the target equally often on shared cores, and the power losses do not repeat the earlier difference. No fix was identified as a cause. With two native channels and the
cores to itself, the new code needed at most 255 ms in four kills.

**The writer and a store.** An RTMP host whose origin has died returns as a new encoder. [MEDIA-1](media-1-superseded-session.md) drops such an encoder's frames from before the new timeline, so it starts at a later keyframe.
That cannot be undone: the two stores may only be cut off, and may have published newer frames until their lease expired, just before that start. Allowing for the lost encoder's source delay would gain about 0.3 s,
but the survivor does not know its last value. This follows from the code, and was not isolated in a run.

**Lost arbiters.** A writer that has lost etcd and a store, and a takeover that reaches one store, may be the two sides of one partition, and P3 lets only one of them serve. If the writer plays for 6 s,
the takeover must wait for longer than that, so a target of 3 s cannot hold too. Arbiters tell the two which rule applies, and no rule can if half of them are lost. See [fencing.md](../fencing.md).

**Failed attempts**, in the simulation. With a wait of 2.5 s instead of 7.5 s, a writer that was cut off together with its arbiters confirmed a stale position. With a lease of 2 s, which makes that wait safe,
a channel stopped for 2.3 s in a 4 s outage of etcd and one store, through which it must play.

**Test.** `TestKnownIssueNewTimelineIsLateWithoutArbiters` is expected to fail.

**With a lease for each process.** The [region lease](../region-loss.md) needs no long lease behind it, because its arbiters are processes that never forget a revocation. Within a region it would turn the 7.5 s without half of the arbiters into
a wait for an operator, so the case remains.

**The last 20 ms on a busy machine.** `origin-crash.yaml` had 420 ms and `origin-pause.yaml` 823 ms, each in one of 20 faults beside other scenarios. In the nodes' logs of similar runs, a takeover usually took 10 to 40 ms, and
100 to 400 ms when other work delayed the processors or the shared disk. All its steps grew together, and no timer or retry was involved. It needs four syncs in turn: the intent, the copy, the next generation and the first commit.

Omitting the intent, as with regions, would save about a third. It was not built: a reset connection makes a working writer look failed, and a seal in the first 2 s of an outage of etcd would stop that channel until etcd returns.

With four cores to itself and no change to that path, `origin-pause.yaml` had at most 623 ms. `origin-crash.yaml` had 391 ms in 20 kills, and missed its target with 423 ms in one of five power losses.
There the takeovers began 110 ms after the fault, took 26 to 44 ms, and the rest was not traced.
