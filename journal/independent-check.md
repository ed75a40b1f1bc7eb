# An independent check of the promises

## Problem

The fault suite and the checker were written beside the system, so they share its blind spots. This check started from
the documents, and was made by a model that had written none of the code. It has three parts: reading the servers
against the specifications that they rely on, fault runs that `scenarios/faults/` does not contain, and a client that
knows only `docs/`. The [soak](soak.md) is a fourth.

Everything ran on 10 cores of a shared 32-core AMD EPYC virtual machine, at load averages of 45 to 150. That affects P3
and every time below, and none of P1, P2 and P4. Nothing here ran on separate machines.

## The promises

| Promise | Source | Checked by | Result |
|---|---|---|---|
| P1, P2, P4 | [promises](../docs/reference/promises.md) | Fault runs, soak | Hold |
| P3: the part or a retry-later, never stale | promises | Fault runs, soak | Holds |
| P3: within 600 ms | promises | Fault runs, soak | **Missed 3 times in the repeated runs**, at load 150 |
| P5 | promises | `simulate`, reference traces, 4 seeds | Holds: 2.47 s, stall ratio 0.61 to 0.78%. With equal weights it is 1.18 to 1.27%, which the page now says. |
| Every channel resumes without an operator | promises | Fault runs | Holds |
| Statuses, headers, gzip, ranges, streamed segments, 16 s of retention | [playback](../docs/reference/playback.md) | Client | Hold |
| Every edge renders the same bytes | [architecture](../docs/internals/architecture.md) | Client | Holds |
| A 404 is proven | playback | Reading, client | Findings 2, 4, 5 and 7 |
| Tokens: signed by any library; wrong channel, key, algorithm or expiry refused | playback | Client | Hold |
| A second encoder is refused; `end`, `rotate-key` and `delete` stop a broadcast | [ingest](../docs/reference/ingest.md) | Client | Hold |
| A cue is on every rung, once, escaped, across a failover | [admin API](../docs/reference/admin-api.md) | Client | Holds |
| Webhooks are signed, retried and ordered; a backup holds no key, and restores | admin API | Client | Hold |
| Without etcd, channels play and accept viewers, and cues and reads work | [deployment](../docs/guide/deployment.md) | Client, fault runs | Hold |
| A control node with an empty disk rejoins; a rolling restart keeps the quorum | deployment | Client | Finding 6 |
| A failed sync is never counted as a copy | [storage](../docs/internals/storage.md) | Reading | Finding 8 |
| hls.js plays on through a new timeline | promises | Chromium, once | Holds, on the watch page and with defaults |
| Memory, files and disk stay bounded | storage, [edge](../docs/internals/edge.md) | Soak | See [soak](soak.md) |

Not checked: the failover times and capacity figures, which need idle machines; Varnish; the edge's flood limits; the
systemd units and alerts.

## Findings

Each has a regression test. A test was seen to fail before the fix, except for 4 and 10, which were found by reading,
and 6, which was seen on a running cluster.

