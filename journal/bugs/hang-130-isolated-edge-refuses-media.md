# HANG-130: An isolated edge answers 503 for media that it holds (open)

**Found by** a review of the fix for [SECURITY-5](security-5-deleted-channel-is-served.md), whose cost it is.

**Symptom.** From 2 s after an edge last heard from etcd or the writer, requests for media are held for 4 s, and then get `503 unconfirmed`.

**Why no edge can fix it.** Take two runs in which an edge receives nothing from time 0. In one, etcd and the writer have failed. In the other the edge is cut off,
and the channel is deleted at once. At 3 s the first must serve a listed part, and the second must not, because a deletion takes effect within 2 s. The edge has had
the same input in both. The 503 is the safe answer: it is explicit, nothing is lost, and a player tries its backup edge. Its playlists are refused from 600 ms on anyway.

**Rejected.** A deletion could stay pending until each edge has confirmed it or 17 s have passed. A cut-off edge would then serve a deleted channel for 17 s
instead of 2 s, which weakens a promise about access.

**Test.** `TestKnownIssueIsolatedEdgeRefusesMediaThatItHolds`.
