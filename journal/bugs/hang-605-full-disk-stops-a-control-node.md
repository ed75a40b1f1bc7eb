# HANG-605: A full disk stops a control node

**Found by** an independent test of the operator's tools.

**Symptom.** Another program filled a control node's disk. The process exited within seconds.

**Cause.** etcd ends its process when a write fails. Its log is preallocated, but its database is a sparse file, so the next new page failed.

**Fix.** The member allocates 32 MiB beyond the database's end, and checks the free space every 100 ms. Below 72 MiB, which is etcd's next log file and a margin, it passes the leadership on and stops. It starts again at 136 MiB,
and verifies its data as at any start. The node keeps running.

**Rejected.** A file that is deleted when the disk is full: the program that filled the disk takes that space too. Recovering from etcd's fatal errors: they leave its goroutines and locks in an unknown state.

**Cost.** 32 MiB per member. A member stops 72 MiB before it used to crash, and a cluster whose disks all have less has no quorum.

**Remains.** By reading, etcd still exits if it saves a snapshot within the 100 ms after the disk fills at once. Reserves do not hold on copy-on-write file systems.

**Test.** `TestControlNodeOutlastsAFullDiskAndVotesAgain`.
