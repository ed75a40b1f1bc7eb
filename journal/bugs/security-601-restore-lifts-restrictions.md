# SECURITY-601: A restore lifted restrictions, and gave two channels one ID (O5, O6)

**Found by** an independent test of the operator's tools.

**Symptom.** A deleted channel came back from a backup without its later suspension, with a rotated key, and served a revoked viewer.
After a rename by `--archived-id`, the old, public name came back too, and served the private channel's recordings.

**Cause.** A deletion forgot everything about a channel, so the backup was its newest state. The restore compared only names.

**Fix.** A deletion stores the channel's last state under its ID, in the same transaction, and a restore creates that in place of the backup's.
`--archived-id` keeps its suspension. The state is kept for 7 days, or without a limit if it is suspended, and backups list those IDs.
A channel whose deletion is no longer known, as after one by the previous release, returns suspended, and the restore says so.
A restored channel with revoked viewers gets a `RevocationID`, without which edges look none up, and a restore shortens no revocation.

A restore skips a channel whose ID is in use, under the same tombstone as `--archived-id`, so concurrent requests cannot both take an ID.

**The fix's own bug.** A second test recovered from an older backup, deleted the channel and restored a newer one. The last state then derived from the older backup, and lifted the newer one's restrictions.
For a newer backup, the channel now gets the restrictions of both (`TestChannelOfAnOlderBackupLiftsNoRestrictionOfANewerOne`).

That fix kept one time for the cluster, that of the oldest restored backup, and took every key that was created after it for one that the deleted channel had never had. A third test
restored two backups, replaced a key, deleted the channel and restored the newer backup again: the revoked key published, and its successor did not, in 2 of 2 runs.
Each restored channel now has its own backup's time and key hashes, and its deletion notes whether it has been written since. If so, it returns with its last keys and settings,
less the keys that the newer backup has revoked and with that backup's suspension and privacy. It gains no key, because it may have had and revoked it.
No key's time is compared any more (`TestRestoreRevivesNoKeyThatWasRevokedSinceARecovery`).

**Rejected.** Keeping every state for ever: with a channel per show, 20,000 a day of about 500 bytes would fill etcd's quota within a year (calculated).

**Cost.** One key per deletion for 7 days, and a tombstone per restored channel for up to 2 minutes. A deletion followed by a restore no longer rolls a channel's settings back.

A recovery into an empty cluster has [its own fix](security-601-recovery-lifts-later-restrictions.md).

**Tests.** `TestRestoreOfADeletedChannelLiftsNoRestriction`, `TestOlderBackupLiftsNoRestrictionOfANewerOne`, `TestRestoreSkipsAChannelWhoseIDIsInUse`,
`TestConcurrentRestoresGiveAnIDToOneChannel` and `TestChannelWhoseDeletionIsForgottenReturnsSuspended`.
