# Placement: each writer chooses its own stores

## Problem

2,000 channels need three stores each, on distinct machines and in distinct zones, on disks that hold about 100
channels. A takeover has tens of milliseconds to choose, and 700 may run at once.

## Who decides

| Option | Verdict (on paper) |
|---|---|
| A controller | One more round trip, and one more node that must be alive, in every takeover |
| Rendezvous hashing alone | It ignores load: with 100 channels per node on average, the fullest of 60 has about 125. |
| **The writer, from load counts** (chosen) | Every origin already watches every log state, so it can count each node's channels with no further traffic and milliseconds of lag. |

The count ignores bitrate. Measured bytes would lag by seconds, and all 700 takeovers would see the same idle node.

## Herding

Even milliseconds of lag let simultaneous placements pick the same node, so each adds a random term to the load. In
`TestPlacementSpreadsZonesAndBalancesLoad`, 60 nodes place 33 channels each, in rounds without seeing each other. The
mean is 99 channels per node.

| Random term, besides 10% of the load | Channels per node |
|---|---|
| Up to 1 | 95 to 112 |
| Up to 1 + peers/16 | 95 to 117 |
| Up to 1 + peers/8 | 96 to 106 |
| **Up to 1 + peers/4** | 96 to 103 |

The term is a hash of the channel and the peer, so a writer that evaluates a move and then makes it gets the same
answer. A current member has a 10% discount. One function therefore serves first placement, takeover, repair and
rebalancing, and rebalancing ends: `BenchmarkZoneLoss` with 2,000 channels shows no etcd write in the steady state.

## How many peers to know

The first version (d8c5bb6) pinged every origin four times a second, so that any of them could be chosen at once. At
240 origins that is about 2,500 messages per second and node (calculated). A node now monitors six peers per zone, in
the rendezvous order of its own name, two that have clearly less load, and the members of its own channels. The balance
in the test above stayed at 96 to 103.

The cost is that a successor usually has no connection to the old members. It opens them while the intent is being
written. It also has no overdue ping to a paused writer, so it waits the full 120 ms for its query.

## Two stores are allowed

After a zone loss, three copies of everything would need 150% of the remaining disks' usual load. The third store is
therefore optional: it must be healthy and below its capacity, and none is added for 30 s after one has fallen behind.
A generation of two commits at the pace of the slower store, and needs a takeover when either fails.

## A rate for the cluster, not for the node

Changes that are not urgent were first limited to 10 per second on each node. With 60 origins, 60 routers and 500
channels, the loss of a zone then caused about 55 new generations per second for 40 s. Each is two etcd writes that go
to all 120 watchers. The two surviving 2-core control machines ran at 80 to 96% CPU, etcd writes took 300 to 600 ms, and
each change stopped its channel for that long, so the repair hurt viewers more than the fault. A node now waits 50 ms
per origin in the cluster after each such change, and at least 2 s after an etcd write that took over 100 ms.

## Loads from pongs

Origins [no longer watch every log state](zone-loss.md), so a peer's load now comes with its pongs, up to 250 ms late, and
a node adds its own placements in between. The two extra peers with little load are gone, since nothing is known about a
peer that is not pinged. A new origin is among the six candidates of about 18 others, which fill it. The cluster's rate
went from 20 to 50 changes a second, and neither a drain nor the removal of a dead store waits for it.

## A collapse with no fault

300 synchronized channels on 6 origins made thousands of takeovers a minute, and one run in four never recovered. There
were two causes.

**Placement had no stable state near the capacity.** A third store was added below 120 and removed above it, by writers
that all saw the same 250 ms old load. This needs no CPU shortage: in virtual time without records, these are the writes to
etcd from 40 to 60 s after the start.

| Origins, channels, capacity | Before | After the band and the draw |
|---|---|---|
| 6, 300, 120 | 2,366 | 0 |
| 6, 300, 150 | 1,360 | 0 |
| 6, 300, 100 | 620 | 2, and 0 after 60 s |
| 6, 300, 200 | 0 | 0 |
| 4, 152, 120 | 978 | 0 |

