# The player on a CDN

**Problem.** The player assumed that its server answers each request afresh, knows the player by its connection, and is late only when it says so. A cache
does none of that.

| Rule | Without it |
|---|---|
| A retry has the next `attempt`, which all refused viewers share | A cached error hides the part for a second per tier. |
| The first playlist request is unique, and so reaches an edge | The first playlist is up to a second old, and playback starts that much later than the player believes. |
| A blocking request names the newest part that should exist | At a round trip above 200 ms, the player walks through the cached playlists more slowly than they appear, until it is a second behind. |
| A 5xx without a reason counts as a late part | Varnish's own 503 has `Retry-After: 5`, so the failure of one edge of many would stop the player for 5 s. |
| A playlist that is 250 ms late starts a comparison with the backup | A CDN that adds 300 to 800 ms is never silent for long enough to be left. |

Each row has a test in `player/pathway_test.go`, which fails without the rule.

The edges behind one CDN answer on one connection, so the send times in `Server-Timing` now count from the Unix epoch, and not from the start of each process.

## After a slow CDN

The selector had taken the CDN's delay for congestion, and kept its limit on the new pathway. It now starts afresh there. In `scenarios/cdn/slow.yaml`, the mean bitrate
from 10 to 30 s after the fault rose from 1,648 and 1,803 to 2,263 and 2,082 kbit/s.

## A busy cache

A cache answers the viewers who wait for one playlist in turn, and repeats the edge's send time. Its delay thus looked like a queue on the link, as
[a late edge's](player-server-delay.md) once had. With 1,000 viewers, Varnish gave 35% less bitrate than direct delivery, and with 150 viewers 4% less.

No header separates the two delays, so the player excuses some lag on a CDN. The first two columns are simulated with the rule forced on: the tuning half with
`--client-jitter 100ms`, and `crowd.yaml` at a fiftieth of its size, whose deal reach varies by 0.2 points between similar players.
The last is one run of 600 viewers, Varnish and the cluster on three cores, where direct delivery gave 2,942.

| Excused lag | With jitter, kbit/s | Crowds: deal reach, switches a minute | Varnish, kbit/s |
|---|--:|--:|--:|
| None | 1,817 | 93.30%, 3.9 | 1,906 |
| Up to 100 ms above the least of five playlists | 2,889 | 93.11% | 2,565 |
| **Up to 100 ms, if the link was idle** | 2,977 | 93.05%, 4.5 | 2,693 |
| Up to 150 ms | 3,020 | 92.89%, 5.2 | 2,820 |

The last row also moved three times as many requests to the edges. A CDN's own send time, such as Fastly's `X-Timer`, would separate the delays, but no two vendors share one.

## A cache that polls

Through nginx, 15 to 25% of the playlists took 400 to 600 ms, each between timely ones, and so did parts. One run each, with 120 viewers on the reference traces. Direct delivery gave 95.4% and 3,102 kbit/s.

| Rule | Deal reach | kbit/s |
|---|--:|--:|
| None | 94.9% | 2,176 |
| Excuse 500 ms while 30% of the waits are 470 to 600 ms | 95.0 to 95.2% | 2,207 to 2,260 |
| Always excuse 500 ms | 94.7% | 3,189 |
| Detect isolated delays, and excuse only the parts' wait | 95.1% | 2,282 |
| The same, and only the late playlists | 95.1% | 2,824 |
| Both | 95.0% | 2,945 |
| **Both, and every playlist's lag** | 95.0% | 3,006 |

The second row was a wrong guess of the pattern: after a poll the next playlists are already cached, so the share never reached 30%. A crowd's queue delays consecutive playlists
alike, so the excuse ends after 1.5 s without a timely one. With the rule forced on, the simulated crowds had the same deal reach (93.01%) and bitrate as without it.

Excusing 100 ms of each part's wait on every CDN gained nothing through Varnish: 2,792 against 2,821 kbit/s with 500 viewers, where direct delivery gave 3,003.

With 1,000 viewers on a quiet machine, nginx then gave 4% less than direct delivery in three runs. Varnish gave 7 to 9% less on five shared cores, and 3 to 5% less on 16.
