# STATE-80: An edge that had just lost etcd refused a new channel's valid token with 403

**Found by** an independent test of deletions and reuse of names.

**Symptom.** For up to 3 s after a partition, the token of a channel that had been created again was "for a deleted channel". A page stops at a 403.

**Cause.** A catalog counts as current for 3 s, and that was taken as proof that the token's ID was the older one. IDs have no order.

**Fix.** A token from the admin API also has the channel's etcd revision. A catalog that has not reached it answers 503.

**Cost.** The token has the new optional claim `vaselka_revision`. It caused [STATE-210](state-210-token-from-before-a-recovery.md).

**Test.** `TestOnlyACacheThatHasReachedItsRevisionRefusesATokenForAnotherID`.