The band is 90 to 100% of the capacity. A small capacity has no band, so a writer also draws whether to act, with the needed
changes over the possible ones as its probability. Permits from the store would be exact, but need a protocol (on paper).

**Repair fed the overload.** In one collapsed run a channel went through six generations in 10 s without a commit. Each new
generation discards the records in flight and sends up to 16 again, and 120 channels of those exceed a store's 256 MiB
queue, whose overflow counts as a failed disk (calculated; the overflow counter was not read). Waiting writers now share 128
records. Timeouts followed the latest median round trip, which is small whenever the peers have just run; they now follow
each peer's second highest of 3 s. The highest would let one pause slow the next failover.

| Takeovers of 267 simulated channels, in 20 s of slowness and 10 s after | Slow network, disks and etcd | A tenth of the CPU |
|---|---|---|
| Before | 736 | 1,741 |
| Token bucket, shared window and high round trips (not measured apart) | 501 | 343 |
| Referrals that a handover did not end are ignored | 422 | |
| No optional change while round trips are slow, and a slow disk stays if the writer's is slow too | 362 | 316 |
| Third stores return after 10 s instead of 30, which had kept them out of the count | 436 | |
| A spare keeps a round trip of records in flight | 346 | 312 |

## One token bucket

Eleven durations limited repairs: per writer, per node, per cluster, after a slow write, after a zone's loss and its return.
One bucket with a reserve per priority replaces them, and the three events only lower its level.

A zone loss made three takeovers per lost writer, because removing a dead store was one too: two writes, and a stop for the
second. Once the other two members have every committed record, the writer now stops counting the third and removes it from the
same generation. Any one report then determines the end. The simulation detects the removal of that condition.

| `many-channels.yaml`, three alternating runs on 14 cores | Store replacements from the start | Takeovers in the 75 s | Deal reach, worst second |
|---|---|---|---|
| Before | 4,808; 3,439; 230 | 513; 3,334; 128 | 90.1 to 97.4% |
| After | 0; 0; 5 | 0; 0; 5 | 98.2 to 98.3% |

Six fault scenarios of each version, run all at once, saturated the machine and were invalid. The new version made 101 to 161
takeovers against 65 to 242, and had the lower deal reach in each. Its player and edge had
changed too, and the cause was not found.

Of five later runs in a row, the first made 181 takeovers, with a deal reach of 83.9% and 3.9% in its worst second. The others made
0 to 2. The first run on a new virtual machine also took the old version 38 s longer, so first-touch page faults are the guess.

That guess was tested later at 43% of the size: 130 channels and 1,500 viewers on three origins, four runs each on two new machines with
8 cores. All eight starved their load generator, so they explain and do not measure.

- One core fills untouched memory at 220 MB/s there, and memory that was freed before at 410 to 560 MB/s.
- With files in memory, the stores need 460 MB/s of new pages until they recycle their files, and the full scenario twice that (calculated).
  The kernel used 2.7 to 4.9 cores at the peak of that time, against about 1.4 afterwards.
- All 358 takeovers of the measured periods replaced a store that had fallen behind, and none moved a writer. They came in the first 40 s, but for
  one burst while the host withheld 0.9 cores.
- The first run made 68 on the untouched machine, and 19 on the one whose memory had been filled once.

That points to the test's memory file system, though no run on a disk has confirmed it. A store on a disk writes with `O_DIRECT`, and touches no new page.

## Two stores in one zone

After a zone returned, channels kept two stores in one zone for 7 to 25 s, and losing that zone then ended the timeline. The guess
was that moves ignored zones. In the logs of two channels through twelve zone losses, no move had left a zone whose store was running. There were four other causes.

