# SECURITY-603: A takedown missed queued downloads and the shipped caches (D3, D4, D5, K30)

**Found by** an independent test of edges, routers and CDNs. K30 is from the project's own documents.

## Queued responses

**Symptom.** 12.5 MB of segments started to flow 10 s after a takedown, when the client opened its HTTP/2 window.

**Cause.** Access was checked before a response was queued, and the client decides when it leaves.

**Fix.** [The servers repeat the check](../access-while-sending.md) for live media, recordings and a router's thumbnails.

**Tests.** `TestRefusalEndsAResponseThatIsBeingSent` and its neighbors, `TestQueuedMediaFollowsEveryChangeOfAccess` and `TestRefusalEndsQueuedSegments`.

## Paths outside /cdn/

**Symptom.** The guide's nginx kept a recording below `/t/..%2Fcdn/replay/` for an hour.

**Cause.** nginx matches the normalized path and forwards the raw one. An edge that was no shield served every path to a CDN.

**Fix.** An edge refuses a request that has `Vaselka-CDN-Secret` outside `/cdn/`, except `/healthz`, and one below it that is not normalized. `vaselka.vcl` needs the other paths, and repeats its secret in `Vaselka-Verifier-Secret`.

**Rejected.** A constant marker for that cache, which a viewer could send through any CDN. Forwarding nginx's normalized path, which repairs one recipe and no other cache.

**Cost.** `vaselka.vcl` must be replaced before its edge is upgraded. Earlier edges ignore the new field.

**Test.** `TestOrdinaryCacheGetsNothingOutsideItsPrefix`.

## Clips behind Varnish

**Symptom.** Varnish held a whole clip for each client, and sent it for 30 s after a takedown.

**Cause.** Varnish 7.1 reads a passed body at the backend's speed.

**Fix.** An edge serves no clip to a cache. `vaselka.vcl` pipes the request, without the secret. HTTP/2 has no pipe, so it is redirected to the edge's own HTTPS port.

**Rejected,** by reading. `transit_buffer` needs Varnish 7.3, which Debian 12 lacks. A limit on Transient storage cuts off slow downloads, and starves the short-lived live objects.

**Cost.** That machine needs one more open port.

**Test.** `TestVarnishReadsNoClipAheadOfItsViewer`.

## Still open

A CDN that does not verify `/cdn/private/*`, such as CloudFront with its behaviors in the wrong order, sends the edge the same request as one that does. Only viewers with a token learn that path's key, but it then works until the playback key is removed.
Each tier still adds 10 s to a takedown, which is the price of needing no purge.

A prefix for private channels outside `/cdn/` would make the order of CloudFront's behaviors irrelevant. It was not built: each existing distribution would answer its private viewers with errors from the first upgraded router on,
and could not be tested against the vendor.
