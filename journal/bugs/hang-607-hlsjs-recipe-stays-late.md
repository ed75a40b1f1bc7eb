# HANG-607: The hls.js recipe stays late after a bad period, and replays an ended show

**Found by** an independent test of clients. Both came with the [fix for a silent region](promise-605-hlsjs-recipe-stops-in-a-silent-region.md).

| Symptom | Cause | Fix |
|---|---|---|
| At a round trip of 120 ms, after 15 s at 400 ms and an outage of 2 s, the page stayed 3.3 to 4.1 s late. Deal reach was 0 in 3 of 3 runs. | The session had changed to whole segments, with which hls.js never speeds up, and had raised its latency limit. Only a first byte within 100 ms undid that. | After 5 s, a first byte within a part's duration undoes it too. The delay doubles while each attempt fails within 15 s. In one run, deal reach was 1.0, at 1.9 s. |
| Without Media Source Extensions, an ended show played again as "live". | The retry loaded the ended playlist, which stays for a window. | A source with a finite duration is removed, and retried. |

**Cost.** A viewer whose round trip is just below a part's duration can freeze again at each attempt. An independent run of 100 s at 150, 175 and 192 ms found no such cycle: deal reach was 0.97, 0.98 and 1.0 with one stall each, against 0, 1.0 and 1.0 with none before.
In another, a viewer at 175 ms froze twice for 2 s in 80 s, and one at 180 ms once for 1 s in 150 s.

**What failed.** With `pause()` in `loadedmetadata`, Chromium still sent `playing`.

**Tests.** `TestHLSJSRecipeReturnsToPartsFromAFarEdge` and `TestNativeRecipeDoesNotReplayAnEndedShow`. Neither ran on an iPhone.
