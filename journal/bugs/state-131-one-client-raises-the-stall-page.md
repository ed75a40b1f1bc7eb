# STATE-131: One client's reports raised `VaselkaPlayersStall`

**Found by** a review of the alert rules.

**Symptom.** Five reported stalls a second are 40 in the window of 8 s. The page needs 1% of at least 1,000 reports.

**Cause.** Stalls were limited to two a second on each connection. That alone exceeds the threshold, and a new connection renewed the limit.

**Fix.** The limit belongs to the client's address, and follows the media that it takes: one stall in 2 s for each of its viewers, and one in 8 s without any. A NAT
or a cache therefore keeps the weight of its audience. A router serves no media, so it counts missed time but no stalls.

**Cost.** A lasting stall counts every 2 s, or every 8 s if no media arrives, instead of every second. Deal reach still counts all of its time, and pages too.
Each edge applies the limit by itself, so a client that plays on three edges at once, or reports to ten, still reaches the threshold of a small cluster.

**Test.** `TestStallReportsOfAnAddressAreLimitedByItsViewers`.

**Second fix.** Three connections, or ten edges, still reached the threshold. Each report of an edge now has a mask of 32 bits, with one bit for the hash of each address that has stalled.
Masks merge by OR, so the cluster knows a lower bound on the number of addresses without a list of them. The page's ratio counts four stalls for each, which is one viewer's limit. Above 100 stalls,
which takes 25 stalling viewers, it counts all. The cost is that fewer than 25 stalling connections of one cache no longer raise this page; health and deal reach still show them.
`TestStallsOfOneAddressCountAsThoseOfOneViewer` and `TestOneClientOnThreeEdgesRaisesNoStallPage` cover it. These options were not built:

| Option | Why |
|---|---|
| Require stalls from several addresses, or omit the largest | All viewers behind a cache have one address, so their stalls would never page |
| Take the reports as at least 1,000 for each edge | It hides real stalls of a small audience on many edges, and three connections to one edge still page |
| Share each address's limit among the edges | It stops a client that only reports, but that client can request the lowest rung's media too |

A client that plays on over 25 connections sends the same bytes from the same address as that many stalling viewers behind a NAT, so no rule can count them differently without an identity for each viewer.
