# STATE-607: An edge that was cut off from the writer kept a lifted restriction

**Found by** an independent test that recorded clients under load and faults.

**Symptom.** After a suspension was lifted or a channel made public, an edge with etcd but without the writer answered 403 for the whole partition. Only a 503 sends a player to its backup.

**Cause.** A restriction applies if the catalog or the last barrier states it. [Only the catalog's age](state-607-cut-off-node-refuses-viewers.md) made a refusal uncertain, and a writer without etcd only for privacy.

**Fix.** A restriction that only a barrier states gets `503 unconfirmed` once that barrier is 2 s old, or while its writer lacks etcd and the catalog is recent. Nothing more is served than before.

**Test.** `TestRestrictionOfOnlyAStaleBarrierIsNoFinalRefusal`.
