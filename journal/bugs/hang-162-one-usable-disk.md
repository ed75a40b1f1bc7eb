# HANG-162: With one usable disk, a channel that loses its writer serves nothing

**Found by** an independent test of full disks.

**Symptom.** Of three origins, one had no free byte, and the writer was killed. An edge that had not had the channel answered 503 for listed parts that the survivor held.

**Cause.** The survivor cannot tell whether its last record was committed, and cannot copy it, so it starts a new timeline. That passes no barrier before its first commit, and
edges subscribe only where a barrier has passed. Its first gap fits on no second disk, because an origin reserves space only for the channels that it stores.

**Fix.** While the disks are full, such a writer runs its barriers all the same, and marks the unavailable result with `HasOnlyHistory`. Relays and edges then subscribe, and confirm no playlist.
The barrier keeps a writer that is cut off from holding them, and no failover with space on the disks changes.

| Option | Why not |
|---|---|
| Continue the timeline with that record. | A playlist could list a part that has one copy. |
| Continue it without. | A playlist could lose a part that viewers have seen. |
| Every origin keeps a minimal reserve. | A disk that is full at the node's start gets none. |
| Edges subscribe without a barrier, for parts only. | It changes the choice of parents in every failover. |

An independent test of the core found the same symptom in a cluster of two origins whose writer survived. A writer that has lacked a quorum for 2 s now gives that result too, while etcd shows that it has no successor
(`TestWriterWithoutOtherStoresServesItsRecordsOnlyWhileEtcdNamesIt`).

**Cost.** An optional field in the barrier result.

**Still open.** If the writer is lost and no second origin can be a member, no takeover completes, and edges reach records only through a writer (`TestKnownIssueLastOriginServesNothingAfterItsWriterIsLost`).

**Tests.** `TestListedSegmentsAreServedWithOneUsableDisk` and `TestWriterWithOnlyHistoryServesRecordsAndConfirmsNoPlaylist`.
The first requests the third-newest segment, where its expected failure requested the newest. A survivor that has not learned of the newest part's commit has one copy, and cannot serve it until a second disk has space.

**Why it remains.** The survivor would need a writer without a generation, which serves the records that it knows to be committed. Origins start a broadcast, with its packager and its idle timeout, for every writer, and children follow
only the writer that etcd names. Both would need a second kind, for parts of a channel that has stopped and whose playlists get 503 anyway. It was not built.
