# Losing a region, and takeovers through a distant etcd

## Problem

A writer renews its lease from its own members, so that channels outlast etcd. All members and arbiters were in one region. A takeover elsewhere could not tell a lost region from one that was cut off
and still serving, so its channels waited for it. The target is 3.5 s between parts, with round trips of 80, 170 and 250 ms, while channels elsewhere notice nothing.

## The fence

| Option | Result |
|---|---|
| Only etcd renews the lease. | On paper. It must outlast an election, about 2 s, and its fence starts after that election and the intent: over 5 s. Channels would also stop with etcd. |
| The generation's arbiters, spread over regions | On paper. They are asked per channel, and only while a member is silent. A region that is cut off has no silent member, so they would have to be asked always: 40 requests a second for each channel. |
| **A second lease for each process, from four origins in the other regions** | Kept. An origin sends 60 requests a second, whatever it writes. |

- Two arbiters in each of two regions: a writer needs two grants, so it outlasts a region or a link. A takeover needs three revocations, so it outlasts one arbiter.
- An arbiter reports the age of its last grant, so the fence of 1.25 s runs from the loss itself, and not from the takeover. etcd does not renew this lease, so no intent precedes it. The fence, the election and the
  encoder's move overlap.
- An arbiter revokes only if it hears none of the members. The loss of one writer therefore never ends a timeline, although a backup encoder in another region asks for the channel at once.
- All origins use the same three candidates of each region. A takeover then has open connections to the lost writer's arbiters. A request and its reply on new connections take five round trips.
- A revocation is for an epoch of the writer's process. A writer that survives writes a higher epoch to each channel's state, which conflicts with the takeover's write, and needs no new generation.
- Arbiters are processes, and not names. A takeover's write can be applied after any delay, so no quiet period after a restart would make a forgotten revocation safe.
- While a change of arbiters is proposed, the writer needs both the old and the new ones, because it may never learn whether etcd has applied it.

**Cost.** If two of three regions are lost, the third stops too: it cannot tell that from being cut off. Without etcd, a channel outlasts the restart of two of its four arbiters. The restart of an arbiter
makes the other regions write each of their channels' states once, at the rate of repairs.

## What went wrong

- A grant that had been delayed for a writer's previous process reached the next one, with a time from the other process's clock, which gave it a lease of 67 s. Seed 807 of the first 5,000 found that. A grant now names its process.
- The first version asked the arbiters, and revoked in a second round trip. Letting each arbiter decide saved up to 0.3 s in the simulation: the longest outage fell from 2.32 to 2.02 s.
