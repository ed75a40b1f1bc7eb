# SECURITY-607: A player sends its token to another service

**Found by** an independent test of the players.

**Symptom.** After `setToken`, a prefetch of a channel with the same name on another server carried that token, in both players.

**Cause.** The current channel was recognized by its name alone.

**Fix.** A prefetch always keeps its own token, and a recording gets a new one only while its channel's URL is the current one. Comparing servers was rejected, because a channel's edges are other servers than its router.

**Tests.** `TestPrefetchKeepsItsOwnToken` and `TestWatchPageStates/prefetch_token`.
