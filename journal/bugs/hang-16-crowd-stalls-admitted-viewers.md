# HANG-16: A crowd that joins an edge stalls its admitted viewers

**Found by** the project's own measurements, in [measured-admission.md](../measured-admission.md).

**Symptom.** One worker had 1,000 viewers, and 12,000 cleartext HTTP/1.1 clients joined within a second. Each connected again about a second after a refusal.
With a whole core nobody stalled. With a quarter of one, beside three busy loops, the viewers' parts were 3 s late.

**Cause.** An accept and a connection's first request become due after 200 ms, and in a crowd they always are. Due work, accepts and events together have a weight
of 49, against 7 for the viewers' media. An earlier attempt refused the crowd sooner, which does not change that order.

**Fix.** While a write or an event of an open connection has waited for over 100 ms, new connections are not due, and have a weight of 1.

| New connections yield | Viewers' deal reach in the worst second, % | p99 delivery delay, ms | Late answers to admitted connections | The crowd's first answers after 600 ms, % |
|---|---|---|---|---|
| Never | 38, 51\*, 59 | 3,066, 2,976, 2,763 | 2,211, 2,023, 2,314 | 68, 67, 75 |
| When a write has waited 200 ms | 100\*, 100 | 1,000, 1,035 | 0, 0 | 82, 75 |
| When a write or an event has waited 100 ms | 100, 100, 100\* | 352, 346, 326 | 0, 0, 0 | 86, 83, 85 |

The runs alternated. Those with a star are invalid, because the load generator's timers were late. In all of them new connections shared the class of TLS handshakes.
They now have their own, so that they cannot starve handshakes.

**Cost.** The crowd waits longer for its admission or refusal, as the last column shows.

**Test.** `TestCrowdOfNewConnectionsGetsAnEighthOfALateBurst`.
