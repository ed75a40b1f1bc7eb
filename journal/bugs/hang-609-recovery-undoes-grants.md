# HANG-609: A restore undid grants of access

**Found by** an independent test of the [copy of access](../access-copy.md), which had caused all three.

| Symptom | Cause | Fix |
|---|---|---|
| After a recovery with a hung store, a later restore turned live playlists from 200 to 403, although the operator had lifted those restrictions. | The mark of an incomplete restore survived every change. | A grant sets `BackupOrigin.HasGrant`. The restore then changes nothing in that channel, and names it in `conflicting_names`. |
| A recovery revoked a viewer who had been revoked and readmitted after the backup. | A readmission did not write the channel, whose revision the copy follows. | It writes the channel in the same transaction. |
| A recovery dropped a key that had been revoked and added again. | The key got a new time, which identifies it in the copy. | The channel keeps its last four revoked keys in etcd, and such a key gets its time back. |

Not every write counts as a grant: a change of labels or a new key would then cancel a takedown, or keep a leaked key valid.
A time of whole seconds is not given back, because it could stand for another, revoked key of that second.

**Cost.** A channel grows by up to 0.5 kB (calculated).

**Tests.** `TestRepeatedRestoreNamesAndSparesChannelsWithALaterGrant` and `TestRecoveryKeepsAccessThatWasRevokedAndGrantedAgain`.

## The first two fixes' own bugs

An independent test of the operator's tools found both.

| Symptom | Cause | Fix |
|---|---|---|
| With 64 clients, 177 of 1,500 readmissions got 503 in a healthy cluster, and all took 42.9 s. | Each swapped the channel, so they conflicted. | The copy follows a cache of the revoked viewers, and a readmission leaves the channel alone. The same run has no failure, and takes 2.1 s. The previous release's readmissions now reach the copy too. |
| After an incomplete restore, a `PATCH` that changed nothing cancelled a later takedown, and any grant kept a leaked key valid. | One flag stood for every request that could grant something. | `AccessGrants` records each restriction that was really lifted, and only that one is spared. |

Sending readmissions through the revocations' queue was rejected: its 100 ms between writes would limit a sequential client to ten a second. The cache costs each control node what it costs an edge, up to 100,000 entries.
The tests are `TestReadmissionReachesTheCopyWithoutAWriteOfItsChannel`, and the first one above, in which the operator now repeats each restriction before lifting it.

## A mistaken restore restricted the next recovery

A history that began with an older backup copied that backup's suspensions, privacy and revoked viewers as its own, so a recovery from the newer backup applied them.

A restored channel now records what it has inherited, and the copy has that with the backup's time. A recovery from a strictly newer backup ignores it: each such restriction either precedes that backup, or is in a history
whose copy the recovery reads itself. An operator who sets a value, even the same one, or revokes a viewer again, makes it the history's own. A control node of the previous release drops the record, which only restricts.

Ignoring all inherited restrictions was rejected. After a recovery from the newer backup of a release without a copy, they are the only record for a recovery from an older one.

The tests are `TestMistakenRestorePassesOnOnlyItsOwnRestrictions` and `TestRecoveryFromAnOlderBackupGetsTheInheritedRestrictions`.

## What remains

- After all control nodes have returned to the fifth release, nobody updates the copy, and that release's backup has no revision. A recovery applies the stale copy (`TestKnownIssueRecoveryAfterARollbackAppliesAStaleCopy`).
  Such a backup can have the same channels whether it precedes the upgrade, when the copy must apply, or follows the rollback. Only its `created_at` differs, which one clock has written.
  Comparing that with the copy's time was rejected: a clock that was ahead would then lift a takedown silently, whereas now the restore restricts too much, and names those channels.
- A channel that the operator deletes in the mistaken history returns suspended.
- After an incomplete restore, one readmission spares all of its channel's later revoked viewers. The restore names that channel.
- A write of a channel by the fifth release drops its `BackupOrigin`, so the restrictions of a mistaken restore count as that history's own, and a recovery from the newer backup applies them and drops the newer keys
  (`TestKnownIssueEarlierReleaseMakesAMistakenRestoresRestrictionsItsOwn`). An independent test showed it with one change of labels. A record in a key of its own would survive that write, but could not tell it from a repeated takedown.
- Keys are now [identified by a keyed hash](hang-609-key-that-was-added-again.md), and their times matter only with a backup that lacks its secret.
- Each revocation or readmission copies all of its channel's revoked viewers. With 9,000, 50 revocations take 1.47 s of CPU time. They took 3.32 s when the list was read from etcd, and 0.63 s on another day before the copy (one run each).
