# HANG-609: A restore applied another CA's revocations, and disconnected the cluster that it recovered

**Found by** an independent test of the operator's tools.

**Symptom.** A standby site with its own, older certificates restored production's backup. Its control nodes were revoked for good, before any channel was written.

**Cause.** A revocation has an identity and a date, and no issuer. `node revoke` verifies the issuer, and the restore did not.

**Fix.** A backup names the CAs that its cluster trusted. A cluster that trusts none of them skips the revocations, and says so. An earlier backup names none, and is taken for another CA's if it would revoke the restoring node.

**Rejected.** An issuer in each revocation. While a CA or an intermediate is replaced, revoking a node would no longer revoke its earlier certificates.

**Remains.** An earlier release's backup of another CA, which revokes no control node, is still applied. Those nodes need new certificates.
No fix exists: that backup has a role, a name and a date, and nothing of its CA. A node that is connected with an older certificate of that name is either another CA's, or the thief for whom the revocation was made, whom the
empty cluster has let in. The restore sees the same in both cases, and only applying the revocation is safe in both (`TestKnownIssueEarlierBackupRevokesAnotherAuthoritysEdge`).

**Test.** `TestRestoreSkipsTheRevocationsOfAnotherAuthority`. `TestRevocationClosesConnectionsAndARenewalNeedsNoRestart` recovered under a new CA, and now keeps its own.
