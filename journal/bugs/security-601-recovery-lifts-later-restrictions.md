# SECURITY-601: A recovery lifted the restrictions that followed its backup (K32)

**Found by** the project's own documents.

**Symptom.** A show was taken down, etcd was lost, and the restore of the last backup served its recordings again. Revoked viewers, stream keys and admin tokens worked again too.

**Cause.** Only etcd had those changes.

**Fix.** The store of recordings outlasts etcd, and has what a takedown hides. Each control node writes the changes of access that its caches see to `v1/access-log/`, at once and again after an error. A key starts with the time of etcd's history
and the revision, and a backup has both, so a recovery lists exactly what followed it, earlier recoveries' changes included. Each entry has only what changed, so a later history that never knew of a suspension does not lift it.
The recovery applies only restrictions, because an edge can write a `file://` store.

| Rejected | Why |
|---|---|
| Asking surviving edges and routers | The documented recovery stops them, and they know no keys. |
| Waiting for the store before a takedown succeeds | An outage of the store would leave every takedown pending. |
| Failing a recovery whose store does not answer | Live shows need no store, and would all stay off the air until it returns. The restore waits 3 s, and reports the error. |
| One object per channel | A recovery would read one for each channel, and a record of valid keys would show their hashes to edges. |
| Copying revoked certificates | A revocation cannot be undone, so a forged entry would disconnect the recovered cluster for good. |
| Copying outputs | Every edge could read their keys. A backup omits them because it is no secret otherwise. |

**Cost.** One PUT per change and control node, mostly of the same object, which nothing deletes. A recovery reads each object since its backup, 64 at a time; that was not measured with S3.
A viewer who was revoked and readmitted after the backup is revoked again.

**Remains.** The last two rows. A change is not copied if all control nodes stop before the store has it, or if all run an earlier release.

**Tests.** `TestRecoveryKeepsTheRestrictionsThatFollowedItsBackup`, `TestRecoveryKeepsALaterTakedown` and `TestKnownIssueRecoveryWithoutTheStoreLiftsALaterSuspension`.
