# Fencing, numbering and unfit writers

## Losing a writer and one store

The survivor cannot tell two dead members from two that are cut off and still serve their own edges. Those two cannot tell
that partition from the loss of the third member while etcd elects a leader. So the time that a channel survives the second
is a lower bound on the outage after the first, and P2 and P3 forbid anything shorter.

| Lease, fence | Writer and store killed | Cost |
|---|---|---|
| 5 s, 10 s | 11.1 s between parts | |
| **1.8 s, 2.25 s** | 2.97 s, on a busy machine | Clock rates within 25% instead of 100%. A zone loss whose election takes over 1.7 s suspends the surviving writers until it ends. |
| A refused connection proves a crash | On paper | A firewall's reset looks the same, so it is unsafe. |
| A fourth member that only votes | On paper | It would keep the longer tolerance, but is lost with a zone one time in three. |

A writer whose lease is 600 ms old asks etcd for confirmations ten times a second, and keeps its encoder for 2 s after the lease, so
a long election causes no takeovers. The lease is in the state, so a takeover of an older version's writer waits for its 5 s.

## Numbers that only rise

Every timeline added 3,600, so numbers outran the clock, and a restore fell back to the clock. A clean end now returns the
reserve. Without that, one floor for all deleted keys would rise by 3,600 a minute and pass 2^31 in a year.

No number of restores from one backup can be ordered without a clock, because the cluster's state is the same each time. The
first restore needs none: it adds 10,000,000 to the backup's limit. Later ones add 50,000 times the square root of its age in seconds.
A linear term that is as steep after a day would pass 2^31 in five months.

The last discontinuity number of an abandoned timeline is unknown, but never exceeds its sequence number, so the next
timeline starts there. A channel that etcd does not know starts at 0, as clients that count discontinuities expect.

## A writer that commits but is useless

| Fault | Before | Signal | After |
|---|---|---|---|
| Cut off from relays and edges | 25.8 s without a part | Other origins report the children that keep asking them for the writer | 1.6 s |
| 450 ms away from them | 13.5 s | The same | 0.7 s |
| Cut off from etcd, and its key revoked | 76 parts after the deadline | No confirmation for 3 s | None |

Revocation lists on edges were the alternative for the last (on paper). They need a watch on every edge, and leave the writer
accepting the key. One handover serves all three. It needs a member without the symptom, so a shared fault moves nothing. The
first version moved a channel every 10 s while a faulty child kept asking, which the simulation of uniform slowness found.

## What became slower

In valid runs, a zone loss cost up to 3.1 s between parts (1.7 s before), and a partitioned writer up to 1.2 s (0.85 s before).
Neither cause is proven. The suspects are the short lease and the 2 s after which etcd counts as unavailable, during an election;
and timeouts that stay raised after an earlier partition. With the publisher's earlier timeouts, the partition cost 1.07 s.
