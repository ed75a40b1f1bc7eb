# STATE-607: An idle edge lacks the final playlist of a deleted channel

**Found by** an independent test of access control, and again by a check of clients' records.

**Symptom.** After a live channel's deletion, a viewer's backup edge answered 404, or 403 with playback keys, while the primary served `EXT-X-ENDLIST`.

**Cause.** The final playlist needs the end's numbers, the rungs and an init section for its gap. Only edges that had the window knew them, and the writer keeps a deleted channel for one second.

| Option | Result, by reading |
|---|---|
| Origins serve a deleted channel for 17 s | Its media would have to be withheld on every path, also from edges of the fifth release. |
| Every edge reads etcd, or subscribes, at each deletion | The cost is the number of edges times that of deletions, although few are asked. |
| The first request reads etcd's history | Chosen. That history is at least 30 s long. |

**Fix.** The end record of a deleted channel has the init sections, and so has its copy in `broadcasts/`. An edge remembers each deletion's revision and last access rule for 17 s.
The first request for a playlist follows the key from that revision until it has the end, and the edge builds the same bytes as the others. One that was cut off from etcd too does so when it returns.

**Cost.** A live channel's deletion writes its init sections to two keys, for a second. An edge that is asked makes one read and one watch, and holds the requests for playlists meanwhile, for at most 3 s.

**Tests.** `TestIdleEdgeServesTheFinalPlaylistOfADeletedChannel` and `TestIdleEdgeReadsTheEndOfADeletedChannelOnRequest`.

## What remains

An end that precedes the deletion has no init sections, nor has one that a writer of the fifth release appends. Idle edges then answer 404 as before. Giving every end its init sections would
fix the first, but add them to each write of an ended state, and to every router's and origin's watch. `TestKnownIssueIdleEdgeLacksTheFinalPlaylistOfAnEndedAndDeletedChannel` shows it.
An edge that starts after the deletion knows neither its revision nor the access rule, and answers as for any unknown name.
