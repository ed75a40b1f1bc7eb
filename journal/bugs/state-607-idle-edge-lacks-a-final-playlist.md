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

## An end before the deletion, and an edge that starts after it

That fix left both, and a check of clients' records kept failing on them.

| Cause | Fix | Test |
|---|---|---|
| Only an end that a deletion caused had init sections. | Every end has them. | `TestIdleEdgeServesTheFinalPlaylistOfAnEndedAndDeletedChannel` |
| An edge that loaded the catalog after the deletion knew neither its revision nor the access rule. | The deletion also writes the last entry to `catalog/.deleted/`, and control nodes remove it after 17 to 34 s. | `TestEdgeThatStartsAfterADeletionServesTheFinalPlaylist`, `TestCatalogReportsEachDeletionOnceAlsoAfterALateLoad` |
| A failed read of the end made the name unknown. | The edge repeats the read, and answers 503 meanwhile. Without an end, a channel that was public gets 404, not 403. | `TestIdleEdgeRepeatsAFailedReadOfTheEnd` |

**Measured.** Five deletions of a public channel, two of them after an end, each while an edge was killed, paused or cut off. Of the blocking requests, 176 of 529 got 403 before, and none of 381 after, in one run each.

| Rejected, on paper | Why |
|---|---|
| The writer adds the init sections to an ended state at the deletion | It needs another transition of the log, and a writer that is running then. |
| A starting edge watches the catalog's history | etcd would scan its whole history for each edge, and events have no time. |
| A starting edge reads `released-names/` | It has 31 days of names. |

**Cost.** Each end writes its init sections to `logs/` and `broadcasts/`, whose watchers receive them. Each deletion is two more events for every router and edge.
An edge that starts after the deletion serves the final playlist for its own 17 s, so until up to 51 s after it.

That bound needs a control node that runs for 17 s, because the reclaimer measures a key's age between two of its own rounds. With the only one killed every 10 s, an edge that started 83 s after the deletion served the final playlist
from 86 to 98 s. Without the kills it answered 403 (one run each). That playlist has no media or cue, and keeps the last access rule, so no promise is broken. Reclaiming by a stored time was rejected: one wrong clock would end the promised 17 s early.

**What remains.** A writer of the fifth release appends an end without init sections, and its control nodes write no last entry. An end also lacks them if a host with another format has connected, and has no part yet.
An idle edge answers 404 then, and one that has missed a deletion by such a control node answers as for any unknown name.
