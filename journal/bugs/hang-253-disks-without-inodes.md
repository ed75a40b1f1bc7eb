# HANG-253: Disks without inodes freeze playlists

**Found by** an independent test of the operator's tools.

**Symptom.** Another program took the inodes of all origins before they had a file to recycle. Playlists got no part and no gap, and the channel stayed `live`.

**Cause.** Every 2 s a store starts a file, and a failure refused the batch. The reserve holds blocks, and no inode.

**Fix.** A store that lacks the space to start a file continues its current one. An origin that has no current file still needs an inode.

**Cost.** That file is larger, and expires later.

**Test.** `TestDiskWithoutInodesContinuesItsFile`.
