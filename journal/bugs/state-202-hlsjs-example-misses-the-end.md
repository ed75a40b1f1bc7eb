# STATE-202: the hls.js examples stay live after a show's end

**Found by** an independent test of the clients.

**How it showed.** After 1 of 19 ends, the example's state stayed `live` for 11.6 s over a frozen picture.

**Cause.** hls.js had the ended playlist but stayed idle, for an unknown reason, so the element sent no `ended`. The example relied on that event.

**Fix.** After the playlist's end, the example also goes offline once the picture has stood still for 1 s and hls.js loads no media.

**Test.** `TestHLSJSRecipeDetectsTheEndWithoutTheElement` in `e2e`.
