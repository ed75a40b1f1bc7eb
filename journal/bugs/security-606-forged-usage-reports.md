# SECURITY-606: Forged usage reports count as viewers (K27)

**Found by** the project's own documents, and repeated by an independent test of edges, routers and CDNs.

**Symptom.** 1,000 [reports](../cdn-audience.md) of one client through nginx counted as 1,000 viewers.

**Why an edge cannot fix it.** A cache answers every other request of a player, so a report is all that an edge sees of it. 1,000 anonymous players behind one carrier's address and one client that imitates their reports
send an edge the same requests. Any rule that discounts the second discounts the first.

| Rejected, by reasoning | Why |
|---|---|
| A limit per forwarded address | It undercounts a carrier's NAT, and the count decides which shows an overloaded origin keeps. |
| A limit per client connection, which the cache would name | It stops that script, but not one that connects for each report: a lease lasts a minute without its connection. |
| A signed ticket from the router in each report | The router gives one to every request for `index.m3u8`. Any edge may get any report, so none can tell that a ticket was used. |
| Counting only viewers with a `viewer_id` | Those are never sent to a CDN. |

Only the CDN's own logs have what each client has downloaded.

**Test.** `TestKnownIssueForgedReportsCountAsViewers`.
