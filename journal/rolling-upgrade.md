# Rolling upgrade

## Problem

Version 2 of the record header and of the packager's state was readable in one direction only, and the changelog relied on
an order of roles. No order helps within the origins, which store each other's records: an upgraded writer cannot commit
on a released store, and a released origin cannot take its channel over.

## Measurements

Three origins, two relays, two edges and three control nodes of 310412d, on loopback, with that commit's encoder. Each
row is one run, on a machine with a load average above 200 on 32 cores. No run violated P1 to P4, so a test of the promises
alone would have passed.

| Upgraded origins write | Order | Channels | Longest interval between parts | Frames lost |
|---|---|--:|--:|--:|
| Version 2 | By machine, as the release's guide said | 6 | 4.6 s | 180 |
| Version 2 | By role | 6 | 3.3 s | 168 |
| Version 2 | By role, with two origins killed on the way | 6 | 21.9 s | 1,314 |
| Version 1 while a released origin is registered | By role, with three writers killed on the way | 4 | 1.6 s | 0 |

The first three runs waited 4 s after each origin, because a channel with an upgraded writer could not regain three stores.
The last waited for three stores. It became `TestRollingUpgradeFromFirstRelease`.

## Options

| Option | Cost |
|---|---|
| Restart all origins together | Every show gets a new timeline. Not run. |
| A flag that selects the version | A second restart of every origin, and a default that is wrong for either upgrades or new clusters. Not built. |
| **Each node registers the header version that it reads** | Two encoders keep a branch for version 1. |

A decoded header keeps its version. Otherwise an upgraded store would answer a released origin's takeover in version 2.
A timeline never returns to version 1, which cannot hold a running cue or a rung whose name differs from its track's.

Origins do not watch the edges' registrations, so edges must still be upgraded before origins. Control nodes come last,
because their cue service and their deletion of log states need upgraded origins.

## Wrong guesses

The test first waited until the admin API listed three stores, and one run in five lost 30 frames. That list still names a
killed process, so the next kill was a double fault. In a loop of kills, 2 of 36 took 1.2 s, both on a channel with such a
member. With the documented wait for `vaselka_cluster_under_replicated_channels`, which compares boot IDs, 20 of 20 took
at most 0.52 s.

The test of stored data first expected the old window right after a restart of all nodes, without a host. Neither version served
it then: the new timeline had no record, so no barrier passed. The test therefore lets the host return first.
