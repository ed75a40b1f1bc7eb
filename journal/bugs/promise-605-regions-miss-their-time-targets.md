# PROMISE-605: Partitions of zones and regions miss their time targets

**Found by** the fault scenarios, and a review of the known issues. The figures are from four cores of a busy machine. A run is invalid where it says so.

## A cut-off zone holds its encoders

**Symptom.** `zone-loss.yaml` once had 3.54 s between parts, against a target of 3. It was taken for a regression, but `e70ce452` has the same code: the time depends on the order of the encoder's addresses.

**Cause.** The writer gives up after 0.8 s. If the encoder's next origin is in the same zone, that one still reaches a peer, so it did not count as partitioned. It held the encoder for 1 s, answered `pending` because
its states looked fresh for 2 s, and held it again.

**Fix.** An origin also refuses at once if it has lost all other zones, and etcd has not answered since. With only the partitions of a zone, the longest interval fell from 2.05 to 1.39 s, in one invalid run each.
The whole scenario then had 1.04 s, in an invalid run that also had other changes of takeovers.

**Test.** `TestOriginOfAPartitionedZoneRefusesAnEncoderEarly`.

## A cut-off region pauses another's channel

**Symptom.** 5 of 18 consecutive partitions of a region stopped a channel elsewhere for 0.9 to 1.6 s, against a target of 0.4, in an invalid run. A build that logged the age of each grant showed two causes.

| Cause | Fix | Test, in the simulation |
|---|---|---|
| A lease from the time of a partition has arbiters in one region. The returned region's were asked only after they had registered, which takes 2 s to begin and several writes. If the other region was cut off before that, the lease ended. | Writers keep asking candidates that have left the directory, for as long as they would keep them in a lease. | `TestArbitersOfAReturnedRegionServeBeforeTheyRegister` |
| Grants from a healthy region stopped for over 600 ms soon after a takeover, while etcd's traffic on that link continued. The new writer's lists of headers shared their connection, and take several round trips in TCP's slow start. A list is requested again every 250 ms. | Between regions, lists use the connection of the payloads. | `TestListsBetweenRegionsDelayNoGrant`: 2.26 s before, and under 0.4 s after |

The second cause was inferred from those times, and then shown with a model of slow start. The two fixes were measured only together on real processes: none of 12 partitions paused another region's channel, in an invalid run, and
`region-partition.yaml` passed in one valid run, with at most 1.86 s. The 18 partitions already had the [fix of LOSS-611](loss-611-second-region-loss-drops-listed-parts.md), which adds lists.

**Wrong guess.** The stalls were first taken for the CPU time of the test's delay devices.

## What remains

- **A writer that falls silent with etcd's leader** has 1.5 to 2.0 s, against 1.5. With the leader in the central region and the writer in the far one, the campaign starts after 510 ms. The vote takes 250 ms, the
  far member learns of it after 125, and the write takes 500. The new generation thus opens after 1.39 s, as measured, and up to 200 ms of the part follow.
  In the 2.0 s case the second member campaigned too, probably because Raft's own timeout had made the first a pre-candidate.
  A silence timeout of 150 ms instead of 300 started the campaign after 370 to 390 ms, and still had 1.61 and 1.66 s, in an invalid run. It was not kept, because lossy links would start more elections.
  Meeting the target needs a takeover without etcd's leader, such as a register on the region's origins. Two later changes brought it close, and were [undone](promise-605-read-before-a-seal.md#why-both-were-undone).
- **Twice in 55 partitions,** parts were 4.9 and 5.2 s apart. The member of etcd that had returned 4 s earlier received nothing on its new stream from the leader until Raft's read timeout of 5 s, so the next partition
  left no quorum. That has [since been fixed](promise-605-raft-stream-waits-for-a-dead-one.md).
- **Twice more,** they were 3.8 and 3.9 s apart. The new generation had opened in time, and the encoder reached it through another origin 1.1 to 1.3 s later. That is not traced.
- **The host page** once needed 4.2 s to leave a cut-off region, against 3.5. Ten other runs had 2.75 to 3.0 s, and `e70ce452` 2.6 to 3.1 in four, so there is no general regression. The outlier kept no logs.
  A usual run has 1.4 s until the ingest node gives up, 0.9 s until the page's new session has media, and 0.35 s for the takeover.
