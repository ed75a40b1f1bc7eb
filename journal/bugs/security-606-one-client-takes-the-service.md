# SECURITY-606: One client took the service from others (D6, D7, D10, S2, O13)

**Found by** an independent test of edges, routers and CDNs, a review against outside specifications (S2), and an independent test of the operator's tools (O13).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| nginx refused up to all listed parts. | An early request's 503 was cacheable, and came just before its part. | No 503 is cacheable, except for a playlist with `attempt` while no part arrives. Media more than two segments ahead is refused to a cache at once, because some CDNs keep every 503 for a second. `vaselka.vcl` does not share that 503 with waiting requests. | `TestEarlyRequestLeavesNoErrorInACache`, `TestCacheIsRefusedMediaLongBeforeItIsDue` |
| A model of CloudFront stalled a rung for 6 s. | It keeps a 400 or 403 with any `max-age` for 10 s. | Those statuses have none. | `TestCacheMayShareOnlyWhatKeepsThePromises` |
| Two connections stopped all clips. | Slots and queues went to whoever came first. | [The heaviest client yields](../client-shares.md). | `TestStalledDownloadsOfOneClientYieldToAnother`, `TestOverdueRequestsOfOneClientYieldToAnother`, `TestFullSemaphoreRefusesItsHeaviestClient` |
| HEAD requests with unique queries filled a shield's link. | The recipes had the query of media in the cache key. | They leave it out. Varnish's also ignores `Host` and `Authorization`. | `TestGuideVarnishCachesMediaUnderOneKey` |
| Eight connections raised `VaselkaViewersDoNotStart`. | Only stalls were counted by address. | Unstarted and late viewers have [the same mask](state-131-one-client-raises-the-stall-page.md), and the same limit of 25. | `TestImpairedViewersOfOneAddressCountAsOne` |

**Rejected.** Redirecting media with a query to its plain name would protect every CDN, but adds a round trip to each part of a player with CMCD in the query, and loops behind a CDN that appends parameters. Refusing it would stop those players.

**Cost.** Behind nginx or CloudFront, stock players without `hold=long` no longer share the 503 for a late part. The e2e test of a shared retry-later used an early request for a late source, and now pauses the origins.

**Still open.** A vendor's cache that keys media on the query can be made to miss. One that keeps every 503 for a second can be made to keep it for a blocking playlist without `hold=long` or `attempt`.
