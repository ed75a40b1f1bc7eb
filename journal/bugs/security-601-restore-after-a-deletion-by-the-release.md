# SECURITY-601: During an upgrade, a restore revived a revoked key and lifted a suspension

**Found by** an independent test of restores.

**Symptom.** A channel was deleted and restored at an upgraded control node, got a new key and a suspension, and was deleted at a node of the fifth release. The next restore brought it back unsuspended, with the revoked key.

**Cause.** That release stores no [last state](security-601-restore-lifts-restrictions.md), so the one of the first deletion passed for that of the second.

**Fix.** A transaction that uses an ID again, by a restore or by `--archived-id`, marks the ID's last state as outdated. A restore that finds the mark returns the channel suspended, as after any deletion by that release.

**Rejected.** Comparing the state's revision with the ID's tombstone, which is reclaimed within 2 minutes. Deleting the state: a backup of another history would then return the channel unsuspended.

**Cost.** A restore creates 30 deleted channels per transaction instead of 40.

**Remains.** A control node of that release restores a channel as the backup has it, and sets no mark.

**Test.** `TestRestoreTakesNoEarlierDeletionForThatOfThePreviousRelease`.
