# PROMISE-610: A region that resumes from a pause answers old requests before its hosts

**Found by** an independent check of clients' records.

**Symptom.** After a region's pause of 8 s, its hosts were back only 7.5 to 12 s after it resumed, in 2 of 9 pauses on shared cores. Meanwhile an edge without viewers answered 503 for listed parts of the lost timeline.

**Wrong guess.** Two of three cases coincided with [the revocation of healthy leases](promise-609-resumed-leader-revokes-leases.md). With that fixed, hellos still went unanswered.

**Cause.** Each hello waited for seconds in the queue of the origin's loop. A profile showed 60% of the resumed origins' time in `handleList`, and 94% of that for messages from reversed connections.
A new timeline's writer and its repairing stores ask each holder for its list four times a second. Their own connections to a paused origin fail after 1.5 s, so they sent the requests on the connections that it had opened,
which stay open for 10 s. Every repetition waited in its sockets, and cost the decoding and encoding of all of a generation's headers.

**Fix** (`internal/partlog/replication/network.go`). A message is reversed only while that connection has delivered a byte within 1.5 s. An origin that cannot be dialled but runs sends a heartbeat every second.

**Result.** In one run each of eight pauses, on four cores that other work saturated, 60 hellos timed out before the fix and 1 after it. The checker found 283 late or missing parts after a recovery before, and none after.
Its cold edge no longer answered 503 after a region's return. The other load was not constant.
The tester's run of nine pauses, which had failed again before the fix, passed. One hello timed out in it too, which was not traced.

**A related lead was false.** After pauses of all nodes for 35 s, the checker missed three `broadcast.away` events. Each had been delivered. The gap is dated at the start of the pause, and the event at its end, whereas the checker allowed 8 s between them.

**Cost.** An atomic store for each read of a connection with a silence timeout.

**Test.** `TestPausedRegionGetsNoBacklogOfRepeatedRequests`.
