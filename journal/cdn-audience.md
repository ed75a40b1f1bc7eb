# Counting the viewers behind a CDN

**Problem.** An edge counted a channel's viewers by their connections. Behind Varnish, 20 viewers counted as 2. Origins and encoders order their work by
that count, and the archive stores it, so it must be right through any pathway, and no viewer may count twice.

| Where reports go | Verdict |
|---|---|
| To a router, on a connection that stays open | Rejected: three million sockets, at 20,000 a process. |
| To a router, on a new connection | Rejected: a TLS handshake costs more than ten seconds of 5% of a viewer's work at an edge. |
| Through the CDN, as a playlist request with a unique URL | Chosen. It needs no connection and no further request, and arrives where counts already start. |

Any edge may get any report, so none can keep state per viewer. A report is therefore a **lease**: "count me from D ms on, for T ms". The next one starts where
it ends, and the edges' counts add up. A player that moves to an edge sends `counted=1` until its lease ends. Without that, a CDN's failure would double the peak.

A player that closes its page sends nothing, and a last report would often be lost. So the first report comes at a uniformly random time within the interval, which
makes the expected number of reports proportional to a session's length, however short. The count then lags by half an interval in both directions, and viewing
time has no bias. The edge chooses the interval, from 4 to 30 s, so that it gets about 15 reports a second for a channel: small audiences need the precision, and
large ones the hit ratio.

A wrong first design let each report count for the current interval. When that grew from 4 to 30 s, the old leases ended before the new ones began, so the
count fell and took the interval with it. A lease now promises the time of its successor.

**Result.** 50 viewers who moved from one CDN to another and then to the edges counted as 47 to 51. In five windows of about 10 s, their viewer seconds were within
0.3 to 2.0% of the truth. The archive integrates the count, so a broadcast's total lacks the count's lag at its end: at most 15 s of the last audience.

## Results against the targets

These were the current figures at `27bc0500`.

| Pathway | Cores | Deal reach | kbit/s | Hits |
|---|--:|--:|--:|--:|
| Direct | 5 | 94.1 to 94.2% | 3,053 to 3,079 | |
| Varnish | 5 | 94.1 to 94.2% | 2,788 to 2,861 | 98.9% |
| Varnish | 16 | 94.1 to 94.2% | 2,896 to 2,980 | 98.95% |
| nginx | 5 | 93.9% | 2,926 to 2,944 | 98.9% |

| Target | Result |
|---|---|
| Deal reach within 0.5 points of direct delivery | Met. |
| Bitrate within 5% of direct delivery | Met through nginx, with 4%. **Missed through Varnish:** 7 to 9% on five cores, and 3 to 5.1% on 16. |
| 99% hits | **98.9%** in 80 s, which include each viewer's uncached first playlist. |
| Reports cost under 5% of an edge's work per viewer | A report on an open HTTP/1.1 connection takes 72 to 93 µs. From 450 viewers of a channel per edge, that is 2% of a direct viewer. **With 60 or fewer it is about 15%**, at up to 15 reports a second. |
| Deal reach within 2 points 5 s after a CDN goes silent | Met: none of the first 6 s lost more than 1.4 points, or 1.6 if the CDN adds 500 ms instead. Four of these eight runs are invalid as measurements. |
