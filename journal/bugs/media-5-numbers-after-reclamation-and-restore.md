# MEDIA-5: Sequence numbers fall after a reclaimed key or a restore

**Found by** independent tests of the log and of the operator's tools. [Named streams](../named-streams.md) have closed the cases that this entry leaves open.

| Symptom | Cause | Fix |
|---|---|---|
| The discontinuity sequence fell to 0 in a broadcast that started 145 s after the previous one. | The floor of reclaimed keys had no such number. | It has one, which is [kept small](hang-22-hlsjs-and-large-discontinuity-numbers.md). |
| An old backup was restored into the running cluster. A later recovery from a newer backup lowered the numbers. | The first restore added its margin, although nothing was lost. | A cluster that still has the backup's numbers and one of its channels gets no margin. |
| A channel that had broadcast before the restore kept its low numbers. | Only a new key read the floor. | The restore also writes its limit into the existing keys. |

**Not fixed.** If a recovery is repeated on empty disks with a newer backup that also predates the first recovery, the numbers fall. The margin grows with a backup's age, and the cluster has no
other trace of the first recovery. A margin from the clock alone would have to grow slowly to stay below 2^31. On paper, that would break the more common repetition with the same backup.

**Cost.** A restore writes each existing log key once.

**Tests.** `TestSequenceLimitSurvivesReclamationAndRestore`, `TestRestoreRaisesTheNumbersOfExistingLogsOnlyAfterALoss` and `TestRestoredLimitOutlastsTheBroadcastThatWasRunning`.

**A partial restore.** An independent test restored one deleted channel, so the cluster had none of the backup's, and got the margin. A backup now has etcd's history ID, which shows
that nothing was lost (`TestRestoreOfADeletedChannelIntoItsOwnClusterAddsNoMargin`).

**Why the repeated recovery has no fix.** On empty disks, the second recovery knows only its backup and the clock, and must start above the first whatever that one's backup was. So the
first one's start must be bounded by a function of the clock alone. Below 2^31 for ten years, that function rises by under 7 a second on average, or 4,000 in ten minutes, which is less than
one abandoned timeline takes. Either this case or the repetition with the same backup can therefore fall. Repeat a recovery with the same backup.

Two other margins were tried in a model of the formula, with 100,000 random dates for each cell. The first backup is one to two days old, and the newer one a day younger. The table has the share of second recoveries whose numbers fall.

| Margin | Same backup after 10 minutes, 1 lost timeline | The same, 5 lost timelines | Newer backup after 10 minutes | Newer backup after a day |
|---|--:|--:|--:|--:|
| The present one | 0 | 0 | 100% | 100% |
| The backup's time rounded down to 30 days | 0 | 91% | 3.4% | 3.4% |
| 6 numbers per second of the clock | 100% | 100% | 100% | 0 |

Each breaks a case that works, as the argument predicts, so neither was kept.

## Discontinuity numbers

Reclaiming one log of an earlier release, whose numbers are in the millions, restarted the floor of all channels at 0. The floor now ignores such a log (`TestNumberOfAnEarlierReleaseDoesNotLowerTheFloor`).

Three falls remain. Numbers that hls.js needs to stay bounded cannot rise for ever, so they restart above 500,000, and so does the channel that had an earlier release's. A restore used to start at about 42,000, which was
too low for a cluster that had ever lost nine timelines in succession. Backups now have `discontinuity_limit`, to which that margin is added, so only nine losses since the backup exceed it
(`TestSequenceLimitSurvivesReclamationAndRestore`).

The third is a regression from the fix of HANG-22, found by `scenarios/faults/new-timeline.yaml`, which passes on `87da2dd` and now reports it (one run each). It recovers twice from one backup, and
loses timelines in between. Each loss adds 4,800, but the second recovery started only about 45 higher, so three channels fell from 47,445 or 52,245 to 42,690.
These options were rejected, and only the last was built:

| Option | Why not |
|---|---|
| Undo the fix of HANG-22. | hls.js then plays no broadcast but a channel's first, which is worse. |
| A margin that grows with the logarithm of the backup's age, and reaches 444,000 at 30 days | It covers one loss only if the age grows by 17% between the recoveries. |
| Keep the highest number on the origins' disks. | The documented recovery empties them. |
| Reserve 16 discontinuities in etcd instead of 4,800, and send no record beyond them. | The scenario passed with it. But without etcd, a channel stopped at its encoder's 17th restart, whereas the present code played through all 22. A host with a lossy uplink meets that in one outage of etcd, which is likelier than two recoveries. |

No margin can fix it while a loss adds 4,800. A recovery knows only its backup and the clock, and 500,000 has room for 104 such steps over all ages of a backup.

`TestKnownIssueRepeatedRecoveryDoesNotCoverALostTimeline` shows it.
