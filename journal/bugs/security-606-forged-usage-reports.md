# SECURITY-606: Forged usage reports count as viewers (K27)

**Found by** the project's own documents, and repeated by an independent test of edges, routers and CDNs.

**Symptom.** 1,000 [reports](../cdn-audience.md) of one client through nginx counted as 1,000 viewers.

**Why an edge cannot prevent it.** A cache answers every other request of a player, so a report is all that an edge sees of it. 1,000 anonymous players behind one carrier's address and one client that imitates their reports
send an edge the same requests. Any rule that discounts the second discounts the first.

**A bound, which was undone.** fa3a3598 has it. The cache names its viewer's `IP:PORT` in `Vaselka-Viewer-Address`. A report is active until its lease ends, and for at least the viewing time that it claims. Per channel, an edge counts 8 active reports of a connection,
and 1,024 of an address or IPv6 /64. It serves the others without counting them. Before, only the rate of requests limited a client.

| 1,000 reports through the guide's recipes | Viewers |
|---|--:|
| nginx, before | 1,000 |
| nginx or Varnish, one connection | 8 |
| Varnish in front of nginx, five connections | 40 |

A wrong limit would undercount real viewers, and the count decides bills, and which shows an overloaded origin keeps. So a private address, which is usually a load balancer's, has none, and an inner tier keeps the field of a request that has the secret.
An HTTP proxy with a public address in front of the cache must pass on its client's address.

| Rejected, by reasoning | Why |
|---|---|
| The last address of `X-Forwarded-For` | Behind a tiered CDN, that is a cache's. |
| A low limit per address | It undercounts a carrier's NAT. |
| A signed ticket from the router in each report | The router gives one to every request for `index.m3u8`. Any edge may get any report, so none can tell that a ticket was used. |
| Counting only viewers with a `viewer_id` | Those are never sent to a CDN. |

**Why it was undone.** An independent test of the change found that it undercounts honest viewers without any fault, which makes more bills wrong than a forger does.

| Through the guide's Varnish | With the bound | Without |
|---|--:|--:|
| Viewer seconds of 30 players in 20 s, behind an HTTP/2 proxy with a public address | 109 | 603 |
| Viewers counted of 3,000 clients behind one public address | 917 to 949 | 3,000 |

A client that connected for each report still counted as 1,024 viewers per address and edge.

**What a fix would take.** Only the CDN's own logs have what each client has downloaded, so bills would have to come from those.

**Test.** `TestKnownIssueForgedReportsCountAsViewers`.
