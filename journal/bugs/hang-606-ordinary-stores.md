# HANG-606: ordinary stores do not work

Found by independent tests of recording, of the operator's tools and of disks, and by a comparison with the documentation of systemd and R2.

| How it showed | Cause | Fix |
|---|---|---|
| A hung mount stopped a channel's webhooks, and requests got no answer. | System calls ignore a context. | Each call runs in a goroutine, of which 512 can be blocked. Spools stay synchronous, because they write their last chunk after the cancellation. |
| With a user per role, holds and deletions got 503. | The modes were 0640 and 0750, and the units made the store read-only. | Files and directories take the root's group permission. The units of control nodes and archivers open `/srv/vaselka`. |
| Thinning freed nothing in a full directory. | It writes before it deletes, and the reserve refused that. | Retention may use the reserve. |
| With one write a second per key, nothing was recorded. | Each attempt of the probe wrote its key, and then again. | It writes a key only if that is absent. |
| An archiver that was paused with the lock stopped the other (LOSS-609). | The lock had no timeout. | A swap announces its file and deletes those of its rivals before it compares, so it is atomic without the lock, for which it waits 200 ms. A lease alone would let the paused one overwrite a later root. |
| By reading: the standby dropped a chunk whose root was not yet durable. | A rename is visible before its directory's sync. | An archiver syncs the directory after it has read a root. |

**Cost.** A swap has a second rename, and a read of media from a directory one more copy.

**Tests.** `directory_test.go`, `TestCallOfAHungDirectoryEndsWithItsContext` and `TestRepeatedCheckPassesWithALimitOnWritesToAKey` in `internal/archive/objectstore`.
