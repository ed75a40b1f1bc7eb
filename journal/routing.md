# Routing viewers to edges

## Problem

An edge pulls all five rungs of a channel, 10.2 Mbit/s, as soon as one viewer watches it. With random routing, an edge
with 5,000 viewers drawn from 2,000 Zipf-distributed channels would pull about 1,400 of them: 14 Gbit/s in, against
15 Gbit/s out (calculated). At the other end, a cold channel can gain 5,000 viewers a second, and load reports are up to
a second old.

## Options

| Option | Result |
|---|---|
| Random or least-loaded edge | Ingress is about equal to egress, as above. |
| A fixed number of edges per channel | The largest channel needs at least 30 edges and the smallest needs one. |
| The controller assigns edges through etcd | etcd traffic would follow the viewers, and routing would stop with etcd. |
| **A prefix of the channel's rendezvous order, sized by each router** (chosen) | Routers agree without talking, since they differ only in the length of the prefix. Edges that carry the channel now precede that order; see below. |

## Details that the tests settled

- The prefix must carry 1.5 times the reported viewers plus 2 s of joins. In `TestFlashCrowdOverloadsNoEdgeAndItsSetShrinksLate`,
  150,000 viewers arrive in 30 s with reports one second old, and no edge of 5,000 exceeds its capacity.
- In `TestLongTailIsPulledByFewEdges` (300,000 viewers, 200 channels, 90 edges), ingress is under 1% of egress.
- The order is interleaved by zone. A plain rendezvous prefix of two has both edges in one zone for a third of the channels.
- A router multiplies its own join rate by the number of routers in its location, not in the cluster. With one router
  per location, the cluster-wide count would overestimate demand by the number of locations.
- Viewers leave their location only when its reported spare capacity is zero, never because of the estimate.
- A router that hears from no edge at all uses the registered ones, since it is then more likely to be cut off itself.

## One edge for a small channel

The first version (commit 01071b4) drew every channel's primaries from at least two edges, so that the backup held the
window. At 500,000 viewers, 2,000 channels made 8,500 subscriptions, and a zone that returned empty added more
(`peak-load.md`). There were three causes: the scenario, the router and the player.

### The scenario

Each viewer shard runs on its own machine, so each pair of a channel and a shard is at least one subscription.
Calculated for 2,000 channels and 125 shards:

| Assignment | Pairs | Channels per shard |
|---|---|---|
| 8 intervals of the cumulative distribution per shard | 2,986 | 19 to 28 |
| 4 intervals | 2,496 | 16 to 24 |
| 2 intervals | 2,248 | 10 to 32 |
| 1 interval | 2,124 | 1 to 61 |
| **Small channels whole and round-robin; the largest fill the rest** (chosen) | 2,124 | About 17 |

This is the best case for the servers: a small channel's whole audience is in one location. A real audience that is
spread over locations needs a subscription in each, unless routers run without `--location`.

### The router

`TestSubscriptionsStayFewThroughFlashCrowdAndZoneLoss` plays a 500,000-viewer flash crowd through the real selector. These figures
are for all 125 locations, each with three edges of 2,400 viewers. One zone is lost from 80 to 105 s. A cell is the
number of subscriptions, and the viewers of the least and the most loaded edge.

| Rule | Peak | Zone lost | Back for 45 s |
|---|---|---|---|
| At least two edges; 8 intervals | 6,162; 620–1,714 | 5,579; 1,231–2,769 | 7,431; 204–2,238 |
| At least two edges; the new scenario, as in all rows below | 4,495; 417–1,807 | 4,054; 1,006–2,994 | 5,425; 175–2,351 |
| Subscribed edges first; one edge until it is full | 2,291; 114–2,345 | 2,944; 885–3,115 | 2,946; 0–2,466 |
| One edge per 400 viewers, up to three | 2,612; 192–2,343 | 3,165; 1,069–2,931 | 3,180; 0–2,351 |
| One per 200 | 2,873; 827–2,090 | 2,904; 1,701–2,299 | 3,048; 0–2,231 |
| One per 100 | 3,268; 1,046–1,667 | 2,837; 1,710–2,290 | 3,141; 265–2,108 |
| One per 200; weights cubic in spare capacity, as in all rows below | 2,873; 973–1,966 | 2,736; 1,701–2,299 | 2,884; 0–2,219 |
| One per 300; a relief edge from a product of 60 | 2,890; 1,136–1,622 | 2,778; 1,668–2,332 | 3,964; 663–1,967 |
| One per 300; from 100 | 2,814; 1,038–1,699 | 2,827; 1,636–2,364 | 3,511; 536–2,053 |
| **One per 250; from 100, for channels of 250 or more** (chosen) | 2,842; 1,102–1,743 | 2,793; 1,698–2,302 | 3,127; 399–2,208 |

