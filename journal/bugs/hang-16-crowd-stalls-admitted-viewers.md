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

## Whether the cost is worth it

A review doubted it, so 6944209 and the fix ran alternately, three times each, with a third build that gave new connections a weight of 4. One worker shared its core with three busy
loops, and was at `--max-viewers`. Its viewers took up to 1 Mbit/s. For 7 s, each client of the crowd sent one blocking request on a new connection, a second after its previous answer.

| Viewers, crowd | Build | Deal reach in the worst second, % | p99 delivery delay, ms | Viewers' `503 overloaded` | The crowd's answers after 600 ms, % |
|---|---|---|---|---|---|
| 1,000, 12,000 | 6944209 | 100, 92, 56 | 1,841, 2,506, 2,859 | 0, 267, 0 | 61, 81, 86 |
| | Weight 1 | 100, 100, 100\* | 361, 398, 369 | 0, 0, 0 | 83, 93, 88 |
| | Weight 4 | 100, 100\*, 100\* | 404, 387, 411 | 0, 0, 0 | 91, 88, 83 |
| 3,500, 500 | 6944209 | 10\*, 9\*, 72\* | 6,504, 5,411, 2,946 | 27,747, 25,859, 11,153 | 25, 10, 0 |
| | Weight 1 | 100\*, 100\*, 100\* | 296, 1,717, 894 | 0, 0, 0 | 0, 59, 29 |
| | Weight 4 | 100\*, 64\*, 100\* | 2,064, 3,048, 1,594 | 0, 171, 0 | 2, 45, 10 |

The benchmark marked the runs with a star as invalid, so the second half only indicates a direction. The fix stays. Without it most of a large crowd is late too, and the viewers
miss their deals. A weight of 4 did not make the crowd's answers timely, and cost the viewers in one run. Those late answers remain a part of [PROMISE-1](promise-1-late-answers.md).
