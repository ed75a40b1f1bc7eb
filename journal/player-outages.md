# Coming back after an outage, a refusal or a late source

## A browser's connections

A browser has one socket per server, and cannot replace it. The simulator modelled that as attempts that never connect, which
flattered it: 94.34% on all traces. With a real pool, in which a repeated request waits on the stalled socket, it gives 94.14%.
The Go player's own connections, with the browser's other costs, give 94.45%. `98126fe` holds the variants.

| Option | Simulated gain in points | Cost |
|---|--:|---|
| A warm connection to the backup | 0.00, and 0.02 if it is used without delay | A second TLS handshake and idle socket per viewer. Not kept. |
| No attempts at all | -0.35 | |
| A second socket per edge, as a request with credentials would get | 0.16 | Edges would have to echo each origin for CORS. Not built. |
| **No repeated request on a socket that already has one waiting** | 0.06, on the tuning half | |
| **Edges cap their retransmission timeout at 2 s** | 0.19 | Needs Linux 6.15 |
| The same at 1 s | 0.19 | Spurious timeouts on round trips over 1 s |

I expected the warm connection to win. But the player uses it 0.9 s into an outage, and from then on its retransmission timer
doubles like the first one's. A cold connection repeats its SYN every second. The real cause was that doubling, and
`TCP_RTO_MAX_MS` removes it for every client. It helps only while the client's own packets get through, which the shapers assume.

Six real Chromiums through the kernel's TCP, on a busy machine, with outages in which every packet is lost:

| Deal reach | No cap | Cap of 2 s | Simulated, without and with |
|---|--:|--:|--:|
| One outage of 14 to 30 s in 60 s | 61.3% | 62.0% | 51.3%, 59.9% |
| Three outages of 3.5 to 13 s in 75 s, two alternating runs | 63.1%, 63.5% | 69.0%, 68.0% | 64.1%, 67.3% |

The first row nearly made me drop the cap. Chromium recovers from a first outage much sooner than the model, probably because it
opens further sockets to a backup that it has not reached yet. Once both sockets exist, the cap is worth 5 points on such a link.

## Offline

Attempts that failed at once counted as load on the servers, and backed off to 8 s. A phone without a network fails that way.
Once a whole rotation has reached no server, the player now tries three times a second for 100 s, and then once a second.
A fleet whose routers and edges all refuse connections is retried at that rate too, which costs it only resets.

| Simulated seconds from the end of a 30 s outage to a timely frame: median, worst of 20 | Packets wait | Packets are lost |
|---|--:|--:|
| Go player over TLS, `bfba07e` | 0.70, 0.70 | 0.92, 1.30 |
| Go player over TLS, `e86e768` | 0.70, 0.70 | 0.71, 1.30 |
| Browser, `e86e768` | 0.79, 0.81 | 4.46, 6.93 |
| Browser, with a cap of 1 s | | 1.00, 1.50 |

With the chosen cap a browser can wait up to 2 s for the retransmission, and so can miss the goal of 1 s.

`85cfd16` dropped the rule that discounts a throughput sample which spans an outage, because no mean changed without it. A test
of single outages then showed 2 s of timely media being skipped. The rule is back, for gaps over 3 s and not over 1 s, which a
TLS record on a slow link can exceed.

## Edges that restart

In `cold-start.yaml`, single viewers stalled for 8 and 17 s after the cluster had been down for 2.5 s. The rule above applied only while no
server at all answered. With a router that was back first, each refused connection to an edge doubled the backoff.

Such an attempt costs the edge one reset, so only attempts that reach a server back off now. While no edge is reached, each is tried once a
second, and the router has its own backoff up to the 32 s that a rotation used to take. The figures are for one run each, on a machine of its own.

| Longest interval between two parts, in ms | At the edge | At a viewer, before | At a viewer, `429ee14` |
|---|--:|--:|--:|
| `cold-start.yaml`: the writer, the relay and both edges are killed | 402 to 869 | 2,791 to 4,853 | 849 to 1,116 |
| `cold-start.yaml`: all nodes are killed, with corrupt disks | 2,470 | 19,578 | 2,508 |
| Two edges of one core with 4,000 TLS viewers are down for 4 s | 4,380 | 7,314 | 4,843 |

All viewers now do their handshakes within a second. In the last row that caused no late answer and no refusal.

## An idle socket is worse than none

Firefox once needed 6.2 s after an outage. Both shapers let the client's packets through, and a real outage does not. A request that is sent on
an open socket during the outage starts the *client's* backoff, which no option of the edge limits, and a page cannot open a second socket to that
edge. The player's attempt on the backup did exactly that whenever an earlier failover had left a socket open. Edges kept those for minutes, in order to help.

An edge now closes an HTTP/2 connection 5 s after its last request. `BenchmarkPageRecoveryFromOutages` drops all packets nine times, for 3 to 30 s:

| Seconds to a timely picture: median, worst | Idle sockets stay for 1 minute | For 5 s |
|---|--:|--:|
| Firefox | 2.20, 20.71 | 0.55, 0.91 |
| Chromium | 0.33, 2.25 | 0.48, 1.97 |

That was one run each on a busy machine. Chromium probably escapes by its own check of idle sessions, and its slow cases are probably a
repeated SYN in backoff; neither was confirmed. In simulation the closed backup costs 0.02 points of deal reach.

## Retry-After

The player waits for `Retry-After`, except when the edge says `not-ready` or `unconfirmed`. Those end a held request whose
part is late, and a second without a request would use half of the buffer. The wait does not count as silence, or each refusal would start a race.

## After a gap, and behind a late source

The first part after a host's absence was played at once, 0.55 s from live, and 0.97x needs a minute to restore the buffer.
The player now holds the picture until it is at its target latency. That is no longer than the gap itself.

A source that is 8 s late made every part look overdue. While no frame can be on time, the player extends its deadline by the
recent peak of the path delay, and every rule then works unchanged. The extension ends with the first part that can be on
time, so a short backlog costs no deal reach.

## Further measurements

These are from commit `216c139` or earlier.

The next table gives the time from the end of an outage to a timely picture, for which the goal is 1 s. Each browser went through nine outages of 3 to 30 s,
in which all packets were dropped in both directions. The round trip was that of loopback, and the machine was busy.

```sh
go test -tags e2e ./e2e/watch -exec 'unshare --net --map-root-user' -run '^$' -bench PageRecovery -benchtime 1x -timeout 20m
```

| | Chromium | Firefox | WebKitGTK |
|---|--:|--:|--:|
| Median | 0.49 s | 0.29 s | 0.63 s |
| Longest | 1.85 s | 0.55 s | 1.08 s |
| Outages with over 1 s | 3 | 0 | 2 |
