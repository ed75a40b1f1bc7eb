# STATE-607: A cut-off control node refuses a new admin token

**Found by** an independent record of clients' requests. e70ce452 has the bug too.

**Symptom.** A token was issued with 201 while one control node was cut off. That node answered it with 401 in 3 of 3 runs, so a client gave up instead of trying another.

**Cause.** Before a refusal, the node had etcd confirm its cache, and ignored a failure of that.

**Fix.** It then answers 503, unless its cache has the token as revoked, or the token lacks the prefix of issued ones.

**Cost.** Without etcd, a mistyped token with that prefix gets 503 too.

**Test.** `TestUnknownAdminTokenIsUndecidedWithoutEtcd`.
