# SECURITY-606: One client still took the service behind caches and at routers

**Found by** an independent test of the fixes of access, caches and clips.

| How it showed | Cause | Fix |
|---|---|---|
| Five early requests a second made the guide's Varnish fetch 94 Mbit/s instead of 5 | Its built-in VCL keeps a hit-for-miss marker for 120 s after an uncacheable error, and coalesces nothing meanwhile. | The recipe gives such a marker 1 ms. |
| `?a=.m3u8` bypassed the guide's nginx for media | The pattern for playlists matched the query too. | It matches only the path. |
| Behind `vaselka.vcl`, 128 idle connections blocked all clips | A regression: every pipe holds a slot, and had Varnish's address. | A pipe has the verifier's secret, with which the edge takes the last address of `X-Forwarded-For`. |
| 4,500 requests for a clip's future end made a router refuse 13 of 20 other replays | Its 4,096 slots had no [shares](../client-shares.md), and each request could wait for 8 s. | The request of the client with the highest usage is canceled. A load that requests share ignores that cancellation. |

**Rejected.** Redirecting every clip past Varnish: a cleartext site would need TLS at its edge. Asking for `trusted-proxies`: the shipped file must be safe as it is.
A queue before the router's slots: a newcomer would wait for up to 8 s.

**Cost.** A router makes one more system call for each request for a recording.

An edge's 32 slots for requests that wait for a recording had the same fault, so that others got 409. They now use the same limiter (`TestWaitingRequestsOfOneClientYieldToAnother`).

**Tests.** `e2e/delivery/guide_recipes_test.go`, `TestOnlyAVerifyingCacheNamesTheClientOfARecording`, `TestVarnishReadsNoClipAheadOfItsViewer`,
`TestWaitingReplaysOfOneClientYieldToAnother` and `internal/archive/replay/cancellation_test.go`.
