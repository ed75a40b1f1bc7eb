# SECURITY-601: A recovery lifted the restrictions that followed its backup (K32)

**Found by** the project's own documents.

**Symptom.** A show was taken down, etcd was lost, and the restore of the last backup served its recordings again. Revoked viewers, stream keys and admin tokens worked again too.

**Cause.** Only etcd had those changes.

**First fix, since [replaced](../access-copy.md).** The store of recordings outlasts etcd, and has what a takedown hides. Each control node writes the changes of access that its caches see to `v1/access-log/`, at once and again after an error. A key starts with the time of etcd's history
and the revision, and a backup has both, so a recovery lists exactly what followed it, earlier recoveries' changes included. Each entry has only what changed, so a later history that never knew of a suspension does not lift it.
The recovery applies only restrictions, because an edge can write a `file://` store.

| Rejected | Why |
|---|---|
| Asking surviving edges and routers | The documented recovery stops them, and they know no keys. |
| Waiting for the store before a takedown succeeds | An outage of the store would leave every takedown pending. |
| Failing a recovery whose store does not answer | Live shows need no store, and would all stay off the air until it returns. The restore waits 3 s, and reports the error. |
| One object per channel | A recovery would read one for each channel, and a record of valid keys would show their hashes to edges. |
| Copying revoked certificates | A revocation cannot be undone, so a forged entry would disconnect the recovered cluster for good. They are now [signed](security-601-recovery-undoes-certificate-revocations.md). |
| Copying outputs | Every edge could read their keys. A backup omits them because it is no secret otherwise. |

**Cost.** One PUT per change and control node, mostly of the same object, which nothing deletes. A recovery reads each object since its backup, 64 at a time; that was not measured with S3.
A viewer who was revoked and readmitted after the backup is revoked again.

**The fix's own bugs,** found by an independent test of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a rolling restart during an outage of the store, a recovery lifted everything without a warning. | The queue was only in memory. | What the store refuses waits in etcd's `access-log-spool/`. | `TestAccessLogOutlastsARestartDuringAnOutageOfTheStore` |
| A deleted channel returned public, also if `--archived-id` had brought it back private and with another key. | Deletions and creations were no changes. | A deletion is one, and the channel returns suspended. A change after it shows that the ID was used again, so the channel is then private and has no key. | `TestRecoveryReturnsALaterDeletedChannelSuspended` |

A second independent test found four more, which [a reconciled copy](../access-copy.md) in place of the log removes.

| Symptom | Cause | Test |
|---|---|---|
| A channel that came back by `--archived-id`, private and with a new key, was public with its old key. | The log had no creations. | `TestRecoveryReturnsALaterDeletedChannelSuspended` |
| With 3,893 objects and 1 s per request, every restore failed after 60 s, and created no channel. | It read the whole log first. | `TestRecoveryFromASlowStoreDoesNotGrowWithTheChanges` |
| A restore that was repeated after the store's return restricted nothing, and no longer warned. | It skipped the channels that exist. | `TestRepeatedRestoreAppliesTheRestrictionsThatItCouldNotRead` |
| A restart while the store hung lost the changes of 2 to 4 s. | They were only in memory until the store's timeout. | `TestRestartWhileTheStoreHangsLosesNoChangeOfAccess` |

**Remains.** A recovery drops the outputs. A change is lost if etcd is lost before the store has it, or before any control node is upgraded.

**Tests.** `TestRecoveryKeepsTheRestrictionsThatFollowedItsBackup`, `TestRecoveryKeepsALaterTakedown` and `TestKnownIssueRecoveryWithoutTheStoreLiftsALaterSuspension`.

## The copy follows a confirmation by 0.1 s

An independent test killed all nodes straight after a confirmed revocation of a key, or a deletion, with a healthy store. The recovery undid the change in 14 of 16 runs, and in 0 of 8 with a delay of 0.2 s.
`ecf6602c` had 0 of 16, because its copy followed within 1 ms, so this is a regression, which a bisection traced to `bed449c5`. e70ce452 has no copy, and undid the change also after 1 s. Suspensions and viewers' revocations are not affected, because their answer takes 2 s. It is not fixed.

By reading, the copier now awaits two caches, and the second misses the probe that the first has started, so it waits for `minProbeInterval`. One probe for both would restore the usual 1 ms, but no bound.
We kept `bed449c5`, because without it concurrent readmissions get 503 in a healthy cluster, while this needs the loss of all of etcd within 0.1 s.
