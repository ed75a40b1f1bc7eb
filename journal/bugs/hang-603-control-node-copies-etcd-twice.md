# HANG-603: An empty control node copied etcd twice, and a restarted one copied all of it

**Found by** runs on many machines, with 8,000 and 20,000 channels. A review of the design named the cause.

**Symptom.** A control node that returned empty was not ready after 18 s.

**Cause.** A member that is behind a peer with a quorum must have that peer's log before it starts. The only way to get it was a copy of the database, and under writes every member is behind, also one that has just copied.
The database had up to 820 MiB of history, and each step read up to five log files of 64 MB.

**Fix.** The member fetches the entries after the last one that it may have applied, if the peer's log has that one with the same term. It appends them as Raft would, so it starts with the log that a copy would have given it.
A fork, a gap of over 50,000 entries, a peer of the previous release, or a peer without a quorum still means a copy. Members keep two log files, and a leader 20,000 entries instead of 5,000, so that a slow start needs no snapshot.
[Less history](../coalesced-reads.md#history) bounds the one copy.

**Rejected.** Skipping the verification after a join. A member that voted before it published itself, and then lost its disk, gets the same ID again, and its source may lack a quorum.

**A trap.** A leader's snapshot leaves the entries that it replaces in the log's file, and they can adjoin the later ones. A tail is therefore refused unless the log agrees with every snapshot in it.

**Remains.** etcd refuses a change of members until they have been connected for 5 s. A real network may need several seconds for the one copy. [The measurements](../coalesced-reads.md#measurements) are from one machine.

**Test.** `TestControlNodeUnderWritesCopiesTheDatabaseOnlyIfItHasNone`, `TestTailGivesAMemberTheLogOfItsSource`, `TestMemberThatHasAppliedOtherEntriesGetsNoTail`, `TestEntriesThatASnapshotHasReplacedAreInNoTail`.
