# PROMISE-606: The manual omitted that a channel which the fifth release deletes returns without keys

**Found by** an independent test of the operator's tools.

**Symptom.** During an upgrade, 4 of 4 channels that a control node of `e70ce452` deleted returned from a recovery private and without keys. The manual said that of deletions over 7 days ago only.

**Cause.** That release writes no last state, so the [copy of access](../access-copy.md) assumes every restriction. That is deliberate, because a cache may have missed a revocation.

**Fix.** The guide names the case. The behaviour is unchanged, and the restore names each such channel.

**Test.** None.
