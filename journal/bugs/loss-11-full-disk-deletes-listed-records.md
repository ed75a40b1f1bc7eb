# LOSS-11: Stores delete records that are still listed

**Found by** independent tests of the log and of clients' requests under faults. **This bug is open on full disks.**

**Symptom.** Files expired 22 s after their write, so a stalled or ended show lost listed parts. [Retention by playlist](../retention.md#the-stores) cured that, but the
fix of [HANG-20](hang-20-uncommitted-records-fill-a-disk.md) brought the old rule back on a full disk.

**Cause.** A store makes room for new records by deleting confirmed ones.

**Failed attempts.** Both were reverted, because they stopped all channels for good, also on disks of the size that 87da2dd documents.

| Attempt | Result |
|---|---|
| 18fc419: a full disk deletes nothing, and refuses writes until a retention has passed. | An independent test saw channels slow to a standstill on disks of 26 and 30 s, and on larger ones whose free space another file had taken. Disks of 40 s held. After a burst of 14 channels had filled all disks, nothing was committed for the remaining 241 s. The old rule recovers in 23 s. |
| 93e685d and c301632: it also gives up a file that is 4 minutes old. | After the same burst, one channel advanced briefly at 227 s. The disks then filled again, and nothing advanced at 300 s. |

By reading, only a commit starts a retention, and gaps, ends and compaction all need space. Sparse commits spread a playlist over ever more files, which takeovers pad with uncommitted copies.

**Not tried.** Space that is reserved for gaps, ends and compaction, together with a backoff of takeovers while all candidates are full. Or deleting only unlisted files on a full disk:
that keeps stalled playlists, but shortens the 16 s of names that a first viewer gets late, and does not end the standstill after a burst.

**Test.** `TestKnownIssueFullDiskLosesAStalledPlaylist` is expected to fail.
