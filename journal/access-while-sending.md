# Access while a response is sent

**Problem.** A takedown must end every download within 2 s. Access was checked when a response was queued, but its client decides when it leaves: 100 pipelined segments, or a closed HTTP/2 window,
[kept megabytes flowing](bugs/security-603-takedown-misses-downloads-and-caches.md) for 20 s.

| Option | Result |
|---|---|
| Abort a channel's streams when its rules change | It needs an index of unsent responses by channel and viewer. An edge that is cut off gets no such event. |
| Check once a second | The bound becomes 3 s, and a client that opens its window in between gets everything. |
| Check before every write | Each part would pay for a second check, microseconds after the first. |
| **Check before a write if the last check is 50 ms old, and once a second without a write** | A part that leaves at once costs one reading of the clock. 50 ms is within the 100 ms that the API waits beyond the 2 s. |

Only the last was built. A handler gives a stream a `Guard`. Its refusal replaces a response whose head has not left, and aborts any other. A 503 pauses a clip, so that a download outlasts a short outage of etcd.
The periodic check frees the memory of a stalled stream, and renews a named viewer's lease. Viewers with the same grant share one guard, so a public channel allocates none per response.

## Cost

`edgebench trial --viewers 2000 --protocols http2-tls --styles hinted --cluster-cores 1` ran the edge of dccd5f3c and of 1ecf2b45 alternately, on four cores of a busy machine. The second has all changes to access, and some unrelated ones.

| Round | Server time per part, before | After | p99 delay, before | After |
|---|---|---|---|---|
| 1 | 36.6 µs | 36.6 µs | 97 ms | 98 ms |
| 2 | 36.8 µs | 35.2 µs | 101 ms | 92 ms |
| 3 | 39.2 µs | 43.2 µs | 104 ms | 114 ms |
| 4 | 42.4 µs | 44.4 µs | 125 ms | 130 ms |

The means differ by 3%, which is less than the rounds do. These viewers have no token. One with a token costs one more allocation per response, which was not measured.
