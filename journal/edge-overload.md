# The edge under overload: admission, and playlists first

## Problem

P3 bounds a blocking request at 600 ms "under overload too". A viewer's cost ranges from 28 µs per part (480p,
cleartext) to 95 µs (1080p over TLS), and it changes after admission as players step up. So no fixed limit is a right
default, and no limit at all can rule out overload.

Figures are for one core of a shared virtual machine, HTTP/2 with TLS.

## Admission

The limit is the present viewers scaled to a target utilization of the loops. It took three versions.

| Version | Twice the capacity arrives at once | Cause |
|---|---|---|
| Utilization is the time not spent waiting; target 80% | 1,000 of 5,600 admitted, where 2,500 fit | Refused viewers retry each second. Their TLS handshakes filled the idle time, so the estimate stayed at its minimum. |
| Handshakes count as spare time; growth of 15% per 200 ms | 4,900 to 5,200 of 6,000 admitted; median delay 370 to 620 ms | A new viewer costs nothing until a barrier and a part have passed, so viewers looked cheap while their number grew |
| Viewers count after 400 ms; growth of 10%; target 70% (chosen) | 3,780 to 3,850 of 6,000 admitted; p99 delay 131 to 165 ms; blocking at most 292 ms | |

The target is 70% because the keyframe's burst, not the mean load, sets the p99 delay. The price of caution is that a
cold edge needs about 2.5 s to go from 1,000 to 3,500 viewers per worker.

The first overload runs also showed blocking requests of 2.5 s from newly admitted viewers. In TLS 1.3 the client
finishes first and sends its request at once, while the server's last, cheap handshake step waited in the queue behind
thousands of expensive first steps. That step now runs on arrival, and the longest request in the same test was 233 ms.

## When the admitted viewers are too many

4,000 viewers of 125 kB parts, about twice the capacity, with admission off:

| Design | Longest blocking request | CPU per viewer-part |
|---|---|---|
| Serve each connection when its input is read | 4,204 ms | 99 µs |
| While more than 220 ms behind, send every playlist at once and by itself (commit bd075c6) | 153 to 161 ms | 127 to 138 µs |
| Queue the connection, and send its playlist by itself only when the request is old (chosen) | 464 ms | 93 µs |

The second design looked best, and was wrong. Its extra write per viewer raised the cost by a third, so at 85% load one
hiccup tipped a worker into a state that it could never leave. It showed as occasional trials with a median delay of
300 ms instead of 70. With 3,600 viewers of 480p it failed both trials (p50 288 and 358 ms), and the chosen design passed
both (p99 164 and 192 ms).

"Old" was 400 ms in that run, then 350 ms, and is [now](edge-deadlines.md) 330 ms. With 8,000 viewers of 480p, more than admission allows by default, the
longest request took 514 to 1,079 ms, because deferred reads shared their time with media. Letting overdue reads go first
gave 496 and 601 ms. At four times the capacity (6,000 viewers of 125 kB parts) it was 743 ms: the playlists alone then
fill the core, and only admission keeps P3.

Shedding admitted viewers was not built: they would all move to their backup edges, which in a flash crowd are full too,
whereas slow media makes players step down and so removes the overload.

## Clients that do not read

Their cost is a transient. Until their receive buffers are full they are ordinary load, and then each holds one batch.
With 10% of such clients, the others' p99 changed by -23%, -12% and +8% in 8 s trials of 2,266 viewers. In 5 s trials of
1,500 viewers, where they all fill their buffers during the measurement, it rose from 65 to 147 ms and from 70 to 115 ms,
and the median from 31 to 38 ms. The likely cause is first use of memory for those buffers, which is slow in these
virtual machines; that was not verified.
