# LOSS-11: Stores delete records that are still listed

**Found by** independent tests of the log and of clients' requests under faults.

**Symptom.** Files expired 22 s after their write, so a stalled or ended show lost listed parts. [Retention by playlist](../retention.md#the-stores) cured that, but the
fix of [HANG-20](hang-20-uncommitted-records-fill-a-disk.md) brought the old rule back on a full disk.

**Cause.** A store makes room for new records by deleting confirmed ones.

**Failed attempts.** Both were reverted, because they stopped all channels for good, also on disks of the size that 87da2dd documents.

| Attempt | Result |
|---|---|
| 18fc419: a full disk deletes nothing, and refuses writes until a retention has passed. | An independent test saw channels slow to a standstill on disks of 26 and 30 s, and on larger ones whose free space another file had taken. Disks of 40 s held. After a burst of 14 channels had filled all disks, nothing was committed for the remaining 241 s. The old rule recovers in 23 s. |
| 93e685d and c301632: it also gives up a file that is 4 minutes old. | After the same burst, one channel advanced briefly at 227 s. The disks then filled again, and nothing advanced at 300 s. |

By reading, only a commit starts a retention, and gaps, ends and compaction all need space. Sparse commits spread a playlist over ever more files, which takeovers pad with uncommitted copies.

**Fix.** A playlist can now always move on, so refusing writes is no longer final.

| Part | Why it is needed |
|---|---|
| Media is written only beside a reserve, which gaps and ends may use. | They displace listed records at 4 KiB each. |
| While fewer than two machines have space, a writer restarts without its uncommitted media, and hosts are refused. | Each gap would follow a record that does not fit. This also ends the hosts' takeovers, so they need no backoff. |
| A full disk takes media again only when two files fit. | Sparse commits would postpone the gaps. |
| Single payloads are freed by punching holes. | One ended show would retain all channels' records, and a compaction needs space. |
| Failed writes, and files that follow a blocked compaction, do not advance the file numbers. | A restart would delete the listed files for their age. |
| A takeover whose copies fit nowhere abandons the timeline. | Its channel would have no writer to list gaps. |

One run each, with three origins on ext4 or tmpfs. The oldest listed part was searched for in the files every third poll, and was always on two disks.

| Case | Result |
|---|---|
| Eight channels on disks of 90 MB, then one | Media and gaps alternate, and the last channel then plays without a gap. |
| Another file takes all free space after 8 s, for a minute | 10 to 14 s of media alternate with about 15 s of gaps. Media resumes within 1 s of the removal. |
| Disks of 26 s, on which one show ends and another starts | One stall of 1 to 2 s, and no gap. |
| Disks of 7 s; all origins are killed, and later the writer | 7 s of media alternate with 16 s of gaps. |

**Unlisted records.** In those runs a full disk still deleted records that had left the playlist and were over 22 s old. That kept disks of 26 s free of gaps, but a part that was
first listed late could be lost with its writer. No rule can give both: a part is listed for 12 s and promised for 16 s more. Nothing is now deleted within its retention.

The reserve was a file without a name, so another program could take its space during a restart. It now has a name, and a starting store reserves for all channels in its files.
Its check of the free space no longer counts the blocks that only root may use, unless the node is root; no test covers that.

One run each of 130 s, with one channel and three origins on tmpfs:

| Disks | Seconds in which the newest part was a gap |
|---|--:|
| 52 and 46 MiB (about 40 and 35 s) | 0 |
| 42 MiB (32 s) | 5 |
| 34 MiB (26 s) | 24 |
| 9 MiB (7 s); all origins restart while full | About 29 of every 37 |
| 60 MiB; all origins are killed, and another file takes all free space before they start | 36 of the 75 until its removal, and none afterwards |

**During an upgrade.** Stores that still run 87da2dd expire their files by age. An independent test killed the only upgraded store of an ended show, whose listed parts then got 503.
By reading, the other two had deleted them, which no newer node can prevent.

**Cost.** Disks that hold less than about 35 s give gaps. The reserve is 384 KiB per channel. A store reads the payloads that follow a hole at its start.

**Tests.** `TestFullDisksKeepListedPartsAndTheChannelResumes`, `TestFullDisksKeepAStalledPlaylist`, and those in `internal/partlog/store/space_test.go`.
`TestFullDiskKeepsUnlistedRecordsForExactlyTheirRetention` replaces two tests that required the early deletion.
