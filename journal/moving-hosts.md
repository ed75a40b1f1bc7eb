# Hosts that move between regions

## Problem

A native publisher tried its addresses in turn. With one region's, it never left a lost region. With all, the failure of one origin could send it to another
region, whose origins forwarded it with a dial timeout of 300 ms: two handshakes take 160 to 500 ms between regions. The host page gave each silent node 2.5 s.

## Design

| Choice | Why | Rejected |
|---|---|---|
| The node at the public port lists the regions and their addresses | A publisher needs no configuration, and sorts a mixed list by itself. | A second list in the configuration is one more thing to get wrong, and goes stale. |
| A search for another region runs beside the ordinary attempts | The failover within a region is not delayed. | Trying the region's origins in turn takes 300 ms for each silent one. |
| The search probes the own region first, and again together with the distant ones | One answer at home ends it. When a host's own uplink returns, the nearer origin answers first. | A timeout alone cannot tell a lost region from a lost uplink. With only the first probes, an uplink that returned between them and the distant ones moved the host. |
| A probe waits for the first heartbeat, and its socket carries the hello | The kernel of a paused origin accepts connections. Reusing the socket saves two or three round trips. | |
| Four answers of `isolated` in a row, or one from each address, leave the region | One origin that is cut off by itself says the same. | |
| An ingest node disconnects its hosts then | Viewers elsewhere cannot get their shows, and only the host can reach another region. | |
| Each connection to a distant origin measures its round trip in its handshakes, and adds it to the silence timeout | It needs no state, and is right at the first attempt. | A table of round trips per region would need probes, and a default before the first. |

## Placement and drains

| Choice | Why | Rejected |
|---|---|---|
| The writer hands over to the channel's region, or after 5 s to its host's | One rule serves the setting, a backup in another region, and the end of a drain. | |
| Only an encoder's first attempt goes straight to the assigned region | A new show starts there. If that region is broken, the later attempts keep the show on the air. | Refusing the show would make the setting a guarantee, and the region a single point of failure. |
| A region's drain is a key in etcd. Each node runs its usual drain, executes itself again, and waits before it registers. | There is one way to drain, and a supervisor cannot undo it. | A reversible draining state would need a way back in every role. A signal to each node is undone by `Restart=always`. |

## Measurements

`e2e/host/regions_test.go`, with 80, 170 and 250 ms between the regions, also for the hosts. They start in the first region. Longest interval between parts at an edge of the second, on three cores of a busy machine:

| Event | Native | RTMP | Host page |
|---|--:|--:|--:|
| The region is killed; RTMP has an SRT backup 250 ms away | 2.0 s | 2.4 s | 2.4 s |
| It is paused | 1.9 s | 2.2 s | 2.3 s |
| It is cut off | 2.1 s | 2.5 s | 2.8 s |
| It is drained | 0.7 s | 0.7 s | 1.1 s |
| The channel is assigned to the region 250 ms away | 1.7 s | 1.9 s | 1.6 s |

## What went wrong

- With two regions that were cut off, the publisher alternated between them, because each was the other's nearest. It now skips those that it has left since its last acceptance.
- A publisher with one configured address left the region when that origin failed. A tier of under three addresses now gets listed ones too.
- In the first drain, the RTMP show had 3.2 s between parts and 2 s of gaps. Its ingest node listed the other regions' origins in rendezvous order, whereas the broadcast went to the nearest
  region, and the new writer waited only 1.5 s. Ingest nodes now measure which region is nearest, and a writer waits longer for an encoder from another region. The two changes were measured only together.

[Which regions can carry a show](bugs/loss-605-region-cannot-carry-its-shows.md) now limits all of these moves, and an ingest node's drain [can be undone](bugs/hang-604-region-leases-stop-healthy-shows.md).

## What remains

- A move to a distant region pauses for the handshakes with it. Opening that connection before the handover would save two round trips.
- A host stays in its new region until it fails there or starts again.