| | Fault | Effect | Fix |
|---|---|---|---|
| 1 | After a restore of etcd, a timeline could start below an edge's window. | The window satisfied every barrier, and its retention dropped the new records: a frozen playlist, served as fresh for as long as it had viewers. | A barrier that is behind what the window held at its start discards the window. |
| 2 | An encoder that missed the confirmation of its end reconnected, opened an empty timeline and released it. | 404 for the last window, and no `EXT-X-ENDLIST` | Its hello says that it is finishing, and it gets the ended timeline. |
| 3 | Audio stopped while video continued. | The browser did not play. | [Silence](loss-marking.md#audio-that-stops-while-video-continues) |
| 4 | A router answered before it had read etcd, and from a cache of any age. | 404 for live channels after a restart | 503 for an unknown channel unless the cache is current |
| 5 | An origin reports absence from a cache that may be 2.5 s old. | 404 for a part that another edge had listed | A request for media waits out that lag. |
| 6 | A control node was healthy once the other members had filled its caches. | With an empty disk it passed `/healthz` before it had an etcd member, so the next restart would lose the quorum. | It registers when its own member has caught up. |
| 7 | After a session added a rung, that rung's older segments named an init section that did not exist. | 404 for an advertised name | They name the rung's first one. |
| 8 | ext4 keeps the pages of a failed sync readable, and reports the error once. The test file system zeroed them at once. | A restarted store listed the batch as a durable copy. | The batch is truncated. A crash could still precede that, so the store now [bypasses the page cache](store-format.md#failures). |
| 9 | A second process under a node's name deleted its registration when it exited. | The first stayed out of the directory for good. | A node reads its own key every 10 s. |
| 10 | The end record took the ladder of a session that had no media. | A removed rung got 404 instead of its end. | It keeps the last record's ladder. |
| 11 | The router's backup could be an edge that cannot confirm the channel. | A useless failover | Current edges come first. |
| 12 | An HTTP/2 request on an old stream ID was a stream error. | RFC 9113 requires a connection error. | `GOAWAY` |

The assumption behind 1 was that seconds since 2026 bound the sequence numbers. Each timeline starts 3,600 above the
last, so a channel that is restarted twice in an hour is already ahead of the clock.

The fault runs found nothing in the servers, and two faults in the player. It repeated requests for a gap's parts at the
round-trip rate; `0e90c01` addresses that, after the runs below. And when all of a channel's edges failed twice within
6 s, it stayed in its backoff for up to 7 s after they had returned. The repeated run still shows such a wait, which is
the cost of a backoff that prevents retry storms.

Reading found no mismatch in `wire`, `eventloop`, the HTTP/1.1 parser, or the use of etcd's watches and compaction.

## Fault runs

| Run | Seed | Viewers | Cluster | Faults |
|---|---|---|---|---|
| Combined | 771203 | 90, HTTP/1.1 over TLS | 4 origins | Writer with a control node and a relay paused; writer and etcd's quorum killed for 26 s; all stores paused for 26 s, so that their files expire; all relays; all edges with a corrupt writer; full and slow disks on two and three stores; split brain with its own edge and router; all stores drained; everything killed, with old disks |
| Minimal | 40961 | 90, HTTP/2 over TLS | 3 origins, 1 relay | 260 s of overlapping random faults, with no spare origin |
| Hosts | 5530871 | 60, HTTP/1.1 | 5 origins, 4 edges | Immediate recreation; stalls at the loss and idle timeouts; clocks an hour and 5% off; a rung absent for longer than the window; then 180 s of random faults |
| Wide | 31337019 | 150, HTTP/2 | 6 origins | 380 s of random faults |

| Run | Commit | Faults | Checks of P1 to P4 | Violations | Generator's p99 timer delay |
|---|---|---|---|---|---|
| Combined | `32b535a` | 16 | 379,621 | 7 late answers, 0.7 to 1.0 s | 26 ms, invalid |
| Minimal | `32b535a` | 93 | 248,813 | 0 | 17 ms |
| Hosts | `47576ee` | 83 | 603,346 | 0 | 6 ms |
| Combined, repeated | `1d52d09` | 16 | 375,189 | 0 | 20 ms |
| Minimal, repeated | `1d52d09` | 94 | 264,280 | 0 | 11 ms |
| Hosts, repeated | `638caf2` | 81 | 577,384 | 0 | 16 ms |
| Wide | `638caf2` | 135 | 896,118 | 3 late answers, 615 to 659 ms | 24 ms, invalid |

The last four runs follow all twelve fixes.

**The first seven late answers came from the recorder.** An HTTP/1.1 request that needed a new socket had its send time
taken before the TLS handshake. One such viewer's open sockets were answered in 9 ms during the same second. The send
time is now the write, as the history defines it (`abcabda`); the models that had written the load generator and the checker
both accepted that change.

**The other three stand.** They were 503s from two different edges within 40 ms, at a load average of 150, which points
to both being descheduled for longer than their 100 ms margin. The history cannot prove that, and the run was not
repeated. The longest hold has since been cut from 500 to 450 ms; these runs precede that.

The client passed its 41 checks at `638caf2`. They include the loss of all etcd and origin data under running edges.

## Left as it is

| Observation | Reason |
|---|---|
| A playlist request in a broadcast's first 2.5 s can get a wrong 404, if an etcd member has just failed. | A proof seemed to cost an etcd read per barrier. [Fixed later](zone-loss.md#three-wrong-results) with a shared read. |
| Three differences from the HLS specification | Listed in [playback](../docs/reference/playback.md#differences-from-the-hls-specification). |
| After `channel end`, an encoder that reconnects by itself starts a new broadcast. | RTMP cannot tell it from the next show, and a timed ban would surprise a host who restarts. `rotate-key` keeps it off, and the help now says so. |
| The hedged duplicate of a channel's creation could be applied after its deletion, if an etcd member was paused across both. | Seen only by reading. [Fixed later](zone-loss.md#three-wrong-results) with tombstones. |

## The second check

The control plane, the store's files, the router, the edge and the player then changed for peak load. A model that had
written none of the product reviewed those commits as they landed, added five scenarios, and repeated the check.

### What is promised, and what checks it

| Promise | Source | Checked by |
|---|---|---|
| P1: two copies before a listing | [promises](../docs/reference/promises.md) | Scans of the origins' files in every fault run; the simulation |
| P1: a synced copy | promises | Scans after each power loss; the simulation's disks; `TestWriteToARecycledFileFlushesTheDisk` |
| P1: unchanging bytes, retrievable for the window | promises | Every body's checksum; fetches after a loss; `cold-start.yaml` |
| P2, P3, P4 | promises | The checker's rules, in every fault run; `TestPromisesHoldThroughVarnish` |
| P5 | promises | `simulate` on the reference traces |
| Failover times; resumption without an operator | promises | The limits of each fault |
| A 404 is proven | [playback](../docs/reference/playback.md) | The cause of each recorded 404; the simulation's absence rule |
| Channels play and accept viewers without etcd | [deployment](../docs/guide/deployment.md) | `etcd-outage.yaml` |
| A rolling restart loses nothing; an empty control node rejoins | deployment | `redeploy.yaml`, `zone-loss.yaml` |
| Memory, files and disk stay bounded | [storage](../docs/internals/storage.md), [edge](../docs/internals/edge.md) | `soak.yaml` |
| Stock players and real encoders work, also through faults | README, [ingest](../docs/reference/ingest.md) | `TestStockClients*`, `TestRealEncoders*` |
| Statuses, headers, ranges, tokens and flood limits | playback, edge | The tests of `edge`, `httpserver` and `token` |
| Keys, cues, webhooks and backups | [admin API](../docs/reference/admin-api.md) | `TestChannelOperations`, and the tests of `control` |
| The quick start, the deployment guide and the alerts | README, deployment, [monitoring](../docs/guide/monitoring.md) | `TestUpFromAClone`, `TestDeploymentGuide`, `TestAlertRules` |

The rows that name Go tests rely on those tests: this check did not run them, or repeat the first check's client.

### Findings

| | Fault | Found by | Outcome |
|---|---|---|---|
| 13 | Two of five control nodes returned with empty disks at once. One exited, because the other had changed the member list during its start. | `zone-loss.yaml`, in both early runs | The join is repeated (`7d45ce5`). |
| 14 | After a rebuild of etcd, a cache kept a value whose revision was equal in both histories. | Reading | Values are compared (`7d45ce5`). |
| 15 | The writer's lease and the proof of a 404 trust etcd's progress reports. Old releases do not order these with the events, and the guide named 3.4.16 as usable. | Reading | A release before 3.6 is refused (`27f70ed`). |
| 16 | 16 s of retention is less than HLS requires for some keyframe intervals: 18.8 s at 1.9 s. | Reading | Listed among the differences. |
| 17 | Three pauses of 300 ms raised an encoder's silence timeout, and the next real pause cost 1,124 ms. | `origin-pause.yaml` | The rise is bounded (`77db2d4`). The same seed then gave 608 ms there. |
| 18 | A router that had just started listed no backup edge, and viewers stalled for 13 s. | `zone-loss.yaml`, repeated | An edge without a report is the last resort (`eaab893`). The same seed then had no stall. |
| 19 | The checker overstated P1, and passed a history of nothing but 404s. | Reading, use | [Fixed](history-checker.md#a-verdict-that-names-its-gaps) |

The watch of single keys was read against etcd 3.7.5's source. It is right because etcd takes the revision of a watch's
creation after registering the watch, and sends a progress report only when all watches of the stream are in step.
Reading found no mismatch in the HPACK shortcut, the direct I/O or the barrier.

With at most six origins, every origin is a locator of every channel, so the old scenarios never exercised an origin
that does not know a channel. `etcd-outage.yaml` and `random-churn.yaml` have ten.

### Runs

While the code changed, 13 runs shared 4 cores at load averages of up to 93. P1, P2 and P4 held in all of them. Six were
invalid by the load generator's timer delay (23 to 51 ms), and three of those had late answers: 1, 11 and 2. Two of the
six also ended early, by finding 13.

The runs below follow the last planned change, and none was repeated to get another result. All were valid.

| Scenario | Commit | Seed | Faults | Violations | Missed targets |
|---|---|---|---|---|---|
| `origin-crash` | `c0bf53a` | 189938020 | 30 | 0 | |
| `origin-pause` | `c0bf53a` | 2829814150 | 31 | 0 | 1,124 ms > 800 ms |
| `writer-partition` | `c0bf53a` | 149139555 | 35 | 0 | 813 ms > 800 ms |
| `cluster` | `77db2d4` | 385916845 | 12 | 0 | |
| `cold-start` | `77db2d4` | 2227627505 | 18 | 0 | |
| `edge` | `77db2d4` | 71925978 | 30 | 0 | |
| `etcd-outage` | `77db2d4` | 2396518399 | 10 | 0 | |
| `host` | `77db2d4` | 230989658 | 34 | 0 | |
| `origin-crash` | `77db2d4` | 264030930 | 30 | 0 | |
| `origin-pause` | `77db2d4` | 2829814150 | 31 | 0 | 899 ms > 800 ms; 861 ms > 800 ms |
| `quorum` | `77db2d4` | 140596588 | 21 | 0 | |
| `random` | `77db2d4` | 308687943 | 635 | 1 late answer | |
| `random-churn` | `77db2d4` | 275276624 | 137 | 0 | |
| `redeploy` | `77db2d4` | 3036924123 | 8 | 0 | 503 ms > 400 ms |
| `relay` | `77db2d4` | 885228463 | 33 | 0 | |
| `split-brain` | `77db2d4` | 1095824011 | 13 | 0 | |
| `storage` | `77db2d4` | 2620214609 | 31 | 0 | |
| `writer-partition` | `77db2d4` | 149139555 | 35 | 0 | 855 ms > 800 ms; 803 ms > 800 ms |
| `zone-loss` | `77db2d4` | 2880931056 | 12 | 0 | |
| `zone-loss` | `6addfb8` | 2073228335 | 12 | 0 | None, but finding 18 |
| `edge` | `ed8cc3b` | 1092730808 | 30 | 0 | |
| `quorum` | `ed8cc3b` | 173428552 | 21 | 0 | |
| `relay` | `ed8cc3b` | 1520815274 | 33 | 0 | |
| `cluster` | `eaab893` | 1030966175 | 12 | 0 | 616 ms > 400 ms |
| `cold-start` | `eaab893` | 234516492 | 18 | 0 | |
| `edge` | `eaab893` | 112909866 | 30 | 0 | |
| `etcd-outage` | `eaab893` | 241582875 | 10 | 0 | 3.6 s > 3 s |
| `host` | `eaab893` | 15983580 | 34 | 0 | |
| `origin-crash` | `eaab893` | 460027440 | 30 | 0 | |
| `origin-pause` | `eaab893` | 616916461 | 31 | 0 | |
| `redeploy` | `eaab893` | 290133803 | 8 | 0 | |
| `split-brain` | `eaab893` | 70484725 | 13 | 0 | |
| `storage` | `eaab893` | 74082940 | 31 | 0 | |
| `writer-partition` | `eaab893` | 150116457 | 35 | 0 | |
| `zone-loss` | `eaab893` | 2073228335 | 12 | 0 | |

`origin-pause` and `writer-partition` ran twice with one seed, before and after the fix of 17. The two slow pauses of
the second run came in its first 40 s, when the generator's timers were 60 ms late.

A writer that can send but not receive is left by its encoder after about 520 ms, and the takeover then takes 5 to 20 ms.
With the part in progress and the edges' change of parent, 3 of 10 repetitions exceeded 800 ms. The earlier figure of
753 ms, from an idle machine, was already close to that.

The second run of `zone-loss` also had stalls of up to 1.2 s when a zone was cut off from the cluster. During the
takeover, players got 503 from edge after edge, and one reached a working edge after 3.6 s.

A wrong guess was that recycled files, whose overwrites need no free space, would make `full_disk` harmless. Both of its
injections still failed a write, within 1.3 s.

### A report that TCP caused

The late answer in `random` was a request that the viewer abandoned after 962 ms. Its edge's outbound packets had been
dropped for 4.6 s, until 0.8 s before it. Two requests from the start of the partition were still unanswered on the same
connection, whose next retransmission was due at about the time of the abandonment (calculated). The edge counts every late
answer itself, those to cancelled requests included, and had none. P3 times the edge, which cannot
overtake its TCP's timer.

Two replacements of the rule were written, and a model that had not written them rejected each with a history that it would
wrongly pass. The first exempted any request that was abandoned together with one that a fault had cut off. The second also
needed a partition, and ended after its duration plus 200 ms. Both hide an edge that answers on a recovered connection and then
hangs. An exact rule needs each request's connection, which histories lack. Histories now have it. A request's time counts from the
first complete response on its connection after a partition, and at the latest from when TCP must have retransmitted. An edge
that answers on a recovered connection and then hangs is reported, and so is any other connection. The old history has no
connections, so it was not judged again.

## Figures before the token bucket and the short lease

The figures are the worst of all repetitions in `scenarios/faults/`, at commit `77db2d4`, with new seeds. Most scenarios
have 4 channels, 200 shaped viewers and 20 unshaped ones. Each ran once, on 4 to 6 cores of a shared 32-core AMD EPYC
virtual machine at load averages of 16 to 63, with its disks in memory. Parts normally arrive 200 ms apart. Every run was
valid, and every channel resumed without an operator. Figures in bold miss their target. The times need spare CPU.

### One origin fails

No frame is lost, and no viewer on a good link stalls.

| Fault | Repetitions | Longest interval between parts | Target |
|---|---|---|---|
| Writer killed | 20 | 332 ms | 400 ms |
| Writer loses power, or comes back with an empty, old or corrupt disk | 11 | 349 ms | 400 ms |
| Writer paused | 26 | **899 ms**; 2 were above the target, while the machine was short of CPU | 800 ms |
| Writer partitioned | 20 | 667 ms | 800 ms |
| Writer unable to send, or cut off from all but its encoder | 10 | 649 ms | 800 ms |
| Writer unable to receive | 5 | **854 ms**; 2 were above the target | 800 ms |
| Another store killed | 11 | 242 ms | 400 ms |
| Another store paused or partitioned | 20 | 727 ms | 800 ms |
| Full or slow disk | 4 | 230 ms | 3 s |

A takeover writes to etcd twice, so it also waits for an election if etcd's leader is lost with the writer. After
repeated false alarms, an encoder [waits longer](../docs/reference/ingest.md) for a silent writer.

### Other nodes fail

No frame is lost, and no viewer on a good link stalled in these runs. A repetition at `6addfb8` had stalls of 1.2 and 13 s
in two zone faults. The long ones came from a router that listed no backup edge, which has been fixed without a further run.

| Fault | What happens | Longest interval between parts at a viewer |
|---|---|---|
| Edge killed | The player moves to its backup edge. | 247 ms (target 1.5 s) |
| Edge paused or partitioned | The same, after a timeout. | 955 ms (target 1.5 s) |
| Edge cut off from the cluster only | It answers 503, and the player moves. | 905 ms (target 1.5 s) |
| Relay killed, paused or partitioned | Its edges change parent. | 657 ms |
| Relay backlogged | The same. | 620 ms |
| Every relay paused, without etcd's quorum | Edges subscribe to the writers. | 2,102 ms |
| Router fails | Only its new viewers are affected. | 310 ms |
| One control node fails or loses its disk, or etcd has no quorum for 60 s | Channels play and accept viewers. No takeover is possible without a quorum. | 329 ms |
| One zone of three is killed, and returns with empty disks, those of two etcd members of five included | All of the above at once. | 1,694 ms |
| One zone of three loses power, or is paused or partitioned | The same. | 1,353 ms |
| Every node is drained and restarted in turn | Channels and viewers are handed over. | 387 ms; once **509 ms**, in a 286 ms stall of the machine (target 400 ms) |

### A channel loses its quorum

Viewers stall, blocking requests get 503, and playback resumes near live, usually on a new timeline: new part names, and
higher sequence numbers. The frames of the outage may be lost. The targets are 3 s from the return of the nodes that the
channel needs, and 15 s where the old writer must first be fenced.

| Fault | The channel resumes |
|---|---|
| Writer killed, and its successor during the takeover | 423 ms after they restart; 1.8 s in all |
| Writer and one store killed or paused, and they stay down | after 11.3 s, by fencing |
| Writer and one store cut off with their own edge and viewers | They continue for 5 s and stop; the others resume 8.2 s later |
| Two or three stores killed, with intact or empty disks | 249 ms after they restart |
| Writer killed while etcd has no quorum | 116 ms after etcd returns |
| Power loss of every node | 360 ms after they are healthy; names listed before it are served |
| Every node paused for 20 s | 895 ms after they resume |

When every edge of a channel refuses connections, the player backs off from 1 s to 8 s between attempts.

### The host fails

| Fault | What a viewer sees | Parts resume after the fault's end in |
|---|---|---|
| Uplink stall of 1 s; connection reset | Nothing; no frame is lost. | 21 ms |
| Uplink stall of 2 to 10 s | Gap segments from 1.5 s on, then a discontinuity. | 148 ms |
| Uplink stall of 35 s | The broadcast ends, and a new one starts. | 352 ms |
| New session, with any frame rate from 15 to 60 or a wrong clock | A discontinuity. | 1.2 s |
| A second encoder with the same key | Nothing; it is refused. | |
| One rung stops | That rung lists gaps, and the player changes rung. One part is 300 ms late. | |
| A keyframe is missing | Nothing, except that no viewer can start or change rung there. | |
| Channel deleted and created again | The playlist ends or is not found. A new viewer gets higher sequence numbers. | 536 ms |

### Evidence

| Run | Commit | Faults | Parts found on two disks (looked up again after a power loss) | Blocking requests timed | Violations |
|---|---|---|---|---|---|
| The 15 short scenarios | `77db2d4` | 455 | 82,952 (3,399) | 1,473,523 | 0 |
| `random.yaml`: 30 minutes, 500 viewers | `77db2d4` | 635 | 55,164 (9,214) | 599,590 | **1** of P3; see below |
| 12 of the short scenarios, after the last fix | `eaab893` | 264 | 60,890 (1,393) | 1,102,387 | 0 |
| `random.yaml` for 23 minutes, with a new seed, after the last fix | `eaab893` | 486 | 44,616 (6,383) | 464,967 | 0 |
| 11 virtual machines, with real power loss and partitions | `ed8cc3b` | 14 | 6,787 (1,343) | 125,753 | 0 |
| [Simulation](../docs/internals/storage.md#tests-and-measurements) of the log, seeds 5,000,001 to 6,000,000 | `c0bf53a` | 6.8 million | | | 0 |

On the separate machines, the power loss of one origin cost at most 648 ms between parts, because a machine without
power sends no reset, and the partition of a zone 1,049 ms. Neither lost a frame. For P5, `vaselka simulate` on the
reference traces gives a median latency of 2.47 s and a median stall ratio of 0.62 to 0.74% (four seeds, `6addfb8`).
hls.js and ffmpeg play through a takeover and through a marked loss (`e2e/stock_client_faults_test.go`).
[The journal](independent-check.md#the-second-check) lists every run, the invalid ones too.

### Known misses

- **P3 after a partition.** One request had no answer after 962 ms, on a connection that was still in TCP's backoff from its
  edge's partition. The edge counted no late answer, but the checker cannot tell such a delay from the edge's own
  ([journal](independent-check.md#a-report-that-tcp-caused)).
- **Failover times under a redeployment or without etcd.** Once each, parts were 616 ms apart in a drain of every node (target
  400 ms), and 3.6 s apart while all relays and etcd's quorum were paused (target 3 s).
- **P3 without CPU.** Three invalid runs, in which the machine stalled for up to 390 ms, had 14 late answers.
  [Capacity](peak-load-first-release.md#measured-runs) has the counts at peak load.

### One hour of channel churn

`soak.yaml` at `c0bf53a`, on 2 cores and a real disk: 12 nodes, 2 permanent channels, 571 short broadcasts and 19,209
viewing sessions. It had no violation in 65,223 parts and 1.6 million blocking requests, and no player had a failed
request. The only 404s were 233 for channels that were not broadcasting. Each cell is the mean over the first 10 minutes,
and then over the last 10.

| Role | Resident memory, MB | Goroutines | Open files | Disk, MB |
|---|---|---|---|---|
| Control | 65, 73 | 225, 197 | 67, 57 | 145, 145 |
| Origin | 75, 78 | 89, 85 | 45, 44 | 101, 107 |
| Relay | 115, 124 | 61, 55 | 28, 26 | |
| Edge | 171, 181 | 59, 53 | 84, 82 | |
| Router | 47, 48 | 60, 53 | 27, 24 | |

Latency was 2.46 s in both, and the p99 delivery delay 38 and 26 ms. The control nodes' memory was still rising at the
end, by about 1 MB in 10 minutes.


## The third check

A reviewer that wrote none of the code ran 20 fault scenarios once each on `86c7010`; 18 runs were valid. P1 and P2 held in all.

| Scenario | Finding | Cause | State |
|---|---|---|---|
| `unreachable-writer` | P4: three segments dated 1.2 to 1.8 s late | The packager took a backlog that drained for over 1.5 s for a paused clock. | `e9e5175` fixes that in virtual time. One of two further runs still had four late dates, after the session resumed at the same writer. We suspect a backlog that grows before it drains. **Open.** |
| `writer-partition` | P3: five answers at 660 to 687 ms | Probably the checker: its client stopped for 391 ms and was credited 50. The edges counted none. | Open |
| `writer-partition` | 5 of 35 faults took 889 to 1,561 ms (800) | Unknown | Open |
| `host`, `redeploy` | 443 to 587 ms (400) | The publisher's backoff carries over connections shorter than 4 s. | Open |
| `edge`; `storage` | 1,676 ms (1,500); 413 ms (400) | A slow handshake counted twice; not examined | Open |
| `new-timeline` | A viewer stalled for 5.8 s, although parts were 1.8 s apart | Unknown | Open |
| `zone-loss` (invalid) | P3: one request unanswered after 725 ms | Unknown | Needs a valid run |
| 8,400 idle ingest sockets | A host with the same address failed 7 of 7 times | Its handshake was the oldest socket after 130 ms. | Fixed: silent sockets go first, and 9 of 9 succeed. |

## The fourth check: real hosts through transcoders

The fault scenarios pass synthetic streams through, so a model that had written none of the code tested what they leave out.
It also wrote the fixes for findings 1, 2, 4 and 5 and for `WireTime`, which no one else has reviewed.

### Method

ffmpeg 5.1 published over RTMP and SRT, and Chromium over WHIP, at 240p or 360p, through the packet shaper into the 14 nodes of
`vaselka up`. Each picture showed its capture time and its channel. A separate recorder followed up to two rungs on different
edges, and a separate checker decoded every part. Everything ran on one machine at load averages of 60 to 190, once for each
version, so no time below is a benchmark.

| Run | What happened |
|---|---|
| Faults, 300 s | Uplinks at 650 to 1,000 kbit/s with 1 to 5% loss, and outages of 1.2 to 4 s. Transcoders were killed and stopped, also with their writer. A writer and a store were killed, and an ingest node while etcd was paused. Ingest nodes and all origins were paused, and ingest nodes cut off. Finally etcd and all origins were killed, and the next 60 s recorded. |
| Lasting changes | A deal sold out in an uplink outage, before all origins lost their disks. Shows were ended while ingest nodes were paused, and in an uplink outage. Keys were revoked while writers were cut off from etcd, which was then killed, and the next 60 s recorded. Channels were deleted and created again. "End show" was pressed during four different faults. |
| Zone | One zone was cut off for 25 s, together with the hosts' ingest node. |
| Watch page | Six recorded uplinks of 100 s, three each for RTMP and SRT, were played in Chromium. |

### Promises

The first two runs were repeated on the code of `af67024`, without the deletion and "End show". The fault run was in two halves,
because the recorder crashed. That gave 10,030 playlist responses, 8,808 parts and 50,818 decoded frames.

| Promise | Source | Result |
|---|---|---|
| Numbers only move forward, and mean the same frames and date on both rungs and edges | P2 | Holds |
| A 200 lists the requested part; a listed part can be fetched at once | P3, P1 | Holds |
| No frame is repeated, reordered or from another channel, and no step of over 250 ms is unmarked | P4 | Holds |
| Video resumes on a keyframe, and decodes without an error | [ingest](../docs/reference/ingest.md) | Holds at 97 marks |
| Dates are within 0.5 s | ingest | -0.28 to +0.19 s. Negative is older: these hosts are faster than the assumed source delay. |
| Hosts resume after transcoder, ingest, origin and etcd faults | ingest, [transcoding](../docs/reference/transcoding.md) | Holds |
| Nothing revoked, sold out or ended comes back | [admin API](../docs/reference/admin-api.md), [host page](../docs/reference/host-page.md) | Holds |

The watch page's latency was compared with the displayed clock 2,316 times, at true latencies of up to 38 s; one trace counts with its
run after the fix of finding 4. The median difference of each trace was +0.18 to +0.29 s. The page never understated by more than
0.23 s. In 14 samples it overstated by 0.5 to 1.8 s.

Not checked: two copies and power loss, the 600 ms of P3, audio content, webhooks, full ladders, transcoding on another node,
and separate machines. In one earlier run, a WHIP picture was held for 0.4 s without a mark, 2 s after the start. The camera may have
stalled, which was not proven.

### Findings

| | Steps | Result | After the fix |
|---|---|---|---|
| 1 | Cut off a zone with its ingest node. | The node kept its hosts off the air for all 25 s, and stayed healthy. | [Released](ingest-isolation.md#a-node-that-is-cut-off-with-its-zone) after 4.7 s |
| 2 | Kill the host page's ingest node, and end the show. | The page reconnected by itself, and put the seller back on the air. | Its new session may only continue the broadcast. |
| 3 | Cut a writer off from etcd, and replace the key by a chosen one. | 201 and no more media, but no `EXT-X-ENDLIST`: the next writer did not know the broadcast's key. | The log state names the key, and the show ends. |
| 4 | Start 2 Mbit/s on an uplink of 350 kbit/s. | SRT was dated 1.38 s too recent, and fragmented MP4 2.29 s. One recorded trace gave 0.96 s. | [None too recent](capture-time.md#what-went-wrong) |
| 5 | Pause the video for 4 s, and soon stall the uplink for 2.5 s. | A held picture without a mark, and then dates up to 2.2 s too recent | Gaps and true dates |
| 6 | Send SRT at about 80% capacity with 2% loss. | About 3 s of video in 36 s | About 30 s in 40 s |

Findings 2 and 3 first appeared on one channel in one run, so each case needs several channels and protocols. Finding 5 remains
if no audio arrived during the earlier pause either, because the two silences then look the same.

### Changed tests since bfba07e

| Change | Verdict |
|---|---|
| `WireTime`, the kernel's time for a request | **It could hide a violation.** An HTTP/2 server that stalled for 1 s measured 52 ms, because the client's acknowledgement of its settings restarted the timer. It now counts only if nothing was sent after the request. |
| `sumObserverDelay` | Sound. Overlapping delays count once, which is stricter. Delays under 20 ms apart count as one, which is slightly looser. |
| The exemption for TCP's backoff | Unchanged |
| `HiddenDelay` | Sound. It shifts the expected date by a scenario's constant, which no fault scenario sets, and the tolerance was halved. |
| `removeTransportUnits` | Sound. It removes at most one exact copy of three known units. |
| Silent audio frames are accepted | **Looser.** A fault run would pass if all audio became silence. Only unit tests and the host page's test would fail. |
| Dates may overlap by under 1 s, not 0.5 s | Justified. It is the limit of HLS, and lets a date that was too recent be corrected sooner. Three tests need it. |
| Two backlog cases allowed 10 ms, not 1 ms | The permitted drift needs more than 1 ms. They now allow 4 ms. |
| A paused or 1% slow clock no longer has true dates | It follows from believing timestamps. |

## The fifth check: real hosts on separate machines

The fourth check ran on one busy machine, without power loss, and could not time P3. This one was made by a model that wrote no
product code, and it left each fix to the code's author.

### Method

Three virtual machines with 4 cores each ran all six roles, installed with the commands of the
[deployment guide](../docs/guide/deployment.md), which worked as written. The machines do not run systemd, so a script started each role under
its own user and restarted it after 1 s, and ffmpeg was copied instead of installed. A fourth machine with 8 cores ran the clients:

| Client | What it did |
|---|---|
| Six transcoded hosts | ffmpeg over RTMPS and encrypted SRT, and the host page in Chromium, each once on a clean and once on a slow uplink. Each picture showed its channel and capture time. A slow uplink alternated between 2 Mbit/s and one of: 350 to 900 kbit/s, 1 to 6% loss, or an outage of 0.5 to 4 s. |
| Further hosts | Two synthetic ladders; one channel whose key was revoked, or which was deleted, every 20 s while its old encoders kept reconnecting; and in the second run, two rungs of fragmented MP4 on a slow uplink |
| An operator | Started and ended deals on the real hosts' lasting channels throughout, and received the webhooks. |
| A recorder | Five clients per channel, over HTTP/1.1 and HTTP/2, two of which kept changing edge and rung. Every listed part was fetched at once, and again 8 to 15 s later. 200 more viewers added load. |
| The watch page | Chromium read the capture time from every displayed picture. |

The recorder and its checker share no code with the repository. To see that they can fail, a build had four defects injected: no
barrier, a hold of 1 s, no loss marks, and no history on a new timeline. They reported three. The last gives 503 forever instead of
404, which the checker had accepted; it got a rule for that, and the first run was judged again.

Each run had about 20 groups of faults in a random order, 10 to 14 s apart: kills, pauses, erased disks, drains, packet loss, and full and
one-way partitions, half of them double faults. Eight groups with real power loss followed. Four hit all three machines, and three of those
also erased one origin's disk, so that a name could be served only from a second synced copy. The last 70 s had no fault.

### Promises

| Promise | `87da2dd`, 678 s | `f9bddb6`, 719 s, with 30 ms more on the clients' round trip |
|---|---|---|
| P1: no 404 within 16 s of a listing; unchanging bytes; a segment equals its parts | Holds in 120,635 bodies | Holds in 140,139 bodies |
| P1: names survive a power loss of all machines | 4,238 fetched afterwards | 4,444 fetched afterwards |
| P2: no playlist goes back; one number has one date, duration and set of pictures | Holds in 152,710 playlists, and 22,300 parts compared across rungs | Holds in 174,539 and 26,728 |
| P3: an answer within 600 ms, with the part or a complete 503, and never stale | Holds in 148,556 requests; the longest took 450 ms. 256 at a stopped edge were not timed. | Holds in 170,504; 562 ms; 277 |
| P4: no foreign, reordered or undecodable picture, and no unmarked step over 250 ms | Holds in 261,547 frames | **Violated once** in 314,252 frames: finding 6 |
| P4: audio is not replaced | 1 silent frame | 173 silent frames, all from WHIP on the slow uplink |
| Dates are within 0.5 s | Seven sessions started 0.7 to 2.1 s too recent: finding 4 | One SRT session was up to 2.5 s too recent for its first 3 s, after a handshake of 3 s on a slow uplink. That is the [documented limit](../docs/reference/ingest.md#dates). |
| A confirmed deal is listed, and does not run after its confirmed end | Holds for 668 | Holds for 758 |
| No frame is published that was captured after a confirmed revocation | Holds for 37 | Holds for 38 |
| Each deal has its webhooks, and a failover neither starts nor ends a broadcast | Holds in 1,643 | Holds in 1,924 |
| The watch page never goes back, and resumes with the media | Holds on three pages; median latency 1.8 to 2.5 s | Holds on two pages; 1.9 and 2.7 s. The third browser reported nothing, for an unknown reason. |
| Every channel resumes without an operator | Holds | Holds |

After a power loss of all machines, a channel whose host had not returned gave 503 for its listed names until 4 to 4.5 s after the
processes had started. In the second run that was up to 3.5 s after all nodes were ready, and the target is 3 s. ffmpeg over SRT lost
about 6 s whenever its ingest node was killed, because it notices only by its own timeout.

Not checked: P5 on the reference traces, failover times under 3 s, wrong wall clocks, the restore, playback tokens, Varnish, full ladders
from a transcoder, and the systemd units.

### Findings

| | Defect | Found by | Outcome |
|---|---|---|---|
| 1 | A deal that sold out during an etcd outage of over 16 s stayed in etcd as running. The repeated request got 404, and the next new timeline listed the deal again. | Reading, and then a script | Fixed in `77624a1` |
| 2 | A host that ended its show on a new timeline without a record released the writer, with the lost timeline's window and without `EXT-X-ENDLIST`. The logic for an end was written twice. | Reading, and then a test | Fixed in `77624a1` |
| 3 | WHIP answered 200 to "End show" although no writer had committed the end within 2 s. | Reading | Fixed in `b5291a3` |
| 4 | After a slow handshake, the first frames were dated before the backlog had arrived, also on a fast uplink. | First run | Fixed in `b52a90d`. In the second run, dates on clean uplinks were within 0.28 s. |
| 5 | A record header's source delay overflowed when it was decoded. | Fuzzing | Bounded; both inputs are in the corpus. |
| 6 | An ingest node was paused for 8 s, and its WHIP host moved to another. The old session then retried until the new one's uplink had been silent for 1 s, took the channel back, and published five frames that were 8.8 s older than the previous one. | Second run | Fixed in `388a304`, except for a session that never committed a part |

The runs found neither 1 nor 2. Finding 1 needs an outage that outlasts the retention, and the first run's were all shorter, so the second
got one of 21 s. Finding 6 needed an uplink outage in the 3 s after a pause had ended, which only the slow uplinks beside the faults supplied.

The first fix of finding 6 (`806a0b4`) kept the replaced sessions in the writer's memory, and a test with a takeover in between still
failed three times of three. The second has each session say whether it has committed frames, and passes both tests. The run on separate
machines was not repeated after either.

On `806a0b4`, the same hosts and recorder ran for 133 s on one machine, through nine pauses of an ingest node or of all of a machine's
roles. P2 to P4 held in 60,360 frames. Of about 23,000 requests for media, two for parts that were 13 and 14 s old were held for 3 to 4 s
and then got 503, although the channel was being served. Both came as an SRT host returned from gaps. One retry succeeded, and the other
came after the name had expired. **The cause is unknown.**

### Fuzzing

26 targets existed. They covered RTMP with AMF and FLV, MPEG-TS, SRT, SDP, RTP and RTCP, fragmented MP4, H.264, H.265, VP8 and audio
headers, HTTP/1.1, HTTP/2, TLS records, edge requests, media playlists, the messages of encoders, the log and the fan-out tree, and traces.
This check added 14: tokens, CMCD, message framing, store files, backups, admin requests, settings, scenarios, STUN checks for a session,
ffmpeg's output, an origin's replies, the splitting of segments, and the player's two playlist parsers.
Each of these ran on one worker for 150 s, 120 s and, on `f9bddb6`, 70 s: 79 million inputs in all. Only finding 5 failed.
DTLS, SRTP and the JSON between nodes are parsed by libraries, and have no target. Neither has the TypeScript player.

### One hour with drifting clocks

`vaselka up` at `f419a40` ran for an hour on a busy machine. It had two transcoded hosts whose clocks were 0.1% fast and slow, a native one
that was 0.1% fast, and 540 transcoded broadcasts of 6 s on channels that were created and deleted. A player on each lasting channel
reported a latency under 3 s in every second, and no stall. Open files and goroutines did not grow.

| Mean per node, in MB | Minutes 10 to 20 | Minutes 50 to 60 |
|---|---|---|
| etcd's database | 0.92 | 0.99 |
| An origin's disk | 43 | 45 |
| Resident memory of an ingest node, origin, relay and router | 46, 67, 61, 85 | 47, 67, 62, 85 |
| Resident memory of an edge, whose heap target was flat | 140 | 153 |
| Resident memory of a control node, and its heap target | 67, 33 | 73, 38 |

The control nodes' heap was still growing at the end. It was not profiled; Raft's log in memory is one possible cause.

### The checker's exemptions

| Exemption | Verdict |
|---|---|
| Silent audio | **It hid violations.** A run passed if all audio became silence, or the track vanished. More than ten parts in a row without the tone now fail. |
| A 404 without a known cause | **It hid violations.** One for a plain or multivariant playlist of a broadcast that continues was only listed, and now fails. |
| A channel that never resumes; frames lost in a lossless fault | **Neither changed the exit status.** Both do since `ad6bbfd`. |
| TCP's backoff | Sound. It applies to one connection that had a request in the partition, and ends with its first response. |
| A later slow part counts towards the last fault | It overstates recoveries. Where faults overlap, it can charge an outage to one with a higher limit; it affects no rule of P1 to P4. |
| Staleness counts from the request | It would accept a playlist that was fresh then, but written after a pause of the edge. A client cannot tell that from a delay in the network, so only the edge's own tests cover it. |
| A stopped edge | It also covers an edge that is throttled, or whose packets are delayed. P3 assumes CPU time, and counts from the arrival. |
| A 404 after 16 s without a new part | It counts as a channel that is not broadcasting, so a wrong one late in a long outage would pass. Left as it is. |

### Changed tests

| Change | Verdict |
|---|---|
| The edge's memory test requires 64 MiB of media, not 128 | With eviction removed, the test failed in both of two runs. On a slower machine it could pass, but a unit test covers the budget. |
| The tolerances of the admission tests | No commit loosens one, so their first values are unknown. As they stand, they are 0.1 to 10%, and the widest still separates 6,850 admitted viewers from the 11,600 offered. |
| The log's simulation and tests in `7b83663` | Sound. The exemption for an ended state comes with stricter rules for reverted and new timelines, and the mutation is still detected. |
| The boot ID in `87fa697` | Stricter: the test now waits for all three stores. |
| Refused connections no longer count towards a player's 18 a minute | Looser, by design. They have their own limit of 3 a second, and all viewers now return to a restarted edge within 1 s. |
| A store may have 16 files, not 12 | It follows from the longer retention. |
