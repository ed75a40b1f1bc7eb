# A router selects from an immutable snapshot

## Problem

One mutex covered every selection. The request that found the loads 100 ms old decoded each edge's JSON report, and indexed all subscriptions again. After a change of the
membership, each channel sorted all edges. With 1,000 edges and 20,000 channels the mutex was needed for longer than there was time.

## Roofline

A router of that fleet takes 2,000 sessions and 2,000 reports a second, with 25 channels in each. Decoding 50,000 entries and scoring 1,000 edges at 2 ns for each selection need
about 1% of a core. The handshakes of those sessions need 70%, so selection only has to be small beside them, and must never block.

## Design

| Change | Removes |
|---|---|
| Edges send routers a `status.Load`: numbered fields, and channels sorted by name | JSON, and the fields that routers ignored |
| A goroutine builds the next `fleet` every 100 ms. A merge of two sorted reports gives the subscriptions that changed, and only their shards of the index are copied. | The index on the request path |
| `topology.Ranking` scores the edges and keeps the first four of each zone, and more only on demand | The order of 8 kB per channel, and its invalidation |
| The sets of channels are in 256 shards | The shared mutex |

| Rejected | Why |
|---|---|
| Deltas on the wire | Calculated: the count of any channel of 250 viewers changes in each report, so they save little, and need state per connection. |
| Computing every channel's set in the background | Calculated: 20,000 sets ten times a second, of which 2,000 a second are used |
| A refresh by the first request that finds the snapshot old | It is the old tail on a router with few requests. |

A set kept its fleet alive, and 20,000 sets could each have kept another one. A sweep now releases them within 2 s.
The changes were measured only together. The routing simulations pass with their old limits.

## Measurements

1,000 edges, 20,000 channels, 2,000 selections and ten changes of the membership a second, with the decoding of reports. Three alternating runs on one core of a busy machine.

| | Before | After |
|---|---|---|
| Share of a core | 155, 140, 145%, all under the mutex | 5.3, 4.8, 5.2% |
| Longest selection | 261, 271, 194 ms | 8.5, 8.7, 7.6 ms, on a core that the garbage collector shares |
| p99 | Unbounded, as the queue grows | 113, 105, 112 µs |
| Heap | 111 MiB | 17 MiB |

In single runs, 600 edges with 5,000 channels and a Zipf exponent of 1.1 have a p99 of 168 µs, and 2,000 edges with 50,000 channels and 0.5 have 41 µs.

## What remains

If no edge is free of penalties, a selection reads the whole order, as before.
