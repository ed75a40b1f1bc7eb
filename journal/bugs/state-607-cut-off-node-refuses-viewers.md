# STATE-607: A node without etcd refused viewers who had access (D8, K26)

**Found by** an independent test of edges, routers and CDNs. K26 is from the project's own journal.

**Symptom.** After a channel was made public, a suspension lifted or a viewer readmitted, a cut-off edge and router still answered 403, which stops a player.

**Cause.** Only an edge's stale suspension was treated as uncertain.

**Fix.** With a catalog that is over 2 s old, the refusal for a missing token, a suspension or a revocation is `503 unconfirmed`. So is that of a writer without etcd, if a recent catalog says public.
Such a router also signs the CDN URLs of each viewer with a token, because it may have missed a change to private.

**Rejected.** The same for an invalid or expired token: a page would not renew its token during an outage of etcd.

**Cost.** While etcd is down, a viewer without access is told to retry, and not why.

**Tests.** `TestRestrictionThatMayHaveBeenLiftedIsNoFinalRefusal` and `TestRouterWithAStaleCatalogGivesNoFinalRefusalAndNoUnsignedURL`.

An idle edge's 404 for a deleted channel has [its own entry](state-607-idle-edge-lacks-a-final-playlist.md).
