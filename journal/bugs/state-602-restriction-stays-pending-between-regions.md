# A restriction stays pending between distant regions

**Found by** an independent test of the fix of [STATE-602](state-602-status-does-not-say-what-happened.md), which caused it.

**Symptom.** With round trips of 80, 170 and 250 ms and no fault, a viewer's revocation got 202 in every repetition. A suspension or a change to private needed up to three requests.

**Cause.** One deadline of 4.9 s covered the write, the writer's answer, the fixed wait of 2.1 s for edges, and the witnesses, one after another. A repetition started all of them again.

**Fix.** That wait cannot fail, so the deadline excludes it. It starts with the writer's answer, the witnesses confirm during it, and only a success awaits its end. A 202 still comes within 5 s, and a success within 7 s.
That alone confirmed all 30 changes at the first request, but the slowest revocation had almost no margin. So a batch of revocations asks the witnesses and the writer concurrently.

**Rejected.** A repetition could continue a confirmation in progress. That needs state on one control node, and proof that no other node has lifted the restriction meanwhile. Every first request would still get 202, and its command would exit with 1.

**Tests.** `TestResponseDeadlineExcludesTheRevocationBound`. `TestPrivateAfterARestoreWaitsForOriginsThatRanThroughTheRecovery` and `TestPrivateReachesAnEdgeThatIsCutOffFromEtcd` again require success at the first request.
