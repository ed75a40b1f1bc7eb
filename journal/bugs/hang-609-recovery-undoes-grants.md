# HANG-609: A restore undid grants of access

**Found by** an independent test of the [copy of access](../access-copy.md), which had caused all three.

| Symptom | Cause | Fix |
|---|---|---|
| After a recovery with a hung store, a later restore turned live playlists from 200 to 403, although the operator had lifted those restrictions. | The mark of an incomplete restore survived every change. | A grant sets `BackupOrigin.HasGrant`. The restore then changes nothing in that channel, and names it in `conflicting_names`. |
| A recovery revoked a viewer who had been revoked and readmitted after the backup. | A readmission did not write the channel, whose revision the copy follows. | It writes the channel in the same transaction. |
| A recovery dropped a key that had been revoked and added again. | The key got a new time, which identifies it in the copy. | The channel keeps its last four revoked keys in etcd, and such a key gets its time back. |

Not every write counts as a grant: a change of labels or a new key would then cancel a takedown, or keep a leaked key valid.
A time of whole seconds is not given back, because it could stand for another, revoked key of that second.

**Cost.** A readmission takes two more reads, and causes a write of the copy. A channel grows by up to 0.5 kB (calculated).

**Tests.** `TestRepeatedRestoreNamesAndSparesChannelsWithALaterGrant` and `TestRecoveryKeepsAccessThatWasRevokedAndGrantedAgain`.

## What remains

- A history that began with an older backup copies that backup's restrictions as its own, so a recovery from a newer backup applies them (`TestKnownIssueMistakenRestoreRestrictsTheNextRecovery`).
  A state would have to tell inherited restrictions from new ones, as it does for keys. That was not attempted. Deleting that history's objects in `v1/access/` avoids it.
- A recovery names no channel for its revoked viewers.
- Keys with the fifth release's times, and keys that four later revocations have displaced, are still dropped. That release's readmissions reach the copy only with the channel's next write.
- Each revocation or readmission lists and copies all of its channel's revoked viewers. With 9,000, the independent test measured 2.56 and 2.61 s of CPU time for 50 revocations, against 0.63 s before the copy (one run).
