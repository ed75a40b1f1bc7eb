# HANG-17: players stay stalled after the cluster is back

**Found by** the project's own runs of `cold-start.yaml`.

**How it showed.** A viewer stalled for 8 and 17 s, where the target is 3 s after the nodes return. In virtual time, players waited up to 10
s when an outage ended with a short phase of 404 or of refused connections.

**Cause.** The backoff had grown to 8 s in the first phase of the outage, and applied unchanged to the last. A refusal by the router also
counted as an attempt, so the interval grew fourfold in each round. The first commit after 87da2dd had already removed the backoff for edges
that refuse connections.

**Fix.** The first reset and the first 404 of a failover restart the backoff, and the router's refusals do not count. The answer `not-live`
limits the backoff to 2 s, as on the watch page: before that, a waiting Go player joined a new broadcast up to 10 s late.

**Cost.** A few more attempts in each outage, within the limits of `TestServiceOutageCausesLessLoadThanPlayback`. A Go player that waits
for a show asks the router four times as often.

**Tests.** `TestPlaybackIsBackWithinThreeSecondsOfAColdStart` and `TestWaitingPlayerJoinsANewBroadcastWithinThreeSeconds` in `player`.

## Open: a browser's sockets

A request that is sent during an outage starts the client's own retransmission backoff, which doubles. A page has one socket per edge, and
cannot close it. After a single outage the backup has no socket yet, so a new one finds the link's end. After a recent failover both edges
have one, and both are in backoff (`TestKnownIssueBrowserWaitsOutTheBackoffOfItsSockets`).

No schedule of two sockets bounds the wait: the player learns of the outage's end only by using one, and the last one that it uses waits
for up to as long as the outage lasts after that. A third socket per edge, which a request with credentials would get, only moves the limit.
A probe that always opens a new connection, such as a WebSocket handshake, could keep the backup's socket unused until the link is back.
That was not built.

A listing of Chromium's sockets during one run of that test (recoveries of 0.5, 1.9 and 1.5 s) showed a second source of open sockets. The attempts of
the first outage left six handshakes with the backup pending. Five of them were established afterwards, and Chromium kept the four that it did not
need. In the third outage it sent on one of those, and so entered the backoff instead of making a new handshake. A fix therefore has to remove these
sockets too. They carry no request, so `short-idle=1` cannot reach them.

[Four sockets](../browser-sockets.md) enter their backoff at different times, so one of them retransmits sooner. In 24 outages of 4 to 12 s, with 2 s between
them, Chromium was back after 0.2 to 1.8 s, and five times after over 1 s. The WebSocket probe remains unbuilt. As far as we know, Chromium also delays a page's
WebSockets by seconds after about 15 failures, which one long outage would cause.
