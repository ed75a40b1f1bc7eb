# SECURITY-601: A token without a channel ID played a later channel of its name (K33)

**Found by** the project's own documents.

**Symptom.** A backend's token with only `sub` and `exp` played any later private channel of that name.

**Cause.** Such a token has the same bytes whichever of the two channels it was signed for, so an edge can only accept or refuse both. It accepted both.

**Fix.** It is in doubt only if the name has been reused, so only then is it refused. A deletion stores its name, ID and time in `released-names/`. A channel that takes that name with another ID, by a creation or a restore,
keeps the time for life, and the catalog has it. A token then needs `vaselka_channel`, or an `iat` that is over an hour later, which is the tolerance for an issuer's clock.
A stale catalog that lacks the name cannot tell, and answers 503. So does an edge for a request that it had accepted just before its catalog got the channel.

A channel that is created with its archived ID is the same channel, so its tokens are valid again. Its revocations [apply again too](security-602-revoked-viewer-keeps-watching.md).

| Rejected | Why |
|---|---|
| Requiring `vaselka_channel` everywhere | It stops every backend that omits it, although most reuse no name. |
| Comparing `iat` with every channel's creation | It refuses tickets that were signed before their show's channel existed. |
| Deriving the issue time from `exp` | Only a token with `viewer_id` has a bounded lifetime. |
| Keeping every name for ever | With a channel per show, 20,000 a day of about 200 bytes are 1.5 GB a year (calculated). |

**Cost.** One key per deleted name for 31 days, and one read per creation. A backend that reuses names without `vaselka_channel` must add it.

## A recovery forgot the names

A backup now has them, and the [copy of access](../access-copy.md) has each channel's name. A recovery merges both. A channel that was created after the backup is lost, so its name counts as released at the recovery.
Its successor thus needs `vaselka_channel` or a later `iat`, unless it is created with the archived ID.

Taking every name for released at a recovery was rejected: it needs no data, but locks each backend without that claim out of all new channels.

The names are written last, and read in pages. With 620,000, which are 31 days at 20,000 a day, and three control nodes on three busy cores, the channel existed after 3.7 s instead of 0.1, and the restore ended after 17.4 s.
The backup had 65 MB, and took 8.5 s (one run). A channel that is created during those 14 s can miss its mark.

**Remains.** A name is forgotten after 31 days (`TestKnownIssueReleasedNameIsForgottenAfterItsRetention`), and if a control node of an earlier release deletes the channel, or creates or changes its successor.
That release writes no name, and drops the field. An independent test showed all three in a mixed cluster. A recovery forgets a name that was released after its backup if it cannot read the store, if that was over 7 days ago, or if the ID has taken another name since.

An independent test found a cost: if a backend creates a name before the restore, and the operator recovers again, the original channel refuses its own tokens without the claim. That stays, because they cannot be told from the other channel's.

**Tests.** `TestRecoveryKeepsAReleasedName`, `TestRecoveryReleasesTheNamesThatFollowedItsBackup`, `TestTokenWithoutAChannelIDPlaysNoLaterChannel`, `TestOnlyAnotherChannelsDeletionMarksANameAsReused`, `TestTokenWithoutAChannelIDMustFollowTheReleaseOfItsName`
and `TestTokenThatPrecedesTheCatalogDoesNotPlayAReusedName`.
