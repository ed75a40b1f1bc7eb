# Electing etcd's next leader at once

## Problem

In a run of 240,000 TLS viewers on 60 machines, the lost zone held etcd's leader. The 160 takeovers ended 1.4 to 1.7 s
after the kill, and delivery p99 in the next 5 s was 1,790 ms, against a target of 500. The logs put about 0.95 s of that
in the election. The catch-up afterwards made 13 of 120 load generators late. With one control node, which survived, the
same density had 198 ms on 6 machines.

## Options

| Option | Why not, or result |
|---|---|
| A shorter election timeout | It is already 500 ms. Hosts take CPU away for 100 to 300 ms, and each false election stops takeovers. Not tried. |
| Keep the leader out of the zone that the scenario kills | It would improve only the benchmark. |
| Take over without etcd | The intent in etcd is what orders competing takeovers. |
| **Campaign when the leader's port refuses connections** | Kill to first write, five alternating runs of three members on a busy machine: 518 to 668 ms before, 42 to 59 ms after. |

Each follower holds an idle connection to the leader's Raft port. When that closes and a new one is refused, the
running members campaign in the order of their IDs, 150 ms apart. They step Raft with `MsgTimeoutNow`, the message of a
leadership transfer, because the voters would otherwise ignore a candidate until their own timeout. Raft is safe under
an election at any time, and etcd's reads use no lease.

It gains nothing when a machine loses power or is cut off, because no refusal arrives.

On 12 machines with five members, a zone loss that included the leader then had a delivery p99 of 229 ms.

## A large process refuses late, and a lost write waited longer than the election

With 1,500 nodes on 250 machines, takeovers waited 200 to 500 ms for each write after the leader's zone was killed. The members' logs had three causes.

| Time after the kill | Cause |
|---|---|
| 0 to 200 ms | The leader was silent, and its connections were open. The kernel frees a process's memory, here 750 MiB, before its sockets. |
| To 430 ms | Its 4,600 sockets were closed, and the Raft port refused only at the end. The election began then. |
| After that | A write that had been forwarded to the leader was repeated only after the client's hedge delay and a read. That read asked the members in turn, 200 ms apart, and two were silent. |

The heartbeats between members, and the failure of waiting writes at a change of the leader, existed for regions only. Both now run everywhere, with a silence of 150 ms in one region. A member does not count its own stall
as silence, and does not wait for the campaign of one that is silent too. An origin asks all members at once when a write is overdue; other roles have only one connection, and more handshakes would add to an overload.

`BenchmarkLeaderLoss` stops the leader and one more of five members under 20 writers, and takes each writer's longest write.

| Three alternating runs of four losses, on three cores: the median, and the longest | Before | After |
|---|---|---|
| Killed | 219, 215, 241 ms; 297, 259, 363 ms | 64, 47, 56 ms; 110, 90, 91 ms |
| Paused | 603, 571, 591 ms; 803, 632, 792 ms | 182, 184, 210 ms; 227, 214, **778 ms** |

The 778 ms were not traced. With three of five members left, only the one with the longest log can win, so a failed campaign can leave the election to Raft's timeout.

Failing the waiting writes, alone, took the median after a kill from 211 to 39 ms, and p99 from 257 to 70, in eight kills each.

**The cost is false elections.** We had rejected a short timeout for that reason. In `BenchmarkStalledMembers`, a random member stops for 100 to 300 ms twice a second. In one run of 30 s each, that caused 10 elections instead of none,
and writes were no slower: p99 was 174 ms instead of 185, and the longest 238 instead of 310. An election now costs less than the rest of such a stall. The heartbeats took about 1% of a core per member.
This has not run on many machines.

## The silence timeout does not follow stalls

The origins' timeouts [follow their hosts' stalls](steal.md), so we measured what that could gain here. A fixed 400 ms stands for a timeout that has learned of stalls of up to 300 ms.
In `BenchmarkIndependentStalls`, every member stops for 100 to 300 ms at random times, under 20 writers. The builds alternated three times, for 30 s and on six cores of a quiet machine each.
That machine's own host withheld more CPU time in two runs with 150 ms.

| Members; share of time stopped | 150 ms: elections | p99 of writes, ms | Longest | 400 ms: elections | p99 | Longest |
|---|---|---|---|---|---|---|
| 3; 12% | 3, 11, 10 | 117, 208, 187 | 299, 692, 579 | 0 | 192, 188, 207 | 465, 378, 353 |
| 5; 12% | 13, 9, 9 | 175, 179, 203 | 649, 535, 325 | 0 | 208, 198, 198 | 495, 311, 299 |
| 3; 30% | 15, 8, 11 | 405, 270, 259 | 1,009, 407, 1,151 | 0 | 289, 278, 265 | 524, 504, 301 |
| 5; 30% | 13, 15, 10 | 273, 259, 283 | 1,142, 1,280, 500 | 0 | 280, 273, 286 | 407, 623, 567 |

When the leader was paused for good, the writers' longest write had a median of 194, 184 and 169 ms with 150 ms, and of 418, 415 and 414 with 400.

**We kept 150 ms.** False elections left p99 about the same. They cost up to 6% of the writes at 12%, up to 17% at 30%, and about doubled the longest write. A longer timeout would add 230 ms to every takeover after the loss
of the leader's zone, which is when most takeovers occur. On cores that other work overloaded, 150 ms did worse: with five members at 30%, p99 was 436, 307 and 520 ms against 281, 312 and 302.

It has [followed the gaps between heartbeats](etcd-admission.md#the-design) since an overload showed a higher cost.

The writes of over a second were not traced. They fit a campaign whose candidate stalls too, which leaves the election to Raft's timeout.
