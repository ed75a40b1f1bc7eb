# The player on a CDN

**Problem.** The player assumed that its server answers each request afresh, knows the player by its connection, and is late only when it says so. A cache
does none of that.

| Rule | Without it |
|---|---|
| A retry has the next `attempt`, which all refused viewers share | A cached error hides the part for a second per tier. |
| The first playlist request is unique, and so reaches an edge | The first playlist is up to a second old, and playback starts that much later than the player believes. |
| A blocking request names the newest part that should exist | At a round trip above 200 ms, the player walks through the cached playlists more slowly than they appear, until it is a second behind. |
| A 5xx without a reason counts as a late part | Varnish's own 503 has `Retry-After: 5`, so the failure of one edge of many would stop the player for 5 s. |
| A playlist that is 250 ms late starts a comparison with the backup | A CDN that adds 300 to 800 ms is never silent for long enough to be left. |

Each row has a test in `player/pathway_test.go`, which fails without the rule.

The edges behind one CDN answer on one connection, so the send times in `Server-Timing` now count from the Unix epoch, and not from the start of each process.
