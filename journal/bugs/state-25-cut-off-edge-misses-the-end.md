# STATE-25: an edge that is cut off during a deletion never ends the playlist

**Found by** an independent test of the [last access rule](state-25-deleted-public-channel-gets-403.md).

**Symptom.** An edge lost relays and origins, but not etcd, for 3 s. The viewers of a public channel that was deleted meanwhile got 404 from 1.8 s and 403 from 3.5 s, in 4 of 4 runs.

**Cause.** Only the end record made a final playlist, and the writer serves it for one second.

**Fix.** An ended broadcast's entry in `broadcasts/` has the numbers and times of its end. An edge that serves a channel which the catalog has lost, and has no end after 300 ms, reads that entry
every 300 ms. Its gap then has the same numbers as that of other edges. In 4 of 4 runs, viewers got 503 from 1.8 s, and the ended playlist from 3.4 to 3.6 s.

| Option | Why not |
|---|---|
| Continue the edge's own numbers | They can be below those that a viewer has seen at another edge. |
| Let edges read `logs/`, which has the end for a minute | It would give the most exposed role every channel's log state. |
| Let edges watch `broadcasts/` | Every edge would get every show's changes. |

**A regression of the fix,** found by an independent test: the cut-off edge used the access rule of its last view, so it served the final playlist of a channel that had since been made private without a token.
It now adds the restrictions of the catalog's last entry.

**Cost.** One more change of `broadcasts/` per show, which routers, origins and archivers receive.

**Remains.** The entry is deleted with the writer's release, so an edge that also lacks etcd for that second has no final playlist. Nor has one whose writer is of the previous release.

**Test.** `TestEdgeThatMissesTheEndRecordTakesItFromEtcd`.
