# HANG-182: A drain takes the host page off the air if the other ingest nodes are full

**Found by** an independent test of the clients.

**How it showed.** The page's node drained, and the other had no transcoding capacity. The page stayed in `reconnecting`, and its channel was away (2 of 2 runs).

**Cause.** The page closed its session once the successor was connected. A node learns the cost of a stream only from its first keyframe, and refuses it then.

**Failed attempt** (928bba5, reverted). A session's report said whether capacity was reserved, and the page waited for that while its old session worked.
That fixed the case, but an independent test found two new bugs, each in 3 of 3 runs:

- Both sessions shared the uplink until a keyframe and a report had crossed it. At 200 kbit/s, an ordinary drain stopped the video for 11 s instead of 4 s.
- A draining node accepts no connections. After an uplink outage, the page got no more reports, and said `reconnecting` while it was on the air.

**Fix.** The page declares its picture size with the offer. The node holds the capacity of the lowest rung, or that of the ladder on a peer, until the stream is
placed, and otherwise refuses the offer. A move with capacity thus takes the same steps as before, and one without sends no media. A channel's holds count
once, and not among its two transcoders, so an abandoned offer blocks no later one.

A draining node listens again for one connection when a session sends media and has stopped polling its report. Keeping the port open was rejected: ffmpeg tries
its next address only after a refused connection.

**Follow-up.** An independent test of the fix found that a peer of an earlier release counts each hold as a transcoder, so one lost answer kept the page out for 31 s.
Such a peer is now only asked for capacity, and holds none (`TestHoldKeepsNoTranscoderOnAPeerOfAnEarlierRelease`).

**Cost.** An abandoned offer holds 0.2 cores for 30 s at 720p. A new host that connects while the port is open again gets `unavailable`.
A full node of an earlier release ignores the size, and still accepts the offer.

**Tests.** `TestHostPageStaysOnADrainingNodeWhileTheOtherIsFull` in `e2e`, `TestHeldCapacityBelongsToItsChannel` and
`TestDrainingListenerReopensForOneAwaitedConnection`.
