# LOSS-609: A restarted origin keeps collected chunks, and drops new records

**Found by** an independent test of the archive.

**Symptom.** The store was out, and the archivers had collected the origins' spools of 60 MiB. The origins restarted, and the archivers were away for 50 s. 100 of 673 listed parts became marked gaps,
and 91 or 92 with drains instead of kills. Without the restart, none did.

**Cause.** Only the origin's memory said which chunks [may be evicted](loss-609-one-archiver-has-the-only-copy.md). A restart, or a drain's copy to a peer, made them look like the only copy.

**Fix.** The origin writes their keys to `collected-chunks`, at most once a second and at its exit, and a copy carries the flag. A list that is outdated, damaged or absent only keeps more chunks.

Two related faults had tests that failed:

- An archiver wrote a file for each offer of a chunk: one from each of two origins, and more after each restart of either side. It stops collecting at half of its spool, so duplicates took that room. It now reuses a queued file with equal segments.
- It reported a file that it could not read as uploaded, and the origin deleted its intact one. It now closes the connection, after which the origin offers its retained chunks again.

**Result.** Separate processes, one run each. The first absence fills the writer's spool, and the second lasts 50 s after kills, or 45 s after drains.

| Spool | Restart | Parts lost before | After |
|---|---|---|---|
| 120 MiB | Kills | 100 of 944 | 0 of 953 |
| 120 MiB | Drains | 93 of 985 | 0 of 988 |
| 60 MiB | Kills | 100 of 673 | 70 of 685 |
| 60 MiB | Drains, and 50 s | not run | 118 of 738 |

With 120 MiB, the archivers' spools together held 364 and 377 MiB after the collection, and now hold 248 and 249.

**What remains.** The expectation that the first case would now pass was wrong. 60 MiB hold only 50 s of this show, and by reading a restart adds records that no origin knows an archiver to have: the new writer's window of 16 s,
each origin's last 9 s, and the peers' copies of those. Only the previous writer had the archivers' reports. Evicting them on the guess that they are duplicates could delete the only copy of a cue.

**Rejected, on paper.** A marker file for each chunk adds two syncs to each step of a collection, on the disk of the log.

**Cost.** During a collection, one synced write a second, of 23 bytes per retained chunk. A kill forgets the last second. A duplicate still crosses the network. `e70ce452` ignores the file and the flag.

**Tests.** `TestCollectedChunksYieldTheirSpaceAfterARestartOfTheOrigin`, `TestCollectedChunksOfADrainedOriginYieldTheirSpaceAtItsPeer`, `TestArchiverSpoolsAChunkOnceThatOriginsOfferRepeatedly` and `TestDamagedFileOfACollectedChunkIsCollectedAgain`.
