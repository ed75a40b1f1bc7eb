# PROMISE-605: An ingest node with a slow link aborts each handshake

**Found by** `scenarios/faults/unreachable-writer.yaml`.

**Symptom.** An origin with an RTMP host sends with 450 ms of delay, and hands its channel over. Parts were 3.0 to 3.6 s apart, against a target of 3, and 45 to 89 frames were lost behind a gap.
It was no regression: `e70ce452` had 3.9 and 3.7 s, on busy cores.

**Cause.** The adapter's log showed three handshakes, each aborted after 300 ms. A probe then raised the timeout, but the next address in turn was the adapter's own origin, whose query, handshake and hello
took 450 ms each. That is 2.3 s before the first frame, and the new writer marks a loss after 1.5 s.

**Fix.** A handshake outlasts its attempt, as the first probe of its address. If it succeeds, the next attempt uses its connection. No timeout has changed.

| Only the two delayed ingest nodes, one valid run each | Between parts | Frames lost |
|---|--:|--:|
| Before | 3.58 s | 50 |
| After | 1.19 s | 0 |

The whole scenario then passed in one valid run, with at most 1.65 s between parts. It lost 2 frames under the ingest node's delay.

**Not changed.** An encoder on a public port still dials again after its probe.

**Test.** `TestAdapterWithASlowLinkKeepsItsFirstHandshake`.
