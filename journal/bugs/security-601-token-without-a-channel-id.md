# SECURITY-601: A token without a channel ID plays a later channel of its name (K33)

**Found by** the project's own documents.

**Symptom.** A backend's token with only `sub` and `exp` plays any later private channel of that name.

**Why it is open.** Such a token has the same bytes whichever of the two channels it was signed for, so an edge can only accept or refuse both. Requiring `vaselka_channel` would stop every backend that omits it, as the manual allows.
Comparing an optional `iat` with the channel's creation helps only backends that send it, and locks viewers out when two clocks differ. Tokens from the admin API always have the claim.

A channel that is created with its archived ID is the same channel, so its tokens are valid again. Its revocations [now apply again too](security-602-revoked-viewer-keeps-watching.md).

**Test.** `TestKnownIssueTokenWithoutAChannelIDPlaysALaterChannel`.
