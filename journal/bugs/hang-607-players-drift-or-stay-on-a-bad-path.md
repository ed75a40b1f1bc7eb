# HANG-607: Players stop, stay on a bad path, or drift past 3 s behind a CDN

**Found by** mixed load with CDNs, and by independent tests of the players.

## The latency drifts behind edges with unequal upstream delays

**Symptom.** Behind one cache before a near edge and one 60 ms away, viewers with long round trips had a deal reach of 89 to 95%, without a stall.

**Cause.** The live clock added each increase of `Server-Timing: upstream` to its offset, and left a decrease to the next timely playlist. Each alternation between the edges added the difference again.

**Fix.** The clock remembers the share that its offset holds, and adds only an excess over that. Only a sample that lowers the offset lowers the share, so the offset minus the share never rises.
The latency counts the largest delay of the last 10 s. The same benchmark then gave 100.0%, in one run.

**Rejected.** The largest delay so far never follows a writer that moves nearer. A maximum over a window alone still drifts if the cache changes edges less often than that.

**Test.** `TestEdgesWithUnequalUpstreamDelaysDoNotMoveTheClock`.

## A CDN delays parts, but not playlists

**Cause.** Only playlists could make a CDN slow, and a comparison waits for the backup to list a part first, which it then never does.

**Fix.** Five timely playlists in a row, while a part's first byte is over 250 ms late on an idle link, move the player to the backup without a comparison. The allowances for a far edge and a polling cache apply.

**Wrong guesses.** The first version left too late: the player postpones playlists while listed parts are outstanding, so it had few samples. It no longer does so on a CDN that holds a part back.

**Cost.** If both pathways delay parts, the player changes between them, at intervals that grow to 32 s.

**Tests.** `TestPlayerLeavesACDNThatDelaysOnlyPartsWithinTwoSeconds` and `TestSlowLinkIsNoReasonToLeaveACDN`. The new fault in the seeded sessions also showed a difference between the two players:
the Go selector kept the credit of rungs that a shorter ladder lacks. It now drops it, as the port did.

## A swipe on a remote edge

**Cause.** A swipe rotated the known edges so that the one in use came first, and a player recognizes a remote edge only by its index.

**Fix.** The order stays, and the index in use is kept beside it. **Test.** `TestPlayerReturnsToItsRegionAfterASwipeOnARemoteEdge`.

## One server's 403 ends playback

**Symptom.** An edge whose clock was 2 h ahead made pages say "Expired", although the backup worked. A replay on a CDN ended when its signature expired, although the token was valid.

**Fix.** A 403 without `Vaselka-Reason` is final only from a router. The player tries the next edge, and the [access monitor](security-603-page-keeps-a-suspended-show.md) asks the router. If no router answers, the edge's word stands.

**Tests.** `TestWatchPageStates/one_edge_refuses`, and "a 403 is final only from the router" in `web/test`.

## Smaller causes

| Symptom | Cause and fix | Test |
|---|---|---|
| Without Media Source Extensions, a private channel on CloudFront never played. | The page's own requests dropped the playlist's query, which has the signature. They now keep it. The browser's own client must still support `EXT-X-DEFINE:QUERYPARAM`. Chromium's does not play such a playlist, and Apple's has not been run. | `native-playback.test.ts` |
| A paused page kept requesting the recordings of earlier channels. | Only `destroy` ended `getRecording`. A load, a pause and a timeout of 10 s now do too. | `TestPauseEndsTheRequestsForARecording` |
| Every request of the hls.js recipe missed a CDN's cache. | Its CMCD was in the query. It now leaves that out on a CDN; a header field would cost a preflight for each URL. | `recipe-edges.test.ts` |
| `vaselka play` was not counted on a CDN. | It never passed the edge's advice to the player. | None |
