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

## What went wrong

- With two regions that were cut off, the publisher alternated between them, because each was the other's nearest. It now skips those that it has left since its last acceptance.
- A publisher with one configured address left the region when that origin failed. A tier of under three addresses now gets listed ones too.

## What remains

- A host stays in its new region until it fails there or starts again.
