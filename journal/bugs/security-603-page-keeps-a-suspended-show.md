# SECURITY-603: The page keeps showing a suspended show

**Found by** using the pages as a shopper would.

**Symptom.** After a takedown, a replay played its 10 s of buffer, a paused page kept its picture and deal, and the thumbnail from a swipe stayed behind the notice.

**Cause.** The player learned of a takedown only from a refused playlist, and in those states it requests none. Nothing removed the poster.

**Fix.** While a picture is visible and no playlist has been answered for a second or is awaited, the player requests `authorize` once a second. It asks the router, which answers 204 only from a catalog of the last 2 s,
and also the edge while the router does not. A refusal removes the picture, the deals, the poster and the seek bar, and ends the pause, so that the page says why and keeps asking. A CDN's 403 causes a check at once.

**Rejected.** A shorter buffer does nothing for a pause. An edge's `authorize` alone does not reach viewers on a CDN, and a cut-off edge answers it with 204. Hiding the picture whenever no server
answers would blank every paused page in a tunnel. Checks during every silence would send a failed edge's whole audience to the router.

**Cost.** One request a second at a router for each viewer in a replay, or paused with the page visible, so a paused page no longer sends nothing. A hidden one still does, and shows its old picture for one round trip when it returns.
A viewer who reaches no server keeps the picture. A token that expires in a pause now ends that pause.

**Tests.** `TestTakedownClearsAReplay`, `TestWatchPageStates/paused_takedown` and `/thumbnail_takedown`, `access-monitor.test.ts`, and `TestAccessCheckNeedsARecentCatalog`. `TestModerationTakesEffectInTime` times a paused page.

## Follow-up: takedowns while the router is down

**Found by** an independent test of the fix.

| Symptom | Cause | Fix |
|---|---|---|
| A replay played on | It took no edge's 403 as final, and then had no edge left to ask | A 403 with `Vaselka-Reason` is final, and the edge that failed last is still asked |
| Paused and replaying pages on a CDN kept the picture | They asked no CDN | They ask the CDN too. Only a 403 with a reason counts, because the CDN's own may mean an expired signature |
| A paused page kept a deleted channel | An edge answered `authorize` with 204 | It answers 404 `no-such-channel`, except to a cache that verifies tokens, which needs the last playlist |

A page that knew only a CDN also kept a channel that was made private, because that 403 had no reason. An edge now gives `token-required` for `authorize` on a CDN's public path, and for nothing else, so playing viewers
still return to the router (`TestAccessCheckThroughACDNNamesAMissingToken`).

That threw a viewer with a valid token out of a paused replay, as an independent test found: the page took the answer as final, although the CDN's URL lacks its token. A page with a token now ignores that one reason (`access-monitor.test.ts`).
Clearing the picture and keeping the position was rejected, because it still interrupts an entitled viewer. So while no router answers, a page with an invalid token keeps the picture that it got while the channel was public.

**Open.** A live page whose only edge hangs checks only when its playlist request fails, after about 3 s.

**Tests.** `recording.test.ts`, `access-monitor.test.ts` and `TestAccessCheckReportsADeletedChannel`.
