# Many machines, after the redesigns of admission, fan-out and the log

## Question

Since `219071b`, nothing has run on more than one machine. Several changes behave differently there: a link's round trip selects its connections and timeouts,
an edge watches its network interface, witnesses are on other machines, and heartbeats are per pair of nodes. Loopback cannot show whether they
cost deal reach or failover time on a real network with a round trip of 3 ms.

The smallest test is `bench machine` on nine machines with three control machines, at the density of 250, alternating with `219071b` on the same machines.

## First answer

`23f517bb` and `219071b` each ran `2m` and `1m-tls` once, scaled by 9/250, alternately. **All four runs were invalid:** hosts withheld 1 to 61% of the machines' CPU time, and more in the first
two runs of the new code than of the old. They are no measurement, but they agree on a direction.

| Run | Deal reach | kbit/s | Delivery p50 | Commit p50; p99 | Frames lost | Reach on the worst machine, with its stolen share |
|---|--:|--:|--:|--:|--:|--:|
| `2m`, new | 86.5% | 1,105 | 114 ms | 30; 800 ms | 102 | 27%, 61% |
| `2m`, `219071b` | 92.3% | 1,684 | 46 ms | 15; 200 ms | 0 | 78%, 57% |
| `1m-tls`, new | 89.5% | 1,661 | 113 ms | 30; 800 ms | 54 | 51%, 53% |
| `1m-tls`, `219071b` | 93.8% | 1,923 | 70 ms | 15; 200 ms | 0 | 91%, 51% |

P1, P2 and P4 held, and the cluster formed and survived its zone's loss. The logs showed one cause of the difference. The origin on the worst machine reported a queue delay, so its peers
kept it as a writer. It suspended 16 channels beside eight origins that had CPU time, and kept its most watched ones, whose viewers were on every machine.
Shedding assumed that load causes a shortage, so that fewer channels cure it. A host that withholds CPU time does so whatever the load.

## An origin that is starved alone

It now offers its channels, the most watched first, once most of its peers have reported spare CPU time after its shortage began. In the simulation, one origin of six gets half of its need (four seeds):

| Share of the time in which its channels play | First 4 s | Next 6 s | Next 6 s |
|---|--:|--:|--:|
| Offer only suspended channels, after 2 s, 2% at a time | 46 to 53% | 62 to 75% | 91 to 98% |
| **Offer all, when starved alone** | 72 to 84% | 98 to 100% | 100% |

A shortage that all origins share still moves no channel (12 seeds).

The first version asked for two thirds of the peers, and stopped once the node's own delay had fallen. On real processes, three suspended channels then stayed behind for 6 s.
It now asks for a majority, since the two peers that take channels are busy for a moment, and continues while any channel is suspended.

`scenarios/faults/starved-origin.yaml` ran on a busy machine, three times each:

| Deal reach; longest interval between parts | Without the change | With it |
|---|---|---|
| Half of the need, on the same commit, side by side | 96.9, 90.4, 98.8%; 4.1, 10.6, 3.0 s | 99.0, 97.9, 98.4%; 0.6, 2.1, 0.9 s. One run lost 126 frames. |
| Half and then a fifth, alternating with `0e54f5dc` | 94.2, 93.3, 99.1%; 0.4 s, and then 8.7, 8.8, 0.9 s | 97.6, 96.0, 98.2%; 2.5, 4.5, 2.2 s, and then 0.7 to 1.0 s |

The second row's half is not the same shortage: `0e54f5dc` needs more CPU time, and saves it when it batches under load, so it hardly notices. The quota is about 0.03 cores,
so a handover's own work stops the origin for up to 2 s, and its encoder waits that long. That cost remains.

Offers went to every responsive peer. After a pause of its own, though, a node with a queue delay counts even a peer that has never answered as responsive, so a starved origin
offered channels to other regions. Only monitored peers now get offers.

