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

**Remains.** A name is forgotten after 31 days, by a recovery unless a channel has already taken it, and if a control node of an earlier release deletes the channel, or creates or changes its successor.
That release writes no name, and drops the field. An independent test showed all three in a mixed cluster.

**Tests.** `TestTokenWithoutAChannelIDPlaysNoLaterChannel`, `TestOnlyAnotherChannelsDeletionMarksANameAsReused`, `TestTokenWithoutAChannelIDMustFollowTheReleaseOfItsName`
and `TestTokenThatPrecedesTheCatalogDoesNotPlayAReusedName`.
