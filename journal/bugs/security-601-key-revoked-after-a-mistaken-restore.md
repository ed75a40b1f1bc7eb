# SECURITY-601: A second recovery returned a revoked key

**Found by** an independent test of restores, which compared random changes of keys with a model. The fifth release has it too.

**Symptom.** After a recovery from an older backup, the operator added a chosen key that only a newer backup had, and revoked it. After a recovery from the newer backup, that key published again.

**Cause.** A restored channel may lack a newer backup's key without having revoked it, so its state in the [copy of access](../access-copy.md) lists the hashes of revoked keys. It listed only keys that the channel had got from its backup.

**Fix.** It also lists `Channel.RevokedKeys`, the last four keys that the channel has revoked, unless they have been added again. So a recovery drops no further key but one that an operator has revoked.

**Cost.** The state of a restored channel grows by up to 268 bytes (calculated). A reader of the store can test guesses against these hashes, which matters if the same chosen key is valid on another channel, or becomes valid later.
Before, that held only for the revoked keys of the channel's backup.

**Test.** `TestRecoveryDropsAKeyThatWasAddedAndRevokedAfterAMistakenRestore`. With separate processes, four recoveries of 24 channels returned two revoked keys before the fix and none after it, and dropped no valid key (one run each).

## What remains

The key still returns if its channel has revoked four more keys, in the same request or later (`TestKnownIssueRecoveryReturnsAKeyThatAMistakenRestoreHasForgotten`). Revoke it again.
With up to 12 changes of keys per channel between recoveries, the same model showed that in 2 of 4 runs, in one channel each. With a limit of 64 keys, both runs passed.
That limit was not adopted: it would add up to 8 KB to a channel's value (calculated), and 16 times as many hashes to the store.

| Rejected, on paper | Why |
|---|---|
| Remembering every revoked key | Each rotation would grow the channel's value, which every origin watches, and its shard. |
| Dropping each key that the restored channel lacks | After a mistaken restore, that drops the newer backup's valid keys. |
| Keyed hashes | The newer backup lacks this history's secret, and a backup of the fifth release has none. |
