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
