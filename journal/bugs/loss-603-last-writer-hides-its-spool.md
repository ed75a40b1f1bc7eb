# LOSS-603: the last writer exits without the error that says to keep its disk

**Found by** an independent test of the [first fix](loss-603-unmarked-holes-in-recordings.md).

**Symptom.** Both archivers were stopped during a show, and 4 s later all origins. The writer exited with 6 to 10 MB in its spool and no error. Its disk was emptied, and 23 or 24 listed parts became a marked gap.

**Cause.** The drain checked the spool while a writer without a successor still ran. That writer's last 7 s were spooled afterwards, with no copy and no report. A drain without etcd, and a stop before the node's registration, had no complete check either.

**Fix.** `OriginSpool.Close` runs at each exit, after the writers and the spool's own writes have stopped. It spools the rest, offers it to up to three other origins, and only then reports what this disk alone has.

**Rejected.** Stopping the writers before the spool's drain: a drain can be resumed, and the show would stop earlier. Omitting the error while an archiver is connected: it may lack the last parts.

**Cost.** An exit takes up to 2 s more if a peer does not answer. The last writer of a live show logs the error even if the archivers have received everything, because their last report cannot reach it.

**Tests.** `origin_close_test.go` in `internal/archive/archiver`.
