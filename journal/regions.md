# Regions: placement, and a distant etcd

## Problem

Placement ignored distance, so stores, writers and edges were as likely to be in another region as in the host's or viewer's own.

## Design

| Choice | Why |
|---|---|
| Origins of other regions are peers, but no candidates. | They are monitored only during a takeover, so their round trips never look like an overload. |
| They wait 2 s for a distant writer's answer, and adopt a channel 4 s after the origins of its region. | A query between regions needs two handshakes. |
| An ingest node lists only its region's origins, if there are any. | See below. |
| A client of etcd sends one request in 10 s to all members, and keeps the first to answer. | That is the nearest member or the leader, which are equally good. A random member can add a crossing. A member without a quorum cannot win, as it could with a ping. |
| Another region is one more penalty in the router's ranking. | It reuses the overflow of locations. |

## Measurements

`scenarios/faults/regions.yaml`: 80, 170 and 250 ms, 3 channels, 12 faults. Single runs on four shared cores. Only the last was valid, and the first had ten times the bitrate.

| Design | Takeovers | Longest part interval: kill, pause, zone | Frames lost |
|---|--:|---|--:|
| Origins of other regions are no peers at all | 90 | 5.1, 5.5, 1.7 s | 456 |
| They are peers, but no candidates | 24 | 0.9, 1.1, 7.8 s | 246 |
| **And encoders list only their region** | 20 | 1.1, 1.2, 2.1 s | 0 |

The targets are 1 s, and 1.5 s for a zone. They are missed. The choice of etcd's member was in all three runs, and was not measured by itself.

## What went wrong

- Leaving distant origins out of the peers looked simplest. A channel's locators are in all regions, and one that does not know the writer takes it for dead. They took channels from each other every few seconds.
- An encoder tries the address after the one that failed. With its own region merely first in the list, the failure of that region's last origin sent it to the other regions. Those only
  forward it, with a dial timeout of 300 ms that no handshake between regions meets.
- The monitor of etcd's leader gave its handshake 150 ms, so it never connected to a leader in another region.
- After the leader's exit, the second member gave the first 150 ms for a handshake, took it for dead, and campaigned too, 416 ms after it. It now waits for that handshake, whose two round trips cover the first one's election.

## What remains

- A takeover made two writes, each of up to 420 ms, and nothing fenced a lost region. [region-loss.md](region-loss.md) changes both.
- Forwarding an encoder between regions needs timeouts from the round trip. A native encoder needs tiers of addresses.
- A valid later run lost 144 frames in a gap of 7.1 s when a zone with etcd's leader was killed. It kept no logs. After the change to the election, one such kill had one campaign, 2.0 s and no loss.
- In the second run, one far edge twice did not answer a request for a listed 720p part within 2.5 s, 13 and 16 s after its listing. That run left no files. A run with too little CPU time for the link emulator
  had 24 such findings, mostly on rungs that its delays had slowed or shed, and a valid run had none. Two [unanswered fetches](far-edges.md#fetches-that-were-never-answered) could also cause it.
