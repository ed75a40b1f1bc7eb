# SECURITY-12: after a recovery, an older backup revives a revoked admin token

Found by an independent test of the operator's tools.

## How it showed

A cluster was recovered from a backup made after the revocation. Restoring an older one, to get a deleted channel back, made the token valid
again.

## Cause

A backup omitted the empty values that keep a restore from creating a revoked token.

## Fix

A backup lists their names, and a restore creates the empty values.

Restoring the older backup first still kept the token valid. A revocation therefore keeps the token's hash, up to 1,000 for a name, and a restore
revokes a token whose hash its backup lists. Comparing the backups' times was rejected: it trusts clocks, and would revoke an unrelated token of
the same name. Backups without these hashes revoke nothing. A channel that exists keeps its keys, and the restore names it as unchanged.

## Cost

The backup has version 3, which earlier releases refuse. Versions 1 and 2 are restored as before.

## Tests

`TestOlderBackupRevivesNoTokenAfterARecovery` and `TestNewerBackupRevokesTheTokensOfAnOlderOne` in `internal/control`.