- The fewest subscriptions at peak are not the fewest after a fault. Unbalanced edges fill up, and then every channel on
  them spills to a second edge.
- A relief edge is one that is less loaded than the set's members. The product is the channel's viewers times the
  difference in spare share. Without the floor on the audience, an empty edge attracts most channels, each for a few viewers.
- The returning zone has 336 subscriptions, against 1,904 at first. The price is that it fills slowly: playing viewers
  are never moved, and this scenario's crowd never leaves.
- A stale edge used to be skipped. But an edge that does not carry the channel never reports it as stale, so any takeover
  of over a second moved the channel's new viewers to another edge. An edge that confirms its other channels now keeps it.

### The player

Our assumption was that nobody touches the backup while the primary works. That is true of the watch page, which moves
after a failed connection or 1 s without a playlist. The player also moved after an outage of its own link, because it
tried backup and primary in turn until a handshake succeeded. The table has the share of viewer time for which a viewer
keeps the backup subscribed, simulated on the reference traces with a 10 s idle timeout. A channel of 60 viewers has its
backup subscribed with the probability in the last column (calculated).

| Player | Share | Backup subscribed |
|---|---|---|
| First handshake wins (8 seeds) | 13.7% | 100% |
| Each attempt on the backup races one on the current edge, and waits 250 ms (4 seeds) | 1.4% | 57% |
| One attempt to return to the primary (4 seeds) | 0.44% | 23% |
| **Three attempts** (chosen; 8 seeds) | 0.29% | 16% |

Deal reach was 94.76% before and 94.75% after, within the noise. What remains is a lost SYN or a lost first response on
the attempt at the viewer's own edge. The edge's idle timeout is now 4 s, which shortens each such subscription.

A first version kept the router's primary as the edge to return to for the whole session. On six virtual machines, an
edge that came back empty then carried 6 to 10 channels for 210 to 300 viewers. Viewers who had failed over returned
at their next link outage. A refused or third attempt now makes the backup the primary. On a local cluster with 12 small
channels, the returned edge had 9 subscriptions for 15 viewers at commit 65b1439, and none at 2da4646 (one run each).

### On real processes

With 12 channels, 900 shaped viewers and three edges on one machine, edges received 255 Mbit/s at commit 01071b4, and 148
and 137 Mbit/s in two runs after these changes. One subscription per channel would be 122.

| Longest interval between parts, worst of 4, on loopback | Warm backup | Cold backup | Target |
|---|---|---|---|
| Edge killed | 327 ms | 432 ms | 1,500 ms |
| Edge paused | 914 ms | 1,038 ms | 1,500 ms |

No unshaped viewer stalled. The fault scenarios keep a client on every edge, so their backups are warm; the cold runs
had those clients removed.

## The router's cost

One pinned core served `net/http` with the node's settings, 375 edges' reports and 2,000 Zipf-distributed channels. Each
start used a new connection, as a viewer's does. The host was busy, so the three interleaved runs vary. CPU µs per start:

| Handler | HTTP/1.1 | Cleartext HTTP/2 | HTTP/2 over TLS |
|---|---|---|---|
| Resizing a set visits every edge | 239, 160, 255 | 609, 468, 693 | 1,243, 955, 1,230 |
| An index of subscribers by channel | 150, 252, 193 | 471, 693, 556 | 1,106, 1,199, 1,111 |
| A constant body | 122, 132, 131 | 322, 341, 328 | 937, 979, 958 |

The difference between the first two rows is within the noise. In a profile the handler is 20% of the time, and most of
the rest is connection set-up, so it was not tuned further. 30,000 starts/s need about 17 cores, or 35 with TLS
(extrapolated).

### On the edge's HTTP server

