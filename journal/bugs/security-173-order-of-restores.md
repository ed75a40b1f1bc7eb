# SECURITY-173: admin tokens depend on the order in which backups are restored

**Found by** an independent test of the operator's tools.

**Symptom.** After an older backup and then the newest, a token that the third release had revoked still worked, and one that had been issued
again under a revoked name got 401.

**Cause.** A restore changed an existing name only if the backup added a revoked hash.

**Fix.** A revocation without a hash revokes a token that is older than the backup. A name without a token takes that of a backup which has all of its
revoked hashes. Taking any token whose hash is not revoked was rejected: it would revive one that the third release had revoked.

**Cost.** For revocations by the third release, the restore trusts clocks, and also revokes an older, unrelated token of that name. If the name
was issued and revoked again later, the backup has a hash, and the first token must be revoked by hand.

**Test.** `TestTokensDoNotDependOnTheOrderOfRestores` in `internal/control`.
