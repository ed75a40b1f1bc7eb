# STATE-608: `latest` names a deleted or older show, and a reopened recording never ends

Found by an independent test of recording, and by a comparison with S3's documentation.

| How it showed | Cause | Fix |
|---|---|---|
| `latest` got 404 after the newest show's deletion. | It was the first history key, which a deletion or a crash leaves. | It is the first recording that exists and is not deleted. |
| A show that got more segments after `interrupted` was running for 30 days. | Its next review was at the end of its retention. | Reopening schedules one. |
| In a bucket that lists in no order, `latest` was an older show, and deleted media stayed. | The probe did not test the order. | It lists eight keys, and an archiver refuses such a store. Sorting would read a whole listing for each request. |

**Cost.** `latest` reads one more root. An S3 directory bucket records nothing.

**Tests.** `TestLatestRecordingIsNotADeletedOne`, `TestReopenedRecordingIsInterruptedAgain` and `TestStoreThatListsInAnotherOrderIsRefused`, below `internal/archive`.