1. Six origins lose only two with a zone, which is no mass failure, so the third store was replaced in a surviving zone.
2. The move back was subject to the draw, whose probability followed the difference in load. Once the returned origins had filled, it was
   1 in 15 per second. In virtual time, the last channel moved after 22 s with six origins, and had not after 25 s with nine. A move that
   adds a zone now counts the free capacity instead.
3. A returning zone emptied the token bucket, which also postponed the removal of its dead stores. The simulation lost a timeline that way.
   Only the returned origins now wait.
4. The two stores in one zone were a quorum.

The last is the root, since the others only set how long the state lasts.

| Option | Verdict |
|---|---|
| Never two stores in one zone | On paper: two stores survive a zone, but a cluster of two zones would never have three copies. |
| Move back at once | On paper: it does nothing while the zone is down, and stopped channels for 0.3 to 0.8 s [when it was tried](zone-loss.md#repair). |
| **Every commit needs the one store outside the writer's zone** | Its report alone ends the generation. If it fails, the channel waits 300 ms for a replacement, as with two stores. |

Twelve zone losses in `zone-return.yaml` lost 30 frames before, and none after.

An origin above its capacity at first lost third copies even if no other had room. It [now keeps them](bugs/loss-16-origin-over-capacity.md).

## Six runs on a contended host

`many-channels.yaml` ran six times in a row at c46a343, on a new virtual machine with 32 cores that ran nothing else. The servers had 14 cores,
the load generator 18, and files were in memory. The goal was five healthy runs. The host withheld so much CPU time that none was valid.

| Run | Cores waiting for the host | Stolen | Generator's p99 timer delay | Store replacements from the start | Takeovers in the 75 s | Deal reach; worst second | Checker |
|---|--:|--:|--:|--:|--:|---|---|
| 1 | 13.4 | | | 1,387 | | A channel did not start; commits took 32.8 s | |
| 2 | 11.0 | | | 2,089 | | A channel did not start; commits took 4.0 s | |
| 3 | 15.6 | 53.7% | 1,210 ms | 1,567 | 1,337 | 0.14%; 0% | P3: 221 late answers, and 20,678 by the edges' count. P4: 2 wrong dates. |
| 4 | 5.0 | 17.9% | 35 ms | 0 | 0 | 98.49%; 97.70% | No violation |
| 5 | 3.7 | 13.1% | 26 ms | 11 | 10 | 98.60%; 98.01% | No violation |
| 6 | 3.9 | 13.7% | 419 ms | 38 | 38 | 98.19%; 97.14% | P3: 4 late answers, and none by the edges' count |

The load generator of run 3 also ran out of file descriptors. The histories were not kept, and the cause of its wrong dates was [found later](#shared-slowness).
The first three runs show that stores are still replaced by the thousand when CPU time is this short. Whether that prolongs the shortage was not measured.
Run 2 failed as the first did, so these runs neither confirm nor refute the guess about first-touch page faults.

## Shared slowness

The storm was reproduced at a fifth of the size: 60 synchronized channels and 120 viewers, with six origins of the default capacity, on four cores. For 45 s, every process was
stopped and continued independently, for 55% of the time. Stops were uniform in the logarithm, from a thirtieth of the longest.

The wrong dates appeared at once, and were the product's: [a queue that outlasts a takeover](capture-time.md#what-went-wrong). The takeovers had four causes.

1. A peer's second highest round trip of 3 s does not predict its next one when stops are irregular, and long stops give few samples.
2. Between two stops the cluster looked healthy, so writers added third stores, balanced load, and handed channels to whichever peer had just run.
3. A slow disk was replaced by one that had not yet been slow.
4. A node took its own pause for its peers' silence, in the messages that it handled before its first tick. A link's silence of 1.5 s also counted as a refused connection.

The simulation had missed them, because its slowness was regular. It now has two irregular kinds. These are the takeovers of 283 channels in 20 s of slowness and
10 s after, and each row includes those above it:

| Change | Irregular stops | Irregularly slow disks | Slow network, disks and etcd | A tenth of the CPU |
|---|--:|--:|--:|--:|
| Before | 1,726 | 1,086 | 412 | 332 |
| No optional change or handover for 10 s after most peers have had three high round trips | 1,442 | 1,086 | 314 | 201 |
| Timeouts then follow the highest round trip | 1,431 | 1,086 | 310 | 199 |
| That value decays over 3 s | 1,139 | 1,086 | 305 | 199 |
| Up to 4 s is added instead of 2 | 1,151 | 1,086 | 260 | 199 |
| Slow members stay while over a third of the disks are slow (`1cf7895`) | 1,153 | 209 | 257 | 199 |
| The sign is three delays that began 500 ms apart, at any peers; the longest holds for 10 s; up to 2 s again | 874 | 209 | 286 | 228 |
| They need only begin at different pings | 744 | 209 | 276 | 212 |
| A node's own pause counts before its next tick | 732 | 209 | 276 | 175 |
| The three delays may span 5 s instead of 3 | 666 | 209 | 276 | 170 |
| The longest delay counts only while a peer is silent or no eligible writer, and a slow peer is chosen last | **564** | **213** | **240** | **168** |
| Of those, after the first 5 s | 32 | 18 | 32 | 2 |

The wrong guess was that the timeouts were too short. Raising them changed little, because the overload was recognized too late. What remains is its onset:
the first stop of a writer is a fault that must be repaired within 800 ms, and nothing shows that more will follow.

The last two rules come from `unreachable-writer.yaml`. One slow node sees all of its peers as slow, and kept its timeouts raised for 15 s after its own recovery. The other
writers also added that node as a third store for its zone, and replaced it as failed, once a second.

Before those two rules, pairs of runs on real processes ran at the same time on the two halves of an idle machine. The load generator was stopped too, so these runs count events and are invalid as timings.
Every run has late answers, because edges were stopped.

| Longest stop | Takeovers in the 75 s: before, after | Of those, from the 7th to the last second of stops | Wrong dates | Deal reach |
|---|---|---|---|---|
| 1.5 s | 166, 111 | Not counted, 2 | 0, 0 | 33.8%, 32.4% |
| 3 s | 515, 153 | 178, 21 | 30, 0 | 32.1%, 32.6% |
| 3 s | 465, 96 | 189, 20 | 22, 0 | 35.9%, 38.5% |

The final code repeated the second row once, on a busy machine: 54 takeovers, none of which moved a writer, and no wrong date.

Deal reach did not change, so at this size the takeovers did not prolong the shortage. The price is that a node which is paused or cut off within 10 s of an overload is replaced up to 6 s later.
Single faults that are 3 s apart do not count as one: in `origin-pause.yaml`, the longest interval between parts was 570 ms.

A valid full-size run on an idle machine, before these changes, made 469 takeovers with a deal reach of 80.7%. All replaced stores, and all came in the first 45 s, in which the
origins' heaps grow towards 20 GB. That is 20 s longer than their files grow, so the heap's page faults are a suspect too. [It is now under a third of that size](retention.md#the-writers-memory) per channel.

### Faults in turn are no overload

The full set of fault scenarios then found a cost that the simulation had not. `ingest.yaml` slows one writer, and 2.5 s after that has ended, the next. Two of
four origins had been slow within 3 s, so every origin declared an overload and declined to take over. The second writer kept its channels, which lost 194 frames.

Peers now count together only if the periods from their first to their last slow round trip overlap. One run each, first on four cores and then on eight:

| | Before | After |
|---|--:|--:|
| `ingest.yaml`, writer slowed by 200 ms: longest part interval; frames lost | 1,756 ms; 194 | 600 ms; 0 |
| `unreachable-writer.yaml`, writer slowed by 450 ms | 1,988 ms; 34 | 444 ms; 0 |
| `writer-partition.yaml`: longest part interval | 1,043 ms | 734 ms |
| Simulated irregular stops: takeovers | 564 | 609 |

## Twelve runs on an idle host

`many-channels.yaml` ran six times in a row on each of two new virtual machines with 32 cores, before the rule above. No run had a violation.

| Machine and commits | Run | Generator's p99 timer delay | Takeovers in the 75 s | Deal reach; worst second |
|---|---|--:|--:|---|
| Untouched memory, 8 workers; b52a90d and ad6bbfd | 1 | 11 ms | 88, of which 70 in the first 20 s | 92.62%; 50.71% |
| | 2, 3 | 55 and 48 ms, invalid | 0, 0 | 98.60% and 98.65%; 98.01% |
| | 4, 5, 6 | 9 to 11 ms | 1, 0, 2 | 98.63 to 98.67%; 98.13% |
| 70 GB written and freed first, 16 workers; 4909867 and df4ac39 | 1 to 6 | 10 to 11 ms | 0, 0, 1, 0, 3, 0 | 98.80 to 98.82%; 97.77% |

Thirty processes needed 33 s to write those 70 GB for the first time, and 15 s for the second. With that done, the first run was as healthy as the others. That supports
the guess that a machine's first run suffers from the hypervisor's page faults, which make all disks slow together, although the workers and the commit changed too.

## The resulting rules

This is the state at `27bc0500`.

An origin considers the cluster overloaded for 10 s after it has seen any of these signs:

- Round trips of over 200 ms to more than a third of the origins that it monitors, in at least three delays that began at different
  times and ended within 5 s. A single pause or partition delays many round trips too, but they all begin together.
- Degraded disks on at least two origins, on more than a third of all, and on more than two thirds of those that have work.
- A running third store that is 64 records behind. That store gets only the capacity that the first two leave, and is then dropped.

During an overload, the origin adds twice the longest delay to its timeouts, up to 2 s, unless every peer reports that it is unaffected. It keeps stores that are only slow, adds no
third copies, balances no load, and is not offered the channels of a slow writer. A refused connection or a failed write is still
acted on at once, but a node that is paused or cut off during an overload takes up to 6 s longer to replace.
An origin that is itself paused for over 200 ms restarts its timeouts, up to 16 times each.

The origin that an encoder reaches first becomes the writer, and chooses the other stores. It prefers healthy peers, then
those that add a zone, then those that store fewer channels. It considers six peers per zone, so its connections do not
grow with the cluster. A store moves within its zone when another peer there has about 10% less load. A channel leaves a
zone only if its store there fails or drains, and no other origin in the zone can replace it.

| If an origin | Then |
|---|---|
| Stores 90% of its capacity | It takes no further third copy. |
| Stores more than its capacity | Its copies move to origins with room in the same zone, or in a zone that the channel lacks. A copy that no other can take stays. |
| Writes half as many channels as its capacity, or has needed over 200 ms for every commit for 2 s | It passes new broadcasts to another origin. If all are full, the host is refused with `at_capacity`. A takeover is never refused. |

Each origin limits the rate at which it changes the writers and stores of its channels. Channels that cannot commit or be watched come
first, together with drains. Replacing failed stores comes next. Adding third copies and balancing load come last, at 50 changes a
second in the whole cluster.

## Further measurements

These were the current figures at `27bc0500`.

| Quantity | Figure | Method |
|---|---|---|
| 300 synchronized channels and 5,000 TLS viewers, 6 origins | Six valid runs in a row: 0 to 3 takeovers in 75 s, and a deal reach of 98.8%. On a new virtual machine whose memory had never been written, the first run had **88 takeovers and 92.6%**. | `scenarios/many-channels.yaml` with `--workers 16`, servers on 14 cores of an idle machine, files in memory; each run |
| 60 synchronized channels on 6 origins, with every process stopped irregularly for 55% of 45 s | 96 to 153 takeovers in 75 s, mostly in the first seconds of the stops and in the rebalancing after them. No violation of P1, P2 or P4; stopped edges answer late. | Three runs on four cores. They are invalid as timings, because the load generator was stopped too. |
