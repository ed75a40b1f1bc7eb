# HANG-253: Disks without inodes freeze playlists

**Found by** an independent test of the operator's tools.

**Symptom.** Another program took the inodes of all origins before they had a file to recycle. Playlists got no part and no gap, and the channel stayed `live`.

**Cause.** Every 2 s a store starts a file, and a failure refused the batch. The reserve holds blocks, and no inode.

**Fix.** A store that lacks the space to start a file writes gaps and ends to its current one, and counts as full until it can create one. An origin that has no current file still needs an inode.

**Failed attempt.** At first that file took media too. An independent test of the change saw a store's only file grow until the disk was full, and video resumed 21 s after the fault. With a limit of 40 s
on that, it resumed after 30 s.

**Cost.** None measured.

**Test.** `TestDiskWithoutInodesStoresOnlyGapsInItsCurrentFile`.
