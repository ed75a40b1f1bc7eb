# HANG-609: The restore of a deleted channel revoked a readmitted viewer

**Found by** an independent test of the operator's tools. The fifth release has it too.

**Symptom.** In a running cluster, a viewer was readmitted after a backup, and the channel was deleted. The restore returned the channel with its last settings, but revoked that viewer again, and did not say so.

**Cause.** A restore wrote the backup's revoked viewers for every channel that did not exist, although a deletion leaves the revocations in etcd.

**Fix.** It leaves them out for a channel whose last state etcd has, if the backup is of this history, or is the one from which that channel was completely restored.
Any other backup may have revocations that this history has never had, so it still writes them.

**Cost.** A restore that has revoked viewers lists the deleted channels once more.

**Test.** `TestRestoreOfADeletedChannelKeepsItsReadmissions`.
