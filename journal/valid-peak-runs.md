# Valid runs at peak

## Problem

No run on 250 machines was valid: 21 to 90% of the viewers were on load generators whose p99 timer delay exceeded 20 ms. Such a
run cannot tell the servers' limit from the generators'. Each run below is of 18 virtual machines with 8 cores, at the density of
250. Every row is another cluster, and clusters differ more than most changes do, so no row isolates one change. The evidence for
each is in the list after the table.

| Layout, cumulative | Late viewers at 12,000 per machine, 360p | At 8,000, full mix | At 4,000, TLS |
|---|---|---|---|
| Nodes and viewers on four cores each; two processes with two loops; synthetic speed test | 56% (15 machines' results) | | |
| One process pinned to each core; phases by channel number; [longer lookahead](load-generator.md#timer-runs-and-the-cost-of-a-part) | 35% | | 1.5% |
| Cores with few interrupts; shares in proportion to a calibration; no admission flag | 28% | 0% | |
| No share above the median's; edges at `nice 5` | 10.5% | 1.5% | 0% |
| **Square root of the calibration; no garbage collection in generators** | 9.9%; at 10,000, 1.2% | 0% | 0% |

## What each run showed

- **Loops piled up.** On one late machine, two viewer cores were 100% busy and the other two 72%. We take this for Linux ending its
  search for an idle core on a busy machine. `LockOSThread` would pin a loop, but the runtime preempts it every 10 ms, and a locked
  goroutine then needs a second thread to resume. A process per core needs neither. It parses each playlist four times per machine.
- **The popular channels were synchronized by mistake.** A channel's phase came from its index within its machine, and each machine's
  first channel is one of the most popular. Earlier runs therefore had larger bursts than their scenario described.
- **One core takes the network's interrupts.** Its shard was the only late one of four on six machines.
- **The speed test ranked machines wrongly.** In the first run, its speed times the cost of a part was constant within 17%, and we
  kept it. In the second, two machines of equal speed cost 47 and 63 µs per part, and the slower one collapsed. The test never slept, and
  hosts took two to three times as much from the nodes' cores, which sleep often, as from the viewers'.
- **A calibration with real viewers overshoots.** Its fastest machine got 17,500 viewers, and then its host became busy. In two runs,
  a factor of 1.55 and of 2 in the calibration was one of 1.2 and of 1.4 at peak, hence the square root and the cap.
- **Garbage collection.** A generator allocates 1 MB a second per channel, so all four collected every 15 to 20 s, each with three
  threads on its one core. Machines had episodes of 1 to 2 s with delivery delays near 900 ms. With a heap for the whole run, p99 at the peak of
  8,000 viewers went from 377 and 409 ms to 160 ms. A fix to the generator's send times arrived in the same run.
- **`nice` for edges** had no clear effect: the median takeover ended after 291 and 370 ms without it, and 254 to 312 ms with it.

The fourth row's runs had a player that believed those send times, so their deal reach (81 to 92%) says nothing.

## What limits 12,000 viewers per machine

At peak, generators use 2.7 cores, edges 1.9, the other nodes and the encoders 0.6, and the network tunnel about 0.7. Delivery p99 is
then 122 ms. The loss makes 4,000 viewers per machine connect twice within 200 ms, on machines that are 60 to 90% busy. On the busier ones,
an edge takes the cost of that storm for a loss of capacity: in the third row's run, one edge's limit fell from 6,080 to 3,819 viewers,
and was 7,257 seven seconds later. It refuses viewers meanwhile, and they retry. In the last run that made 80,000 refusals, and cost 1.9
points of deal reach for 5 s.

## The size of the results

A machine's results were 144 to 300 kB, and the largest run could collect 263 kB per machine. They are now 87 to 195 kB. The viewers'
metrics of a machine's processes are merged before they leave it, fields that only shared links report are dropped, and the
histories are compressed again. A shard keeps only what decides validity.

## Subscriptions

With the calibration, runs start with more subscriptions: about 430 at the peak over TLS, against 303 without it and with an earlier
admission. Its fast joins probably grow the sets of small channels, which routers keep for 30 s. The return of the zone then adds
3 to 7%, but that does not confirm the [change to the router](routing.md#the-largest-channels-move-first), for which only the simulation speaks.
