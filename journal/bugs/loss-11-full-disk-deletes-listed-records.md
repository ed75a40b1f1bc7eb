# LOSS-11: Stores delete records that are still listed

**Found by** independent tests of the log and of clients' requests under faults.

**Symptom.** Files expired 22 s after their write, so a stalled or ended show lost listed parts. [Retention by playlist](../retention.md#the-stores) cured that, but the
fix of [HANG-20](hang-20-uncommitted-records-fill-a-disk.md) brought the old rule back on a full disk.

**Cause.** A store made room for new records by deleting confirmed ones.

**Fix.** A full disk deletes only spares, and its writes fail until a retention has passed. Retentions run on the clock, so that needs no commit. Two other paths had relied on the deletion:

| Path | Change |
|---|---|
| A restarted store learnt where the playlist starts only from commits, so full disks would have kept every file for good. | A new writer derives it from the loaded headers, and a store asks all members. |
| `Open` deletes files that are 77 s older than the newest, because compaction has emptied them. On a full disk it has not. | File numbers stand still while a compaction fails. |

**Rejected.** Keeping the listed records and deleting the others after 22 s would let a disk of 26 s work. But the first viewer of a channel gets names that are 12 s old, and P1 keeps those for 16 s more.

**Cost.** A disk with less space than about 35 s of its channels, or 55 s after a restart (both calculated), refuses writes for some seconds at a time. If all disks are that small, their channels stall
meanwhile. A former member sends three queries a second per channel instead of one.

**Tests.** `TestFullDiskKeepsRetainedRecordsAndAcceptsWritesOnceOneExpires`, `TestFullDiskKeepsAStalledPlaylistThroughARestart` and `TestFullDisksRecoverAfterAllNodesRestart`.

**What an independent test of the fix found.** A burst of 14 channels filled all disks with listed records, and nothing was ever committed again: a gap or an end needs space too.
A full disk now deletes a file that is 4 minutes old, by when the default idle timeout and the retention would have removed its playlist
(`TestDiskThatIsFullOfListedRecordsAcceptsWritesAfterFourMinutes`). So the bug stays open for stalls of that length, and such a burst stops the channels for that long.
Space that is reserved for gaps and ends would remove both, and has not been tried.
