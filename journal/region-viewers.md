# Viewers in regions

## Problem

A viewer's primary, backup and router were in one region, and a relay's only source was the writer. So a region's loss ended its viewers' playback, and one failed link ended a channel
for a whole region. Benchmarks could show neither, because viewers crossed no link.

## Where a viewer goes

| Option | Verdict |
|---|---|
| Put the backup into another region | Not built. Every failure of one edge would send its viewers 80 to 250 ms away, and they stay if the primary does not return. |
| Give the player a list of routers | Not built. It adds two handshakes and a round trip to a far router, and does nothing for stock players. |
| **List a third edge in another region** | Chosen. It costs five lines of the multivariant playlist, and no request until it is needed. |

The third edge is in the nearest region, by the kernel's round trip on the router's connections for load reports. With 50% spare capacity that region can take only half of
the viewers, so the router draws the next one for the share that does not fit.

The player attempts it 300 ms and a handshake after the other two. The risk is the viewer's own outage, after which that attempt's SYN can be the first to pass. A completed
handshake with only the third edge therefore starts another attempt on the primary, which wins within the usual delay of a backup. The first version did that after any contact with the
third edge. With paused edges, which accept connections, the further attempts then closed the third edge's connection just before its answer.

`503 not-ready` does not lead to the third edge: a silent host would otherwise make every viewer connect across regions.

A router that is cut off hears no edge of other regions, and so ranked them last, behind its own stale edges. Silence of two other regions now means that it is the one cut off.
One silent region proves nothing, so a cluster of two regions relies on the players.

## A failed link

Edges already fell back to other regions' relays, but rotated among two candidates and added one every 4 s. In a run in which that was the only way, it took 10.6 s, and a listed part
was not retrievable for as long. Each edge would also cross by itself. A relay now takes the detour, and edges probe one relay of each region after 2.5 s.

| Step | Result |
|---|---|
| The detour in the simulator | Edges are current again after 1.8 s |
| The same on a cluster | No effect: the access policy let no relay call a relay. The players hid it, since they moved to their third edge. Only the checker's finding for one part led to it. |
| With the policy | No violation. Viewers waited at most 2.3 to 2.8 s for a part, in three faults. |

The longest detour has 420 ms of round trip, where a confirmation lasts for 580 ms. A relay therefore forwards another relay's barrier at once. The measured round trip is a minimum over 5 to 10 s,
and would have kept the timeouts of the direct link for that long, so answers carry the sum of their links. The return to the direct link can leave an edge unconfirmed for 40 ms.

## Timeouts for listed parts

Earlier runs had such timeouts without a proven cause, and so had one of these, in which the load generator was late and viewers' media crossed the link emulator in its process.
The rate limit of the lanes was the suspect. A valid run with a trace of every limit and every shed rung had none of either, and its one finding was the failed link above.
That proved no cause. [Three were found later](listed-part-timeouts.md).

## Viewers who stayed with a paused region

In one of two runs of `region-loss.yaml`, nine recorded viewers stalled for about 7 s, until their paused region resumed. Their requests showed why. That region had the channel's writer too, so the remote edge answered 503
for the first 2 s. The player closed that connection, its only working one. A paused process's kernel completes handshakes, so the other attempts counted as contacts and raised the backoff, and the remote edge had only every fourth turn.
The player's tests had always given the remote edge its parts. With a remote edge that has none for 2 to 5 s:

| Player | Longest wait after the remote edge has parts again: region paused | Region silent |
|---|--:|--:|
| Before | 26.9 s | 3.3 s |
| A 503 that blames the source makes that connection the active one | Within the test's 1.5 s | 3.1 s |
| New attempts no longer close the one that has reached the remote edge | Within 1.5 s | Within 1.5 s |

In one run of `region-loss.yaml` with both changes, the longest stall in a paused region was 1.2 s.

## Measuring

Viewers connect from one range of addresses per region, and cross the same emulated links as nodes, in series with the model of their own link. Adding the round trip to that model
would have been cheaper, but would not have applied to browsers, partitions or real sites. Pairs of regions differ by 8 points through their traces alone, so each is compared with the same viewers without links.

The browser test first reported a freeze of 52 ms for hls.js in a silent region, which was too good: its date advances at a seek, before a frame appears. It was 5.4 s.

## Further measurements

These were the current figures at `27bc0500`.

Three regions with emulated round trips of 80 ms (1 to 2), 170 ms (2 to 3) and 250 ms (1 to 3), on four shared cores. Each figure is of one valid run.
`scenarios/regions/steady.yaml` has 360 viewers on the reference traces. A cell is their deal reach, and its difference from the same viewers without the links.

| Host in | Viewers in region 1 | Region 2 | Region 3 |
|---|--:|--:|--:|
| Region 1 | 90.3%, 0.0 | 94.5%, +0.1 | 97.2%, 0.0 |
| Region 2 | 92.7%, −0.2 | 95.4%, −0.3 | 98.2%, −0.1 |
| Region 3 | 96.3%, 0.0 | 91.7%, −0.1 | 94.3%, 0.0 |

The bitrate was 0.9% lower. With two relays in each region, the traffic between regions was 1.00 times one copy of every ladder.

| The viewers' region is | Longest time without a new frame: watch page | The hls.js recipe |
|---|--:|--:|
| Killed | 0.1 s | 2.2 s |
| Silent | 0.2 s | 5.4 s |
| Cut off from the others | 0.9 s | 4.0 s |

These are from `TestBrowsersPlayElsewhereWhenTheirRegionIsLost`, in which the host is elsewhere. Go players waited at most 1.0, 2.1 and 2.1 s for a part, and those of other regions missed no deal. When one link failed, in one direction or both, no viewer waited over 2.8 s for a part.

The next table has the longest interval between parts, with native encoders. Each row is from one run of that file in `scenarios/faults/`, some of them with fewer viewers and shorter faults. P1 to P4 held in all.

| Fault | File | Repetitions | Interval | Frames lost |
|---|---|--:|---|--:|
| Writer killed; paused; its zone killed | `regions` | 6; 3; 3 | 0.52 s; 0.82 s; 0.54 s | 0 |
| Writer and etcd's leader killed; paused | `region-leader` | 3; 4 | 1.14 s; **2.1 s** | 0 |
| Region killed, and back with intact, empty or old disks; paused | `region-loss` | 3; 3 | 2.0 s; 2.1 s | 0 |
| Region cut off | `region-partition` | 6 | 2.1 s | 30 |
| One link lost, in one direction or both | `region-links` | 6 | 0.38 s | 0 |
