# Retries that do not feed an overload

## Problem

One large run had 24 million connections for 5 million sessions. Each new part reset the player's backoff, so an edge that
was silent again and again was raced each time. The player also retried a starved edge's 503 there.

## Options

The figures are connections in one minute of the package's virtual-time tests, in which both edges fail alike.

| Budget | Both silent for 1.1 s of every 1.5 s | Both refuse a third of the playlists | Failover every 4 s |
|---|--:|--:|---|
| Refilled by each part while the mean server delay is low | 50 | 80 | Not tried |
| Two connections, refilled after 15 timely parts in a row | at most 10 | at most 5 | Delayed beyond 1.5 s |
| **Three connections, refilled after 10** | at most 10 | at most 5 | Not delayed |

The first row also failed to charge moves to the backup. The budget costs 0.01 points of deal reach on the traces.

A late source looks like a slow edge. The player therefore leaves a slow edge only if the backup lists one part twice
before the active edge has, and a 503 makes it leave only if its reason is the edge's own. A lasting server delay no longer
lowers the bitrate, since the edge's ceiling does that sooner: with 100 ms of edge jitter the player keeps 95% of its
bitrate, where it kept 77%.

The test of repeated failovers found an older fault. For one part after a return to the primary, the player allowed it
half a second of extra silence, and would then have raced the same edge.
