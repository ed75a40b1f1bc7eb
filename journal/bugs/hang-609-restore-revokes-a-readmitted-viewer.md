# HANG-609: The restore of a deleted channel revoked a readmitted viewer

**Found by** an independent test of the operator's tools. The fifth release has it too.

**Symptom.** In a running cluster, a viewer was readmitted after a backup, and the channel was deleted. The restore returned the channel with its last settings, but revoked that viewer again, and did not say so.

**Cause.** A restore wrote the backup's revoked viewers for every channel that did not exist, although a deletion leaves the revocations in etcd.

**Fix.** It leaves them out for a channel whose last state etcd has, if the backup is of this history.
Any other backup may have revocations that this history has never had, so it still writes them.

**Cost.** A restore that has revoked viewers lists the deleted channels once more.

**Test.** `TestRestoreOfADeletedChannelKeepsItsReadmissions`.

## A wider fix admitted revoked viewers

e4a7e695 also left them out for the backup from which the channel had been completely restored. An independent test of restores found two ways in which that admitted a revoked viewer, so it was undone.

- It identified the backup by `created_at`, which has only seconds. After a recovery from the first of two backups of one second, the restore of the second ignored its revocations (3 of 3 runs).
- After an incomplete restore and a readmission, the repetition counts as complete although it has spared that channel's later revoked viewers. The restore after a deletion then left them out too (1 run).

`TestRestoreOfADeletedChannelRevokesTheViewersOfAnotherHistory` fails with that commit.

## What remains

The restore of a deleted channel still revokes a readmitted viewer, without saying so, in two cases. Repeat the readmission.

- The backup precedes a recovery (`TestKnownIssueRestoreOfADeletedChannelAfterARecoveryRevokesAReadmittedViewer`). A fix needs the backup's history and revision in `BackupOrigin`, and a record of spared viewers.
- etcd lacks the channel's last state, as after a deletion by the fifth release.
