# HANG-20: Uncommitted records fill a healthy disk, and a full disk never recovers

**Found by** an independent test of the log. The last release did not have this bug.

**Symptom.** One of two origins had a full disk for 50 s. The other's disk filled too, and the channel stayed stopped, also after a restart. Disks with space
for 30 s, which the last release's documents allowed, filled without any fault.

**Cause.** [Files expire when their records have left the playlist](../retention.md#the-stores). Each takeover of a channel that cannot commit stores its uncommitted
records again, and these counted as listed. Only a commit freed space, and a commit needs space.

**Fix.** A store forgets the entries beyond the end of a closed generation. When a write finds the disk full, the store deletes files that are over 22 s old, the
last release's retention, and repeats the write. Files with listed records go last.

Never deleting those would keep more copies. But a disk of the documented size would then fail whenever one of its shows ended, and one that such files fill would still never recover.

The first version counted every file as 12 s old after a restart. The simulation then lost young records, and an independent test stalled a rolling restart on small disks. The age now
follows from the file numbers. A node that lacks space also stops its repairs, which had fetched the deleted records again.

**Cost.** A full disk can lose its copy of a stalled playlist, or of a part that was listed over 4 s late. That counts as a disk error.

**Tests.** `TestFullDisksOfItsPeersDoNotFillAHealthyDisk` and `TestFullDiskLosesOnlyOldFilesAndAcceptsWritesAgain`.
