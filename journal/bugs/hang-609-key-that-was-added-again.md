# HANG-609: A recovery dropped a key that was added again

**Found by** a review of [an earlier fix](hang-609-recovery-undoes-grants.md), which had left it.

**Symptom.** A chosen key was replaced five times and then added again. After a recovery, its channel had no key. With the fifth release's times, a key was also dropped with another of the same second, or kept although a key of that second had replaced it.

**Cause.** The [copy of access](../access-copy.md) identified a key by its creation time, and a channel remembered the times of only four revoked keys.

**Fix.** The first backup of a history creates a random secret in etcd, which only control nodes may read, and every backup has it. Each later state in the copy has an HMAC of the channel's ID and of each valid key's hash.
A recovery with that secret keeps exactly those of the backup's keys that the state lists. So it keeps no key that the newest copied state has revoked. With another secret or none, it compares times as before.

| Rejected, on paper | Why |
|---|---|
| Remembering more revoked keys | It moves the limit, and every origin watches the channel's value. |
| Plain or slow hashes in the copy | Edges read the store, and could run a dictionary search for a chosen key. |
| A secret per channel | Each write by the fifth release would drop it. |

**A wrong first version** also dropped the keys that had been created after an incomplete restore. `TestRepeatedRestoreAppliesTheRestrictionsThatItCouldNotRead` showed that.

**Cost.** One write of etcd per history, for which a backup waits at most 2 s. If it fails, as in a full etcd, the backup lacks the secret, and the node logs that. Each update of a shard that has a changed channel costs one more read of etcd.
A state with one key grows by about 90 bytes (calculated). Backups have the new field `fingerprint_secret`.

**Tests.** `TestRecoveryKeepsExactlyTheValidKeysAfterManyRevocations` and `TestRecoveryWithAnotherFingerprintSecretIdentifiesKeysByTime`. With separate processes, the channel had no key before the fix and its key after it, and a replaced key stayed revoked (one run each).

## What remains

A backup of the fifth release shares no secret with the copy. Anything by which it could recognize a key's hash would let an edge test a guess too (`TestKnownIssueRecoveryFromAnEarlierBackupDropsAKeyThatWasAddedAgain`).
