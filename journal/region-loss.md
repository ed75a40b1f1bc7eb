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
- During a failed link, three of six faults moved a channel within its region, and so did a region's return. Relays that could not reach the writer asked origins of their own region, whose referrals made it look unreachable.
  Origins now refer only to writers of their own region.
- A show moved twice within 20 s, and back to its first region. The third writer loaded the first timeline from its disks, and nothing of the second. Its archivers took the two for neighbours, left no room, and 18 s were
  missing from the recording without a gap. A writer that replaces a region now drops the timelines before the lost one.
- 2.2 s after the leader's region was cut off, a writer elsewhere handed two channels over, which paused them for 0.5 s. Its last confirmation from etcd was probably 3 s old, while its members had newer ones. That limit is 5 s with regions.
- A takeover held one of 16 slots for as long as its write to etcd took. With 60 channels at one origin, the last needed 3.5 s in the simulation. With regions, a slot now lasts 100 ms.

## Takeovers through a distant etcd

The targets are 1 s between parts for an origin, and 1.5 s for a zone. The figures are the longest intervals, from single runs on four cores that other work shared.

| Change | Writer killed | Writer paused | Zone, or writer and leader, killed | Writer and leader paused |
|---|--:|--:|--:|--:|
| Two writes | 1.1 s | 1.2 s | 2.1 s | |
| No intent; the state is first read from the nearest member, which a client keeps | 0.50 s | 0.92 s | 2.0 s | |
| A lost write is repeated when the leader changes | | | 3.0 s | 4.1 s |
| The nearest member campaigns first, also after a silence | | | 1.6, 1.3 and 1.1 s | 1.6 and 2.1 s |

The third row ran beside a load of over one process per core. It was meant to include the fourth, but its heartbeats never arrived. The likely cause was the listener's read timeout, which delays the takeover of an HTTP connection;
an ordinary streamed response works. It shows that the election, and not the client, dominates.

- **No intent.** It showed that etcd was reachable, and ended etcd's renewals of the lease. An answer within 2 s now stands for the first, and only a takeover that must wait for the lease needs the second.
- **The nearest member first.** It has the longest log, notices an exit first, and is nearest to the origins of the leader's zone. In the order of IDs, the farthest campaigned in two of three kills.
- **What is left** with the leader in the central region: 0.15 s to notice, a vote of 250 ms, and 250 ms each for the new leader's first entry and for the write. A follower that lacks an entry adds another round trip.
  A silence takes 0.53 s to notice at a majority, so that case misses its target. In the slowest, the second member campaigned too. Raft's own timeout can end at about the same time, and may have voided the first campaign.

| Not built | Why |
|---|---|
| Moving the leader to the central region | It saves 170 ms for the farthest region, but makes the loss of that leader the slowest case, since the other two are 250 ms apart. |
| A register on the region's origins | It would take etcd out of a takeover, and with it the revision of the stream keys and the outbox, which the same write carries. One write meets the targets unless etcd's leader fails too. |

**Commands.** A control node gave its handshake with a writer 500 ms, which is exactly two round trips of 250 ms. No cue, end or revocation reached a writer in the farthest region. The audit of a recording found that, since no
scenario had sent a command that far. With regions, the timeout is 1.2 s.

## How takeovers differ with regions

This is the state at `27bc0500`.

A write takes from one round trip to the leader's nearest member to 420 ms, with round trips of 80, 170 and 250 ms. A cluster with regions therefore differs from the usual takeover:

- The takeover of a failed writer seals without an intent, if etcd has answered in the last 2 s. It writes one only if it must wait for a lease.
- Each node uses the nearest member of etcd. It repeats a write at once if the leader changes, or if only a farther member answers.
- A writer that has lost only etcd hands its channels over after 5 s instead of 3.
- An origin of another region takes over from members that answer only after 2 s, or when the writer has asked for it.

## The writer and the leader, again

`regions.yaml` had 2.2 s in one of three kills of a zone. The nodes' logs of `region-leader.yaml` showed two delays beyond the election's round trips:

| Delay | Cause | Change |
|---|---|---|
| 0.4 to 1.4 s | The takeover had sealed, and its write was waiting for the election. After 1 s the origin's last answer from etcd was over 2 s old, so it sent the encoder away. The next origin wrote an intent first, or forwarded the encoder once its watch showed the winner. | With regions, an origin whose write is in flight keeps the encoder until that answer is 4 s old. One that is cut off from etcd alone keeps it for up to 2 s longer. |
| Not isolated | The campaign began 0.68 s after a pause. Raft's own timeout of 0.5 to 1 s can have ended by then, and a pre-candidate ignores the message that starts a campaign. | With regions, Raft's timeout is 1 to 2 s. A failure that the heartbeats do not show takes that much longer. |

Together they reduced the longest interval of four pauses from 3.24 to 1.77 s. That is one run each, and both were invalid, with a timer delay of 70 to 77 ms.
In one valid run each, `regions.yaml` then had 1.20 s for a zone, and `region-leader.yaml` 1.39 s for kills and 1.64 s for pauses. Both misses were pauses of the central member.

**What is left** when the leader is in the central region: 0.2 s to notice an exit or 0.55 s for a silence, then 250 ms each for the vote, the first entry and the write, and up to 200 ms of the part's own duration.
That is 1.15 or 1.5 s before any handshake, sync or fan-out, and a follower that lacks an entry adds 250 ms. A silence therefore cannot meet 1.5 s with this design.

**Both changes were reverted.** They had not been run with `region-partition.yaml`, whose longest interval between parts they made 4.4, 5.8 and 4.6 s in three runs, against a target of 3.5. Without them, two runs beside the last two had 2.3 and 2.0 s.
All five were valid and broke none of P1 to P4. We did not separate the two changes. A further run of `region-leader.yaml` with them had 2.84 s, so their gain was not reliable either. `d277a96a` holds them.
Both runs without them still had one interval of 1.3 s in a region that was not cut off, where the target is 400 ms. Its cause is not traced.

## A worked failure: the writer's region is cut off, with etcd's leader

| Time | In the region | Elsewhere |
|---|---|---|
| 0.5 s | The writer still commits. | Both members of etcd have missed the leader's heartbeats for 300 ms. The nearer one campaigns. |
| 1 s | The lease has expired. Barriers fail, and hosts are refused with `isolated`. | etcd has a leader. |
| 1.3 s | | The host reaches an origin, which reads the state from its nearest member of etcd. Three arbiters revoke the lease. |
| 2 s | | One write opens the new timeline. |
| After the partition | The old writer sees that, and stops. | The show stays where it is. |
