# LOSS-606: One slow write puts every copy into one zone

**Found by** an independent test of disks.

**Symptom.** With two zones, a write of 0.7 s in the other zone moved all stores into the writer's. That zone's loss then stopped the show, and its listed parts got 503.

**Cause.** Placement ranked health above zones, and one slow write degrades a disk for 10 s.

**Fix.** The second store is in another zone if any peer there can commit, even slowly. A peer cannot if its disk is full, if a write of over 1 s is followed by another slow one, or if it fails twice within
a minute. After a single failure, such as a write that blocks for 2.5 s, the zone is used again as soon as the disk answers.

| Attempt | Result |
|---|---|
| Any degraded peer outranks the writer's zone | Disks that always take 1.8 s stopped a channel that healthy ones could carry (`TestChannelLeavesTwoSlowOrBlockedDisks`). |
| Recurring stalls count during an overload too | With all disks slow, the simulation made 542 takeovers of 283 channels. It now makes 346. |

**Cost.** With two zones, commits wait for the other zone's slow writes. While that zone has no usable disk, all copies are still in one, and `vaselka_cluster_under_replicated_channels` counts the channel.

**Test.** `TestSlowWritesLeaveAStoreInAnotherZone`.

## While the other zone's disks are full

A commit is two synced copies. If no disk of the other zone accepts a write, a writer either commits in its own zone or commits nothing. No placement has a third choice, so this part stays open.

| Option, on paper | Why not |
|---|---|
| Commit nothing | It turns a full disk into the loss of all live frames, to guard against a zone's loss that may never come. |
| Count a copy in the other zone's memory | That zone's restart would then undo a commit. After the writer's zone is lost, it still has no disk for a takeover, so the show stops all the same. Only the last 16 s would stay readable. |
| Delete other files to make room | The log already recycles its own. Spools and a `file://` store leave a reserve, so the rest belongs to other programs. |

The recording does not depend on this: an archiver in the other zone uploads from memory.
