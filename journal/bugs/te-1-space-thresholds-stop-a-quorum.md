# TE-1 to TE-3: Thresholds on free space stop a quorum

**Found by** an independent test of the fix of [HANG-605](hang-605-full-disk-stops-a-control-node.md), 32c2feee. No release had them.

| Find | Symptom | Cause |
|---|---|---|
| TE-1 | Control nodes with 100 MiB free never started again after SIGKILL. | A start needed 136 MiB, on the assumption that a stop frees the preallocated log file. A crash leaves it. |
| TE-2 | With 125 MiB free, a rotation of the log stopped all members for good. With 100 MiB, a defragmentation of 74 MiB failed. | The check counted files that etcd would have deleted again. |
| TE-3 | With one control node's disk full, every command that changes something exited with "pending". | The node stayed up without its member, could confirm nothing, and answered 202, on which clients do not fail over. |

**Fix.** The thresholds and the reserve are removed, and HANG-605 is open again. Counting etcd's own files as free would have cured these inputs only: every threshold stops some member that could have continued.

**Cost.** A full disk ends the process, as in e70ce452.

**Tests.** `TestControlNodeWithLittleSpaceDefragmentsAndRestarts` and `TestKnownIssueFullDiskStopsAControlNode`.
