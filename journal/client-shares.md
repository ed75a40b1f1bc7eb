# Shares of limited resources

**Problem.** A worker has 128 clips, 4,096 queued requests for recordings and 128 overdue requests, and a node 34 thumbnails. One client within all per-connection limits [took them all](bugs/security-606-one-client-takes-the-service.md).

| Option | Result |
|---|---|
| A limit per connection | Further connections get around it. |
| A limit per address | It refuses a carrier's or a proxy's viewers on an idle edge ([SECURITY-10](bugs/security-10-budgets-of-one-client.md)). |
| Ending stalled downloads sooner | A client that reads slowly keeps its slots. |
| **The heaviest client yields when the resource is full** | Nobody is refused while there is room. |

Only the last was built. A client's usage is the product of its address's count and its connection's. 128 connections of one address then have 128 each, against 1 for a newcomer elsewhere.
Two connections with 64 each have over 8,000, against 129 for a newcomer behind the same proxy. Queues are ordered by the usage at arrival, and refuse their last entry.

**Cost.** A full worker aborts the newest clip of the heaviest client, who can resume it with a range. Each request for a recording makes one more system call, for the address.
One address with a connection for each slot still takes them from its own neighbors, as it does from everyone behind a proxy that is not trusted.