The router has since moved to the edge's event loop, and caches its playlists. The goals were five times the starts per core in
cleartext, and a start over TLS within 25% of a bare handshake. These are three alternating runs of `BenchmarkSessionStart` on a busy
machine, with one processor and one channel, in CPU µs per start:

| Router | Cleartext HTTP/2 | HTTP/2 over TLS | Bare TLS handshake |
|---|---|---|---|
| `310412d` | 187, 198, 180 | 522, 622, 540 | 368, 392, 355 |
| `0bc0cf6` | 72, 80, 73 | 380, 417, 418 | 313, 347, 387 |

TLS meets its goal, at 8 to 21% over the handshake. **Cleartext gains 2.5 times, and cannot gain five in this benchmark.** That would be
38 µs, and system calls alone take 48 of the 64 µs in a longer, profiled run: closing the socket 28%, sending 15%, accepting 8%, and
`epoll_ctl`, reading and sleeping 5% each. On loopback, the first two include the client's receive path. The router's own handler has 5%.
What is left to remove is the connection itself.

## One ranking

Primary and backup each had their own chain of fallbacks, five tiers in all. An edge now has a set of penalties, ordered by
weight, and both take the lowest. In `TestSubscriptionsStayFewThroughFlashCrowdAndZoneLoss`:

| Subscriptions; most viewers on an edge | Peak | Zone lost | Zone back for 45 s |
|---|---|---|---|
| Tiers | 249; 1,545 | 236; 2,225 | 266; 2,055 |
| Ranking | 250; 1,543 | 243; 2,237 | 273; 2,014 |

One order changed: a current edge in another location now precedes a stale one in the viewer's own.

## The largest channels move first

At 1,000,000 viewers over TLS, a zone's return left half again as many subscriptions as there were at peak. On 18 machines
they went from 303 to 429, nearly all within 2 s. There were two causes, and both let every channel decide alone:

1. Each channel of 250 viewers saw the same empty edge, and gained it. Such a channel brings three joins a second.
2. If the surviving edges were just full, every channel on them lacked the capacity for its next joins, however small it was.

A channel now looks at the larger channels of its own edge. `TestReturningZoneFillsWithFewSubscriptions` plays 16 locations of
that scenario, which have 242 subscriptions at peak. A cell is the subscriptions 17 s after the return, and the viewers of
the returned zone, of 64,000. The surviving edges have 2,000 viewers each.

| Rule, cumulative | Capacity 1,900 | 2,400 | 4,000 |
|---|---|---|---|
| Before | 391; 9,499 | 306; 7,561 | 295; 6,106 |
| No relief edge if the larger channels hold the excess | 395; 9,594 | 269; 5,228 | 252; 4,225 |
| **And small channels may exceed the capacity by 10%** (chosen) | 283; 5,837 | 259; 5,220 | 252; 4,225 |

The zone fills a third more slowly. An edge that is starved used to report a capacity equal to its viewers, which would
now keep its small channels, so it reports three quarters of them.

## The resulting rules

This is the state at `27bc0500`.

A channel has one edge below 500 viewers, and then one per 250 up to three. Beyond that, it has as many as carry 1.5 times its audience and 2 s of joins.
Large channels move first when the load is uneven, so an edge that returns empty fills with few subscriptions. A set shrinks after 30 s.
A swipe can stay on its edge.

Primary and backup are drawn from the set for each viewer, weighted by spare capacity. One ranking decides which edges
qualify. From the worst defect to the least:

1. Draining, which excludes an edge.
2. Not reporting, which leaves it only as a backup.
3. Unable to confirm that the channel is current. That is not held against an edge which confirms other channels, if no
   edge can confirm this one.
4. In another region, while the router's has spare capacity. The nearest comes first.
5. Outside `?location=NAME` or the router's `--location`, while that location has spare capacity.
6. For a backup, in the primary's zone.
7. Without the capacity or the memory for another channel.

When all edges are full, viewers are spread so that their bitrate ceilings fall alike.

Load reports travel directly from edges to routers, twice a second. A router selects from an immutable snapshot of them, which it
replaces every 100 ms, so no request waits for a report or a change of the membership. A router with `--location` ignores `?location=`,
and subscribes only to its location's edges, to as many others for overflow, and to as many in each other region.