The simulation also ran for 60 s with and without the rule (138 channels, one seed). Where the peers had 15 to 30% of spare CPU time, or a zone was lost, the results were identical.
An origin with 0.3 of its need for 0.6 s in every 4 s caused 441 takeovers instead of 803. When 1.5 s of that moved from origin to origin, there were 877 instead of 694, and channels played for 90% of the time either way.

The edges' share of the difference on nine machines is not explained, and the comparison has not been repeated.

## Second answer

`d5d69812`, which has that change and a new admission, alternated twice more with `219071b` on nine new machines, with `1m-tls`. Only the first run was valid.

| Run | Deal reach | Worst second | kbit/s | Late answers | The two worst machines: stolen share, reach |
|---|--:|--:|--:|--:|---|
| `219071b` | 94.3% | 93.0% | 2,408 | 966 | 25%, 94.1%; 20%, 94.4% |
| New | 91.8% | 85.2% | 2,376 | 27,299 | 55%, 89.8%; 33%, 79.6% |
| `219071b` | 94.0% | 88.2% | 2,119 | 4,999 | 48%, 93.4%; 46%, 92.1% |
| New | 92.1% | 85.3% | 2,353 | 13,741 | 53%, 71.5%; 35%, 92.3% |

The new code lost no frame now, and its origins used 22% less CPU time. **It still had less deal reach, in all four pairs.** Machines that kept their CPU time had up to 1.8 points less, at a higher bitrate, and most of the
loss was on those that lost a third or more. Their edges refused more viewers and answered late more often. Three untested guesses: the handshake threads' lower priority starves them there, the
admission keeps too much bitrate, or the 1 ms of timer slack adds up. An edge that is stopped for half of the time on one machine should show which.

## The density of 3,000,000 viewers

**Question.** Do 18 machines carry 12,000 viewers each through the loss of a zone, in a valid run? One machine cannot show the spread between hosts, which decided every earlier run.
Only a pass justifies 250 machines. Each cluster runs `3m` scaled by 18/250, alternately with `219071b`.

