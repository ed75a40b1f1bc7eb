# What a channel costs the fan-out tree

## Problem

Each channel had its own barrier result, which woke a goroutine and took the node's lock. Each pair of nodes had two connections. Each pushed header repeated the
ladder, and once a second all init sections. Every edge watched all broadcasts. In a profile of 200 small channels, `SelectListedRecords` alone was 7.5% of a relay,
because a window's 85 records are never in the processor's cache.

## Changes

| Change | Effect |
|---|---|
| One message answers a barrier's channels. A result waits up to 2 ms for the others, and a referral not at all. | Results per pair of nodes, five a second |
| A near link has one connection | Half the sockets and handshakes. Barriers replace its heartbeats in both directions. |
| A pushed header omits what its predecessors have | 15% fewer bytes with channels of 200 kbit/s, and one copy of the init sections per window |
| The listed suffix is cached, and trimming stops at the first segment that must stay | `SelectListedRecords` left the profile |
| Small messages are written by the goroutine that produces them | The scheduler fell from 14% to 8% of a relay's profile |
| An edge takes the catalog as its hint of which names are real | A broadcast's start and end reach no edge |

They were timed only together: 400 channels of 200 kbit/s, 800 viewers and two edges, three alternating runs on a quiet machine.

| Cores | Before | After |
|---|---|---|
| The relay | 0.48, 0.37, 0.37 | 0.35, 0.28, 0.29 |
| Both edges, through the relay | 0.64, 0.52, 0.52 | 0.62, 0.50, 0.53 |
| Both edges, at the writers | 0.68, 0.55, 0.57 | 0.65, 0.54, 0.56 |
| Six origins | 4.06, 3.38, 3.35 | 4.02, 3.37, 3.50 |

So a relay gains a quarter, and an edge almost nothing. The guess that barriers were a large part of an edge's cost was wrong: they were 3% of its profile. Receiving a small
record costs an edge about 55 µs on these machines, of which 20 are the read, 9 the decoding and 11 the new snapshot, and the wake-up adds 18. The rest of a subscription's cost
is its playlists. Delaying pushes by 5 ms would share the read and the wake-up, but only above 200 records a second on one link, which a large cluster seldom has. It was not built.

## One connection or two

Barriers had their own connection so that a backlog of media does not make a working writer suspect, after which its edges move to relays and add to its load
([fanout-tree.md](fanout-tree.md)).

| Option | Why not |
|---|---|
| One connection, and a parent that sends anything is healthy | An edge would never leave a slow path. |
| An edge sends all barriers through one relay | It adds 50 ms and a point of failure, and the media connections remain. |
| **A second connection from an unanswered barrier until 30 s after the backlog** (chosen) | It costs a handshake at the start of a backlog, which replaces those of the probes. |

An edge still has one connection to each writer that serves it directly, so their number is bounded by the subscriptions and by edges × origins.

## Broadcasts

The watch told an edge which names to exempt from its budget of 128 unknown ones. The catalog has every channel, live or not, and only operators change it. With the catalog alone,
a client could hold a subscription to every channel that is off the air. Those take no memory from live ones, and an edge that has over 256 of them watches broadcasts for 10 minutes.
The trigger is confirmed absence, and not a queue of new subscriptions, because the loss of a zone would then make all edges read the table at once.
