# HANG-182: A drain takes the host page off the air if the other ingest nodes are full (open)

**Found by** an independent test of the clients.

**How it showed.** The page's node drained, and the other had no transcoding capacity. The page stayed in `reconnecting`, and its channel was away (2 of 2 runs).

**Cause.** The page closed its session once the successor was connected. A node learns the cost of a stream only from its first keyframe, and refuses it then.

**Failed attempt** (928bba5, reverted). A session's report said whether capacity was reserved, and the page waited for that while its old session worked.
That fixed the case, but an independent test found two new bugs, each in 3 of 3 runs:

- Both sessions shared the uplink until a keyframe and a report had crossed it. At 200 kbit/s, an ordinary drain stopped the video for 11 s instead of 4 s.
- A draining node accepts no connections. After an uplink outage, the page got no more reports, and said `reconnecting` while it was on the air.

**Untried.** Reserve capacity with the offer, for a size that the page declares, and let a draining node accept connections for its sessions.

**Rejected.** Refusing the offer. It has no picture size, and two hosts could both pass a check for the last free core.

**Test.** `TestKnownIssueHostPageLeavesForAFullNode` in `e2e`.
