# HANG-605: A full disk stops a control node (open)

**Found by** an independent test of the operator's tools.

**Symptom.** Another program filled a control node's disk. The process exited within seconds.

**Cause.** etcd ends its process when a write fails. Its log is preallocated, but its database is a sparse file, so the next new page failed.

**A fix that was undone.** In 32c2feee, the member reserved 32 MiB beyond its database, stopped below 72 MiB of free space, and started again at 136 MiB, while its node kept running.
That [stopped whole quorums, and failed commands](te-1-space-thresholds-stop-a-quorum.md), which is worse than this bug.

**Why no other threshold helps.** Free space does not determine whether the next write fails. etcd reuses the free pages of its database and writes into a preallocated log, so it can run on a disk without a free block.
A stop in advance therefore ends some member that would have continued, and members with equal disks all reach it together. A reserve takes space that the next log file may need.

**Rejected.** A file that is deleted when the disk is full: the program that filled the disk takes that space too. Recovering from etcd's fatal errors: they leave its goroutines and locks in an unknown state.

**What a fix would take.** It must act on the failed write, so etcd must run in a child process, and a node without a member must confirm changes through another. That would keep the node's API up, and add no vote.
Today clients fail over, and the supervisor restarts the node until it has space.

**Test.** `TestKnownIssueFullDiskStopsAControlNode`, which also requires that commands succeed meanwhile, and that the node votes again.
