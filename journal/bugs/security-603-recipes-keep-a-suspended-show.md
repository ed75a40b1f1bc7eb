# SECURITY-603: The recipes keep a suspended show's picture

**Found by** an independent test of clients.

The times count from the start of the `PATCH`, which took 2.2 s. Each is from one run in Chromium.

| Page | Before | Cause | Fix | After |
|---|---|---|---|---|
| hls.js | 11 s | A playlist's 403 is not fatal for hls.js, so only the session's timeout removed the picture, and none runs in a pause. | A 403 with `Vaselka-Reason` ends the session. | 0.1 s, or 0.6 s with whole segments |
| Shaka Player | Over 45 s, also after the suspension was lifted | The page handled no error after its load. | The same answer unloads the stream. The page then asks every 10 s for a live one. | 0.2 s |
| The browser's own client | Until the suspension was lifted | It reports no error. | While the picture stands still, the page requests the router's `authorize` once a second. | 3.9 s, or 0.8 s in a pause |

The browser's own client also stayed frozen after its channel was recreated. It now reloads after 10 s without progress, as the hls.js path does.

**Cost.** One request a second at a router for each stalled or paused viewer without Media Source Extensions. There, a host's absence of over about 13 s now removes the last picture until the show resumes.

**What failed.** A plain reload in Shaka Player played the suspended broadcast's ended playlist once the suspension was lifted.

**Open.** The browser's own client plays its buffer first. Avoiding that needs a request a second from every such viewer. Nothing ran on an iPhone.

**Tests.** `TestRecipesRemoveThePictureAtATakedown` and `TestNativeRecipeReloadsAFrozenPicture`.
