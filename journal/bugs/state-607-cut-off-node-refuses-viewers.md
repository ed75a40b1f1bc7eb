# STATE-607: A node without etcd refused viewers who had access (D8, K26)

**Found by** an independent test of edges, routers and CDNs. K26 is from the project's own journal.

**Symptom.** After a channel was made public, a suspension lifted or a viewer readmitted, a cut-off edge and router still answered 403, which stops a player.

**Cause.** Only an edge's stale suspension was treated as uncertain.

**Fix.** With a catalog that is over 2 s old, the refusal for a missing token, a suspension or a revocation is `503 unconfirmed`. So is that of a writer without etcd, if a recent catalog says public.
Such a router also signs the CDN URLs of each viewer with a token, because it may have missed a change to private.

**Rejected.** The same for an invalid or expired token: a page would not renew its token during an outage of etcd.

**Cost.** While etcd is down, a viewer without access is told to retry, and not why.

**Tests.** `TestRestrictionThatMayHaveBeenLiftedIsNoFinalRefusal` and `TestRouterWithAStaleCatalogGivesNoFinalRefusalAndNoUnsignedURL`.

**Still open.** An edge that had no viewer answers 404 for a deleted channel, and not an ended playlist. That playlist needs the last position and an init section, which only edges that had the window still hold. Origins would have to keep and serve them
after a deletion, which was not built. The end in `broadcasts/` does not suffice: it has no init sections, lasts a second, and idle edges do not watch its values, so every edge would read etcd at every deletion. `TestKnownIssueIdleEdgeLacksTheFinalPlaylistOfADeletedChannel` shows it.
