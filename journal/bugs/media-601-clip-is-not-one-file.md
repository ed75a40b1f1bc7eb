# MEDIA-601: A clip's URL was not one file (A7, A8, A9, S5, S10)

**Found by** an independent test of recording and replay, and a review against outside specifications.

| How it showed | Cause | Fix |
|---|---|---|
| A running show's clip gained a segment between two ranges, for 3 to 6 of 8 URLs | Dates have jitter, so the next segment started just before `end_date`. | A range ends with its first segment that has media up to that date. |
| A resumed download joined two files | Nothing read `If-Range`, and the ETag covered only sizes. | The version is a digest of each segment's number, times and checksums. A range of another version gets the whole file. |
| During thinning, the kept rung got 404, and its download stopped at 3 of 29 MB | Readers kept a state whose objects were deleted. | After a missing object, a reader takes the newest state. A download checks each fragment's digest in it, and continues. |
| One 500 of the store ended a download | No read was repeated. | Each is repeated three times. A download that has begun waits for 30 s. |

Media elements and `curl -C` may send no validator, so the router's redirect has the version too. ffmpeg returns to the router for each range unless the redirect
is cacheable, so its redirect is. A range from within a growing clip that arrives at the router gets the whole file.

**Rejected.** A delay before thinning deletes: no delay outlasts every download, and a full store needs the space. 412 for an old version: a media element would fail
where it can still play. Continuing a removed rung's download with the kept one: that is another file under the same ETag.

**Cost.** A router reads a clip's part of the index, as the edge does. A store that is down takes 175 ms longer to give 503.

**Remains.** A download is aborted if retention or thinning deletes its own media. Resuming at the router after the show has ended was [fixed later](media-601-resumed-and-slow-downloads.md).

**Tests.** `internal/archive/replay/clip_version_test.go`, and `TestClipBytesChangeOnlyWithTheLayoutVersion`.
