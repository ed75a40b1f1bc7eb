# SECURITY-602: A revoked viewer kept watching (D1, D2, D11, D13)

**Found by** an independent test of edges, routers and CDNs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A deletion gave a revoked viewer the last 12 s, and the final playlist. | The revocation was found through the name's catalog entry, which was gone. | It is looked up by the ID of the token, the retained entry or the window. It thereby also applies to a channel that is created again with its archived ID. | `TestRevocationOutlastsItsChannel` |
| Behind a proxy, a named viewer got signed CDN URLs. | A page's pathways went to the connection's next playlist request, whoever sent it. | They need the same token and scheme, and each CDN must still be a choice for that request. Signing refuses a named viewer too. | `TestPathwaysOfAPageServeOnlyTheSameViewerWithTheSameAccess` |
| One viewer ran 128 downloads. | Only a request renewed a connection's lease. | A response that [is being sent](../access-while-sending.md) renews it. | `TestQueuedMediaOutlastsItsTokenAndKeepsItsLease` |
| `17.0`, `""` and lists escaped a revocation. | `viewer_id` shared the lenient parser of `scope`. | It is a string that is not empty, or an integer in its one spelling. | `TestBackendsClaimsNameTheHolder` |

**Rejected.** Reading `null` as a guest: a backend that fails to find its user would then issue tokens that nobody can revoke.

**Cost.** A backend that writes `""` or `null` for guests must omit the claim. A connection that a phone's outage leaves with unsent media counts for up to 30 s, not 3 s.
