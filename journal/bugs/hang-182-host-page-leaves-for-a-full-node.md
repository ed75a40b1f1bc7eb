# HANG-182: A drain takes the host page off the air if the other ingest nodes are full

**Found by** an independent test of the clients.

**How it showed.** The page's node drained, and the other had no transcoding capacity. The page stayed in `reconnecting`, and its channel was away (2 of 2 runs).

**Cause.** The page closed its session once the successor was connected. A node learns the cost of a stream only from its first keyframe, and refuses it then.

**Fix.** A session's report says whether capacity is reserved. While the old session works, the page waits for that, and tries again 3 s after a failure.

**Rejected.** Refusing the offer. It has no picture size, and two hosts could both pass a check for the last free core.

**Cost.** Both sessions share the uplink for at least one more round trip. A drain lasts until there is capacity, or until its timeout.

**Test.** `TestHostPageStaysOnADrainingNodeWhileTheOtherIsFull` in `e2e`.
