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

## 20,000 channels

**Question.** Do etcd, the routers and the takeovers hold with 20,000 channels, a third of which lose their writer at once? One machine has the CPU time for under 5,000.
At 0.007 cores for each channel's origins and encoder, and half as much again in reserve for the loss, that takes 54 machines.
