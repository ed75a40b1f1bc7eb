# LOSS-607: A backup was partial or could not be restored, and a restore changed running settings (O4, O12, S15, O11, O14)

**Found by** an independent test of the operator's tools, and a review against outside specifications.

| Symptom | Cause | Fix |
|---|---|---|
| An earlier release's command wrote a backup without suspensions, retentions and revocations. | It decoded the response and encoded it again. | The command passes the JSON through, both ways. Control nodes refuse the earlier commands. |
| A backup over 64 MiB was refused, after the disks had been emptied. | A limit on the request that the backup did not have | No limit. Only the scope `admin` reaches it. |
| 50 channels with large labels exceeded etcd's request size. | Batches were counted in channels. | They are limited in bytes too. |
| A restore into a running cluster put an old pathway weight back. | "Default" was taken for "never set". | Only a recovery restores weights. |
| A recovery resumed a drained region. | The backup lacked it. | It has `drained_regions`, and the restore names them. |

**Recognizing an earlier command.** They name no release. But each is a Go client with the default `User-Agent` that sends `Content-Type` in a GET, which is refused with a message.

**Rejected.** A new version with an end marker, which the restore requires: a scheduled job would then write unusable backups with exit status 0, and nobody would learn of it before a disaster.
A field of another JSON type would make the old commands fail too, but with an obscure message, and would break programs that follow `openapi.yaml`.

**Cost.** The previous release's `channel backup` is refused as well, since it would drop the new fields and cannot be told from older ones.

**Tests.** `TestBackupIsRefusedToCommandsThatDropFields`, `TestBackupAndRestoreKeepTheFieldsOfALaterRelease`, `TestRestoreAcceptsAnySizeOfBackupAndChannel` and `TestOnlyARecoveryRestoresWeightsAndDrains`.
