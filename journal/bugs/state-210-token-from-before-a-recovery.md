# STATE-210: After a recovery, the token of a lost channel got 503 indefinitely

**Found by** an independent test of the operator's tools.

**Symptom.** A channel that the backup lacked was created again. Its earlier tokens got 503 instead of 403, so their viewers never asked for new ones.

**Cause.** The catalog waited for the token's revision, which belonged to the previous etcd.

**Fix.** A token names the etcd of its revision, and a revision of another etcd is not awaited.

**Cost.** The new claim `vaselka_history` makes a token about 39 characters longer. Tokens without it behave as before until they expire.

**Test.** `TestCatalogAwaitsOnlyRevisionsOfItsOwnHistory`.
