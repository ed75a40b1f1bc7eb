# HANG-607: A swipe to a watched channel ignored the pathways' weights (V8)

**Found by** an independent test of the players.

**Symptom.** With `edges=0 nginx=100`, a viewer who swiped to a channel with 12 viewers on its edge stayed there.

**Cause.** The edge answered `swipe=if-watched` without the weights, and the player then asked no router.

**Fix.** Every edge caches the weights, and keeps a swiper only if it knows of no CDN with a weight: one that an operator has set, or the default of a CDN whose secret it has.

**Rejected.** A draw by weight at the edge. It does not know which CDNs a router offers to that viewer, and the router would draw again for those who lose.

**Cost.** One more watch per edge. While a CDN has a weight, a swipe may need a new connection. An edge without `--cdn-secret-file` does not know of a CDN whose weight has never been set.

**Tests.** `TestSwipeStaysOnlyOnAWatchedAndCurrentChannel` and `TestCDNIsOpenWithASetOrDefaultWeight`.
