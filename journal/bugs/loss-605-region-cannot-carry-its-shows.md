# LOSS-605 and LOSS-608: Shows stay in, or are sent to, a region that cannot carry them

**Found by** independent tests of the log and of operations.

**Symptoms.** A region with one origin left stopped its shows beside two healthy regions. In a region's drain, origins exited before their handover, which cost up to 26 s of media.
A drain or a move sent shows to a region with full disks, from which they never returned. One failed link stopped a show that was assigned to another region.

**Cause.** Five places each decided whether a region can carry a show, from different facts. The log left a region only in a drain, and only with no peer at all. Only a commit started any other move.

| Find | Fix |
|---|---|
| The decision was scattered. | Each origin judges its own region from its peers' answers, drains and disks, and sends the verdict with its grants. |
| Nothing left a region that could form no generation. | The writer, or a store that has outlived it, asks the nearest fit region to take over. Origins pass encoders there, also those of new shows. |
| An origin with exactly one peer counted as drained. | It waits while any other region is fit. |
| An origin that waited for `region resume` adopted channels. | A process becomes a writer only after the directory has listed it. |
| With two of three stores lost, the new timeline waited 7.5 s for the lease from etcd. | The takeover also revokes the region lease. |
| An ingest node waited for its lost origins' registrations to expire. | After four attempts without a connection, it alternates with other regions. |
| An idle store learned of its full disk from its first write. | It checks for one channel's reserve with each expiry. The admin API refuses a drain towards such disks. |
| An origin beyond a failed link could only refuse the encoder. | It passes it through an arbiter that still hears the writer's region. The writer counts a proxied adapter's silence as the cluster's. |
| A native encoder asked for the regions only in a hello. | The node sends the list again when it changes. |
| A region of two origins always counted as under-replicated. | The metric expects two stores there. |
| The Helm chart's defaults gave each region one origin. | The chart refuses that. |

## Rejected, and what went wrong

- Deciding from the directory alone: a registration outlasts its process by 6 s, and shows no disk.
- Trusting a store's request as much as the writer's: an origin that is cut off from its peers would move healthy shows. The successor queries the writer first.
- The first check of an idle disk kept its reserve, and so always found room by freeing it. The show then went to the full region and back every 1.6 s, because a disk has space again as soon as its
  shows have left. The check now keeps nothing, and such a region refuses shows from others for a minute.
- The first detour still lost 35 frames of an RTMP show, whose writer took the silence for the host's.

## Results

Longest interval between parts, with 40 to 80 ms between regions, one run each on two cores of a busy machine. No frame was lost.

| Fault | Before | After |
|---|--:|--:|
| One of two origins is killed | No end (RTMP), 12 to 20 s (native) | 0.5 s |
| A zone with two of three origins is killed | The same | 0.8 s |
| A region's drain with a late origin, 80 to 250 ms apart | 24 to 26 s | 0.8 s |
| A drain while the nearest region's disks are full | No end | 1.2 s |
| The link to the assigned region fails | Until its return | 1.8 s |

**Cost.** In a region of two origins, each restart of one moves the region's shows away and back. Each hello of a native encoder is answered with the list of regions.
An idle store allocates and frees 384 KiB with each expiry. A detour lasts as long as the encoder's connection.

**Tests.** `region_fitness_test.go` in the simulation, whose `TestUnfitRegionSeeds` adds regions of two origins, drains that end in an exit, and full disks to the seeded faults.
`regions_test.go` in `internal/origin` and `internal/control`, and `TestStoreWithoutRecordsReportsAFullDisk`.

## What remains

An origin offers the detour only once an arbiter has heard the writer's region for 1 s longer than it has itself, because a lost region looks the same until then. With an RTMP host and a native encoder, parts were
1.6 to 1.9 s apart and no frame was lost, in one run each of four cases: the 80 ms link cut, the 250 ms link cut, connections blocked in one direction, and the writer killed during the detour.
`TestKnownIssueFailedLinkPausesAnAssignedShow` shows the delay. A shorter one needs a second path that is always open, at twice the traffic between regions, and was not built.

Two waits have since been shortened. An arbiter's refusal said only that it had heard the region within 600 ms, so it now says when, and the detour needs 400 ms. The encoder's first new attempt also dialed the
assigned region for 700 ms, and now gives up when that is no longer fit. The margin for a lost region is the same as before.

| RTMP host; native encoder, one run each on busy cores | 40 ms link cut | 250 ms link cut |
|---|--:|--:|
| Before | 1.8; 2.1 s | 2.4; 2.9 s |
| Only the arbiter's time | 1.8; 2.0 s | 2.5; 2.3 s |
| Both | 1.3; 1.6 s | 1.8; 2.2 s |

The earlier 1.9 s was thus too low for the longer link. The rest is the encoder's timeout, and the handshakes through the third region.
`TestDialOfAnAssignedRegionEndsWithItsFitness` and `TestEncoderOfALostRegionGetsNoDetour` test the changes.
