# SECURITY-601: A recovery undid later revocations of certificates

**Found by** the project's own documents.

**Symptom.** A stolen key that was revoked after the last backup worked again after a recovery.

**Cause.** The [copy of access](../access-copy.md) left those revocations out. Edges can write a `file://` store, and a forged revocation would disconnect the recovered cluster for good.

**Fix.** Shard 0 has the list, signed with a control node's key. A recovery applies a list whose signer is a control node of a trusted CA, unless the backup or the cluster has revoked that signer.
It counts the others in `skipped_revocation_count`. When a signer is revoked, another control node signs again. A revocation is permanent, so a replayed list does no harm.

| Rejected, by reasoning | Why |
|---|---|
| A MAC with a secret from the backup | A backup has no secret so far, and one of an earlier release would have none. |
| The revoked certificate as the proof | Any peer gets a node's certificate in a handshake. |

**Cost.** One more read of etcd and one verification for each update of shard 0.

**Remains.** Whoever can write the store can delete the list, as any other part of the copy. The thief of a control node's key that was revoked after the backup can sign a list, if he can also write the store.
The cure is to delete that object and to recover again. A list whose signer's certificate has expired is skipped.

**Tests.** `TestRecoveryKeepsLaterRevocationsOfCertificates`, `TestRecoveryAppliesNoForgedRevocationOfACertificate` and `TestRevocationsAreSignedWithRSAAndEd25519Keys`.
