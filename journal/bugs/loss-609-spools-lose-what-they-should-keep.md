# LOSS-609: spools lose what they should keep

Found by independent tests of recording, of disks, of the log and of the operator's tools, by an independent record of clients' requests under faults, and in the project's own notes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One file with a bad sector kept an origin from starting, or withheld all later files. | Only a wrong checksum counted as damage. | Any unreadable file is skipped, and tried again every 30 s. Deleting it would lose data to a passing fault. | `TestUnreadableFileCostsOnlyItsSegmentsUntilItCanBeRead` |
| A spool stayed at 10 MB after its disk had been cleaned. | The limit was measured once. | Each write measures it. | `TestSpoolUsesSpaceThatIsFreedAfterItsStart` |
| With 9% of the disk free, 2 of 3 cue revisions and 21 s of usage were lost. | A chunk without media exceeded the 32 KiB that may use the disk's reserve. | Such chunks may use a quarter of the free space, reserve included. | `TestHeadersUseTheReserveOfAFullDisk` |
| 100 parts stayed gaps while the primary archiver's disk was full. | Only the primary collected. | After 5 s without progress, the origin offers the channel to any archiver. | `TestStandbyCollectsWhileThePrimarysDiskFails` |
| Replays were not counted if the archivers were away for a minute. | An edge dropped an idle counter by a timer. | It drops one when it has read it in the store. | `TestCounterIsReportedUntilTheStoreHasIt` |
| A region that returned after 40 s did not fill its gap. | Its last records were older than the new writer's window, which was the only way to an archiver. That writer also stopped asking after a minute. | The origin holds what its writer loads. The writer asks every 2 s for as long as it runs, and a restarted origin [offers its last records](../origin-spool.md) itself. | `TestRegionThatReturnsLateSuppliesItsLastRecordsAndProvesTheirEnd`, `TestRegionThatReturnsAfterTheEndFillsTheRecording` |
| Segments shorter than a second did not fit into a gap across timelines. | It reserved one number a second. | It reserves two, since a segment lasts at least 0.5 s. The second is a spare, with no duration and no count. | `TestGapsOfAnySegmentDurationAreMarkedUntilEverySegmentHasArrived` |
| With 2 s segments, 13 gaps stayed after every segment had returned. | Nothing removed surplus placeholders. | They become spares once their neighbours are [provably contiguous](loss-603-unmarked-holes-in-recordings.md). | The same |
| After a restart of both archivers, `viewer_seconds` was 400 to 520 for 1,160. | Old segments were charged for the present audience. | Part 0 carries the writer's viewer count, which applies to a segment that an archiver sees late. | `TestSegmentsThatAreRecordedLateHaveTheAudienceOfTheirTime` |
| An archiver without etcd recorded with old settings, and its segments without media displaced the other's. | Each archiver chose the rungs from its own cache. | The writer chooses them, in part 0, so all copies of a segment are equal. Preferring the copy with more rungs would ignore `history_only`. | `TestArchiverWithOutdatedSettingsRecordsTheWritersRungs` |
| An origin that was replaced took the only copy of 17 segments with it. | Its drain ignored the spool. | The drain waits for archivers, or else gives every chunk to another origin. If neither works, it logs an error, as an archiver's does. | `TestOriginsThatAreReplacedOneByOnePassTheirSpoolsOn` |
| Origins dropped 186 segments from full spools, and nobody was paged. | The alert read only the archivers' metrics. | It reads the origins' too. An archiver's lasting errors warn. | `alerts_test.yaml` |

## Cost

A growing replay playlist lists each spare as a gap of 1 ms, because leaving it out would change the media sequence numbers after it. A final playlist omits it. A gap reserves a [bounded count](loss-609-long-gap-is-not-filled.md) of
numbers, and the segments that exceed a gap count as one. An edge reads the store once for each idle counter, and once a minute while that lacks it.
