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

## Further measurements

These were the current figures at `27bc0500`.

These ran on Zen 5 virtual machines, three times each unless stated. Links were limited with `tc tbf` and a queue of 50 ms, under BBR. Bold figures miss their goals.

| Quantity | Figure | Method |
|---|---|---|
| Router CPU per session start | 72 to 80 µs in cleartext, three quarters of it in the kernel; 380 to 418 µs over TLS, where a bare handshake takes 313 to 387. The first release takes 180 to 198 and 522 to 622. | `BenchmarkSessionStart` in `e2e/bench`, one processor and channel, alternating |
| A router's selection among 1,000 edges for 20,000 channels, while an edge registers every 100 ms | 105 to 113 µs at p99, and 5% of a core at 2,000 sessions/s | `BenchmarkSelection` in `internal/delivery/router`, one core, three runs |
| Edge CPU with 200 channels, compared with one channel | **1.5 times** (the goal is 1.3, and the floor about 1.26) | 2,000 TLS viewers of the reference mix; one pair of runs on a quiet machine |
| Bytes beside the 300 kbit/s rung | 39 kbit/s, of which 18 are TCP and IP headers. `219071b` has 72. | 20 Go players over TLS, one run |
| Edge memory per channel | 7.8 to 8.0 MiB | Resident size with 40 viewers of 1080p on 26 channels, and on one |
| An edge with 2,400 TLS viewers of 720p suddenly gets half as many again, as in a failover | No late answer; longest delivery delay 165 to 202 ms; the last newcomer plays after 2.4 to 3.7 s | `edgebench stress`, `inherit` |
| Three edges share one core with 7,000 viewers, which is at or beyond its capacity, and one is killed | No late answer, and a deal reach of 79 to 100%. The second release has up to 2,406 late answers, and 58 to 100%. | Cleartext, at most 360p; six alternating pairs |
| The audience suddenly grows to four times its size, over TLS | Deal reach stays at 100% | `scenarios/overload-cpu.yaml` |
| It then grows beyond what the edge's core can serve | Admitted viewers who swipe keep a deal reach of **96.8 to 97.9%** over the run. No answer is late. | The same; each swipe opens new connections |
| Longest wait of a refused TLS viewer | **1.09 to 1.21 s** | `edgebench stress`, `overload`, 8,000 viewers of 720p |
| The audience suddenly grows to 18 times its size, on an interface of 200 Mbit/s | No answer is late. Deal reach 3 s later is 98.8 to 99.6%, and the first viewers' worst second is **71 to 76%**. | `scenarios/overload-egress.yaml` over TLS without `--max-egress-mbps`; two runs on Zen 3, with queues of 5 and 50 ms |
| The audience is twice what fits on that interface | 540 to 550 viewers are on time, admitted viewers who swipe keep a deal reach of 100%, and no answer is late | The same |
| A zone is killed, or paused, while edges are 80% busy | The worst second loses 0.2 to 0.3, or 1.0 to 1.2 points of deal reach. It keeps 58 and 61%, or 52 and 56% of the bitrate, and **39%** or **35%** in a run whose host withheld CPU time. | `TestZoneLossAtPeak`, `TestZonePauseAtPeak`; 5,300 to 6,000 TLS viewers on 16 EPYC cores |
| Bulk transfers fill the edge's interface of 200 Mbit/s | 200 viewers keep a deal reach of 98.1 to 100%, and the transfers about half of the link | 8 or 16 transfers with Reno, CUBIC or BBR; six runs on busy cores |
| The audience grows to 18 and then 42 times its size, behind a link beyond the edge's machine | **31 to 37** answers are late | `tc tbf` on an `ifb` device, without `--max-egress-mbps`; busy cores |
| A zone is lost while 1,000 small channels take most of eight cores | Deal reach 5 to 15 s later is 96.3 to 96.6%, of a ceiling of 98.6%. `219071b` has 0%. One run of each was invalid. | Six origins, 400 TLS viewers, frames of a fiftieth of their size, eight more cores for the generator; three alternating runs. `scenarios/faults/zone-loss-many-channels.yaml` is half of it. |
| Those channels get four cores for 20 s | Deal reach in the second half is 83 to 97%, and all channels have resumed 3 s after it. `219071b` has 0%, and does not recover. | The same, with `taskset`. Most channels have no viewer. |
| An overload of an edge ends | 90% of the bitrate is back within 5 s, and within 9 s without the flag | Both scenarios |
| A link falls from 2,000 to 120 Mbit/s, and the edge has only its sockets' losses to go by | The worst second has a reach of 44 to 79%, and from 3 s on it is 98.2 to 99.8%. About 250 answers are late. The bitrate is back **11 to 14 s** after the link. | 200 viewers, a queue of 200 ms, seven runs |
| Answers on steady links of 450 kbit/s with round trips of 60 to 200 ms | None is late through the edge. For 0 to 3 of about 3,200, TCP could send nothing in time. | 40 Go players over TLS through the packet shaper, four runs. Eight Chromium viewers had one in 1,100. |

## A worked failure: a zone is lost at peak

1. A third of all viewers lose their edge, and connect to their backups within a second.
2. The handshakes run on their own threads, with the workers' credit for new connections. Due answers still go first.
3. The newcomers request media at once, which marks them as failing over, so they are admitted beyond the limit for new viewers.
4. The measured use passes 80%. Playlists carry a ceiling, and players step down at their next segment.
5. The zone returns, routers send joins and swipes there, and the ceiling rises.
