# PROMISE-605: The hls.js recipe stops for good in a silent region

**Found by** `TestBrowsersPlayElsewhereWhenTheirRegionIsLost`, which failed in 2 of 5 runs.

**Symptom.** The page had no picture for over 30 s. A trace of its requests showed that it reached the third region's edge after 3.5 s, and got playlists from then on.

| Cause | Fix |
|---|---|
| hls.js loads one part per round trip, here 180 ms, from the start of a segment. Before it reached the playhead, the latency limit made it seek again. | After two such seeks without a frame, the session loads whole segments and allows 1 s more. It returns to parts when an edge answers within 100 ms. |
| After 10 s without a frame, the recipe started a new session. That forgot all edges, and asked only the router, which was silent too. | Sessions share the edges and the last multivariant playlist, which is used if the router fails or is silent for 2 s. A 4xx of the router still counts. |
| With whole segments, playlists are 1 s apart, which was the timeout for an edge. The page left its only working one. | The timeout is a segment longer in that mode. |
| A 401 or 403 ended playback for good. So did any error, or the show's end, without Media Source Extensions. | Each is retried. The second was not run, for lack of an iPhone. |

With only the second fix, one run froze for 14 s. With all, two had 4.1 and 5.8 s, on two busy cores.

**What remains.** The page still waits 1 s for its edge and 2 s for the backup in the same region, and stalls again while hls.js tries upper rungs over the long path.

**Tests.** `TestHLSJSRecipeStartsASessionWithoutItsRouter` and `TestHLSJSRecipePlaysAgainAfterARefusal`. Only the test above shows the seeks.