**They do not, so 250 machines were not used.** The table has every run, in order, on three clusters. All are cleartext unless they say TLS. "Late viewers" are those whose generator had a p99 timer delay
above 20 ms, and a valid run has at most 5%. `65990e6a` and all later commits have [the fix for starved edges](starved-edges.md), and `21552792` also the longer hold that was dropped. Runs with a star were judged with
[the skipping of timers](load-generator.md#a-timer-that-finds-queued-input), which understates late viewers.

| Viewers per machine | Commit | Late viewers | Deal reach; worst second | kbit/s | Late answers | Worst machine's stolen share |
|---|---|--:|--:|--:|--:|--:|
| First cluster: 12,000 | `27bc0500` | 75% | 81.5; 67.6% | 812 | 575,608 | 66% |
| | `219071b` | 39% | 86.6; 76.8% | 988 | 412,677 | 55% |
| 8,000 | `27bc0500` | 25% | 91.5; 86.3% | 2,007 | 186,322 | 51% |
| | `219071b` | 18% | 93.8; 90.7% | 1,761 | 95,327 | 46% |
| | `27bc0500`, timer slack of 50 µs | 28% | 93.1; 89.8% | 2,003 | 124,064 | 37% |
| Second cluster: 12,000 | `65990e6a`\* | 26% | 87.8; 82.3% | 981 | 263,588 | 63% |
| | `219071b` | 28% | 86.3; 78.6% | 845 | 353,200 | 62% |
| | `21552792`\* | 38% | 84.8; 77.5% | 816 | 418,546 | 60% |
| 8,000 | `65990e6a`\* | 11% | 93.1; 88.5% | 2,010 | 57,383 | 66% |
| | `219071b` | 31% | 91.9; 86.9% | 1,699 | 165,909 | 60% |
| | `21552792`\* | 10% | 93.6; 90.9% | 1,948 | 54,262 | 63% |
| 4,000 | `65990e6a`\* | 15% | 94.3; 93.5% | 2,611 | 12,598 | 61% |
| The 18 least stolen of 54: 8,000 | `4ee43567`\* | 7% | 90.8; 88.6% | 2,455 | 101,501 | 55% |
| The same, with that machine replaced | `4ee43567`\* | 15% | 92.0; 88.1% | 2,614 | 48,876 | 13% |
| 6,000 | `4ee43567`\* | **2%, valid** | 94.5; 94.3% | 2,942 | 449 | 33% |
| | `219071b` | **0%, valid** | 94.5; 94.3% | 2,767 | 386 | 18% |
| 12,000 | `4ee43567`\* | 24% | 88.1; 82.3% | 1,409 | 197,245 | 38% |
| 6,000 | `8952bc92`\* | 18% | 92.9; 89.4% | 2,434 | 76,576 | 41% |
| | `219071b` | 9% | 93.6; 91.9% | 2,547 | 39,909 | 35% |
| | `8952bc92`\* | 20% | 93.0; 91.0% | 2,471 | 60,522 | 34% |
| | `219071b` | 12% | 92.9; 91.1% | 2,302 | 69,369 | 42% |
| The same, with their worst machine replaced | `2cb3ed66` | 5.2% | 94.3; 93.1% | 2,565 | 1,575 | 35% |
| 4,000, TLS | `2cb3ed66` | 5.7% | 93.1; 86.9% | 2,614 | 12,548 | 38% |
| | `219071b` | **3%, valid** | 92.8; 88.8% | 2,260 | 11,402 | 61% |

No run broke P1, P2 or P4, or lost a recorded frame.

- **Before the fix,** the new code lost 2 and 5 points against `219071b`. After it, six pairs differ by +1.4, +1.2, 0.0, -0.7, +0.2 and +0.3 points, at 4% less to 18% more bitrate. That is parity, and no gain.
- **Delivery is slower.** In the valid pair, p99 was 241 ms at peak and 665 after the loss, against 186 and 298. The likely cause is that a starved worker answers `busy` after 100 ms, and its player pauses.
- **One machine decides a run.** Its viewers cannot leave it, and a host's load changes within minutes: one of the two quietest machines of 54 lost 55% in the next run. Selecting machines therefore helped for only a few runs.
  Another lost only 6%, but took twice the usual CPU time for the same work. Its generators nearly filled their four cores at 5,500 viewers, and the calibration had given it 9,850.
- **Quiet machines do not carry 12,000 either.** Those that lost 3 to 6% were 73 to 86% busy, and had a delivery p99 of 0.9 s or more. Over all machines, generators took 2.8 cores each, and edges 2.0.

## 20,000 channels

**Question.** Do etcd, the routers and the takeovers hold with 20,000 channels, a third of which lose their writer at once? One machine has the CPU time for under 5,000.
At 0.007 cores for each channel's origins and encoder, and half as much again in reserve for the loss, that takes 54 machines.

**They were too few.** Hosts withheld about a fifth of the CPU time on average, and up to 55%. Both runs of `4ee43567` were invalid, and had three control machines.

| Channels; viewers | Before the loss | After it | Control nodes |
|---|---|---|---|
| 20,000; 27,000 | On most machines 60 to 85% of the viewers played. Some channels never started. | At most 26% played after 15 s, and at most 56% after 30 s. | 5.5 cores together, and 350,000 writes in three minutes |
| 8,000; 16,000 | Deal reach 89.8% | 71.0% for 5 s, and then about 81%. The run lost 1,716 recorded frames, behind marks. | 3.8 cores, 143,000 writes and a database of 420 MB in two minutes |

The results of the first were too large to collect, so it has only the machines' progress lines and no verdict. The second broke none of P1, P2 and P4.

- The origin that we examined suspended channels at 1.2 cores, on a machine that was 60% busy. We take its queue delay to be waits for the host, and did not profile it.
- Starved origins hand over their channels, and on such hosts that never ends: 8,431 takeovers, where the zone's loss explains 2,700. Each is several writes to etcd.
- In both runs, the control node that returned empty was not ready after 18 s. It copied the database twice, for 4 to 10 s each time. Whether it would have become ready is unknown.
