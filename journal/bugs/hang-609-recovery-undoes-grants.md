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

## A mistaken restore restricted the next recovery

A history that began with an older backup copied that backup's suspensions, privacy and revoked viewers as its own, so a recovery from the newer backup applied them.

A restored channel now records what it has inherited, and the copy has that with the backup's time. A recovery from a strictly newer backup ignores it: each such restriction either precedes that backup, or is in a history
whose copy the recovery reads itself. An operator who sets a value, even the same one, or revokes a viewer again, makes it the history's own. A control node of the previous release drops the record, which only restricts.

Ignoring all inherited restrictions was rejected. After a recovery from the newer backup of a release without a copy, they are the only record for a recovery from an older one.

The tests are `TestMistakenRestorePassesOnOnlyItsOwnRestrictions` and `TestRecoveryFromAnOlderBackupGetsTheInheritedRestrictions`.

## What remains

- A channel that the operator deletes in the mistaken history returns suspended.
- A recovery names no channel for its revoked viewers.
- Keys with the fifth release's times, and keys that four later revocations have displaced, are still dropped. That release's readmissions reach the copy only with the channel's next write.
- Each revocation or readmission lists and copies all of its channel's revoked viewers. With 9,000, the independent test measured 2.56 and 2.61 s of CPU time for 50 revocations, against 0.63 s before the copy (one run).
