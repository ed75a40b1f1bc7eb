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
| **A prefix of the channel's rendezvous order, sized by each router** (chosen) | Routers agree without talking, since they differ only in the length of the prefix. |

## Details that the tests settled

- The prefix must carry 1.5 times the reported viewers plus 2 s of joins. In `TestFlashCrowdOverloadsNoEdgeAndItsSetShrinksLate`,
  150,000 viewers arrive in 30 s with reports one second old, and no edge of 5,000 exceeds its capacity.
- In `TestLongTailIsPulledByFewEdges` (300,000 viewers, 200 channels, 90 edges), ingress is under 1% of egress.
- The order is interleaved by zone. A plain rendezvous prefix of two has both edges in one zone for a third of the channels.
- The primary is drawn from both edges of the smallest set, which doubles the long tail's ingress. In exchange the
  backup already holds the window when the primary dies, and that is the moment at which its link is busiest.
- A router multiplies its own join rate by the number of routers in its location, not in the cluster. With one router
  per location, the cluster-wide count would overestimate demand by the number of locations.
- Viewers leave their location only when its reported spare capacity is zero, never because of the estimate.
- A router that hears from no edge at all uses the registered ones, since it is then more likely to be cut off itself.
