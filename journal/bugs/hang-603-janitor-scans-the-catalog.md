# HANG-603: An archiver's retention work grows with the catalog

**Found by** an independent test of limits (Z4), and a review of the design (R7).

**Symptom.** With 20,000 channels that had never broadcast and a store that took 40 ms, a deleted broadcast's objects remained for 56 s after the archivers' restart, where 30 s are promised.

**Cause.** A pass synced every channel before its first review, and knew none after a start. Every 2 s it sorted and compared the catalog. It listed the reviews of all archivers whenever one
of its own was due, and sorted all broadcasts for each review of an open recording.

**Fix.** A review syncs its own channel, as before, and waits for no other. A separate task follows etcd's changes. After a start or a change of the archivers, it also lists the stored
channels, and syncs those and the ones whose retention has ever changed, after any new change. An archiver keeps its reviews of the next 20 s in memory, and lists only every 20 s or after a change of a retention.
The order of [the clocks and etcd's confirmation](loss-601-deletion-without-evidence.md) is unchanged. In one run of the same case, the objects were gone after 2 s.

| Option | Why not |
|---|---|
| A prefix of reviews per shard of channels | The previous release writes and lists one prefix, and would need other assignments. At 20,000 open recordings, a listing is now 7 requests in 20 s per archiver, against 1,300 a second for all reviews (calculated). |
| A checkpoint of synced channels on the archiver's disk | It cannot show what another archiver or a restore has changed since, and nothing waits for the scan. |
| Connections only to the origins of an archiver's channels | A spool can have any channel. With 27 channels per origin and 45 archivers, most archivers have one there anyway (calculated). |

**Remains.** That scan reads two keys for each recorded channel, once per process. Each archiver receives the reports of every edge, for usage. An open recording is reviewed every minute.

**Tests.** `catalog_test.go` in `internal/archive/archiver`.
