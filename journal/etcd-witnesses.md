# Witnesses: old etcd data never votes or answers

## Problem

Raft assumes that a member remembers its log. A quorum of restored disks therefore started, answered, and undid confirmed revocations, until a node
with a later change reached it ([LOSS-12](bugs/loss-12-old-control-disk.md)). That design had to recognize a fork afterwards, and each of its parts had a
limit: checksums of keys until a compaction, 16 epochs, hashes between members, a marker with a file's creation time, and a match on the text of Raft's panic.
Its filter on Raft's messages also cost a member its first proposal now and then, and two snapshots under a leader left no quorum ([HANG-170](bugs/hang-170-join-takes-a-single-members-quorum.md)).

## Design

If no fork can start, positions are totally ordered, and Raft's own (term, index) is all that anyone must remember.

1. The admin API confirms a change once a write quorum of three origins, in different zones, has synchronized a position that covers it.
2. A member starts etcd only with a log that reaches the newest position of a read quorum of them, and of every member that answers.
3. A member that is behind copies the database and log of one that is not, under its own ID, before etcd starts. The result is as if the leaders had sent it
   those entries. Any election among such members is safe, so nothing filters Raft's messages, and no leader meets a member that has forgotten what it acknowledged.

`internal/cluster/metadata/witness` has these decisions without I/O.

| Choice | Rejected, and why |
|---|---|
| Origins are the witnesses. | Control nodes: they are restored together with etcd, so a majority of them adds nothing to Raft's. |
| Only the admin API waits. Members push all other positions every 0.2 s. | Every write, or every read: each takeover would wait for an origin's disk at the moment when origins are failing, and for another region. The loss of two particular origins would stop all takeovers. |
| Origins call the members. | The reverse needs the origins' addresses, which only a running etcd knows, and which change in an orchestrator. |
| The set changes through a joint set, and each record names its set, so old witnesses lead old data to the new ones. | Dropping silent witnesses by etcd's quorum alone: stop the origins, revoke, restore, and nothing has seen the change. Leaving on a drain: a stop of the cluster, the usual time for a snapshot, would empty the set. |
| A member that is behind always copies. | Comparing with the leader's `Match`: etcd does not export it. Joining under a new ID: that needs a quorum, which two snapshots lack. Starting only a quorum that includes the newest member: the order of starts decides it. |
| If all answers come from the disks of control nodes' machines, all control nodes must answer. | A majority, as elsewhere: in the guide's three machines, two restored machines are a majority of both. The cost is an override when a machine does not return from a power loss of all three. |
| If all witnesses and members answer, empty disks count. | Waiting for a quorum with records: origins with ephemeral disks would block every restart, and nothing could ever arrive. |
| A start with silent nodes raises the term to the Unix time. | Adding a constant: the lost history has added the same one. A returning member with a higher term would win an election with the other fork. |
| The node serves the Raft port, and passes etcd's paths on. | etcd's listener takes no further handler, and its client port answers only with a quorum. |
| No external etcd | Nothing can keep its members from starting. Its removal also ends [HANG-60](bugs/hang-60-etcd-hides-its-size.md). |

The copy also replaced etcd's own join. A new member starts as a restarted one does, which removed the retries for old member lists, and the learner that knew no peer.

## Measurements

Three control nodes, three origins and one live channel on three cores. Three alternating runs of the commits before and after the witnesses; the takeovers are from the last two.

| | Before | After |
|---|---|---|
| Creating a channel, medians of 200 | 5.6, 5.8, 6.4 ms | 12.2, 9.9, 12.1 ms |
| Takeover after a kill, medians of 5 (maximum) | 8.9, 10.6 ms (26.9) | 8.0, 10.2 ms (18.9) |
| All control nodes killed, until all are healthy, medians of 10 (maximum) | 1.79, 1.74, 1.67 s (7.0) | 1.11, 1.01, 1.16 s (1.37) |
| One killed during a write, until it is healthy | 0.60 to 0.63 s | 0.60 to 0.63 s |
| The same with 100 MiB in etcd | 0.62 to 0.64 s | 1.9 to 2.1 s |

The simulation runs 2,000 seeds of crashes, restores, lost messages and changes of the set over a model of Raft. Without the comparison of positions, 897 seeds lose a confirmed change;
with a smaller read quorum, 191; without the joint set, 2. Using the member's own set in place of the newest failed no seed, so it has a directed test.

On real processes, two runs of 100 s created channels through all three control nodes during 56 random rounds of kills, pauses and restored snapshots of one or two members.
All 5,260 confirmed channels were on every member after each round, and no member panicked or lost its first proposal.

With proxies that put 250 ms of round trip between three zones, in one run: the first start took 11 s, a restored member 6 s, and a restart without one zone 9 s. Creating a channel took
1.8 to 4.1 s, which is close to the 5 s after which it is pending. A confirmation needs two linearizable reads and one round trip to a witness.

The package did not shrink much: 5,666 lines against 5,671. The old mechanism's files went, but the copy, the listener and the changes of the set are new.

## What went wrong

- A member without a set published an empty record, and then took only origins that followed no cluster yet as candidates. The first witnesses were selected only
  because origins usually start at the same time. It passed a whole run of the tests, and then failed two tests of the next (`TestOriginsThatAlreadyFollowEtcdBecomeWitnesses`).
- `vaselka up` with fewer origins than its last run would have waited for the missing witnesses. It now starts without them, and removes them.
- Data from before the first witness, such as an earlier release's, names nobody to wait for. Waiting for the roster's origins was rejected, because an upgrade starts the control nodes
  first. Such a member waits 1 s for reports, and a running one exits if a report is ahead of its quorum.
- Origins that were replaced in turn under new names, each as soon as its substitute was healthy, left every change pending until `node remove`, even if the substitute
  started first. An idle origin exited before its report said that it drained, so it counted as available for 6 s, and by then the previous set had no quorum. A canceled call now
  makes an origin unavailable at once, and a draining witness stays until no change of the set is due (`TestOriginsAreReplacedInTurnUnderNewNames`).
  A fixed delay in the drain was rejected, because it slows every stop and proves nothing.
- etcd does not update its applied index when it installs a snapshot. A position that is behind the commit index is therefore refused, not confirmed.

## Writes that wait for no witness

The first design left a takeover unprotected for 0.2 s, and for as long as two witnesses were down. Two restored members could then start without it, and a second takeover
could open the same generation again. But nobody acts on a write before some origin has seen it, so every origin now reports the highest revision in any answer of etcd, from memory
and, 0.2 s later, from its file. A member whose data cannot reach that revision waits. With a silent member it first gives origins 1 s to report.

| Option | Why it lost |
|---|---|
| Takeovers wait for the witnesses | As above |
| Members add their Raft position to each answer | Watch events have no room for it, and stores learn a generation from those |
| Compare revisions after the start | The restored members have then elected a leader with a later term, and the third loses its data |
| Random generation IDs, so that stores notice a lost takeover | It leaves lost sequence limits and events |

A stopped member's revision is that of its database plus one for each write in its log that the database lacks. That is an upper bound, so it never blocks current data. It is too high by
the transactions among those entries whose comparison fails, which are those of the last 100 ms before the snapshot. `TestSnapshotsWaitForAWriteThatNoWitnessHas` fails without the comparison.

## What remains

- **No rule can detect** a restore of all disks that have the change, or of enough that the others may be silent. The answering disks are then those of a cluster in which the change never
  happened. This is an [assumption](../docs/reference/promises.md#assumptions).
- A write that no witness has yet can be lost to a restore if every origin that has seen it is silent, or has lost it in a crash. If a member that has applied such a write is paused during that
  restore, it returns with committed entries that the others lack. By reading, it then stops applying, or its leader panics and restarts; its own restart repairs it. This was not tested.
- Three regions need a witness in each. The set is spread by zone only.
- A restart copies the whole database when the log alone would do. At 100 MiB that costs 1.4 s.

## When a control node starts

This is the state at `27bc0500`.

etcd's leader selects one origin in each of up to three regions or zones, or on each of three machines if there is one zone, and logs their names. It replaces one that drains,
disconnects or is silent for 6 s, if its zone has another origin. A draining witness waits up to 3 s for that, so origins can be replaced in turn under new names.

| The node finds | It starts when |
|---|---|
| Other control nodes with a leader | It has caught up. |
| No leader | A majority of the control nodes and of the witnesses answer, and one control node has all that any answering origin has seen. If a control node is silent, origins get 1 s to answer. One such node is enough, whatever the age of the others' data. |
| No leader, and only answers from the disks of control nodes' machines, as in the deployment guide after a power loss | All control nodes answer too, because a snapshot of a machine includes its witness. |
| Too few witnesses that still have their disks | All witnesses and control nodes answer. |
| That it has been replaced or retired | Never. It exits until its data directory is emptied. |

## A worked failure: two control nodes start from last night's snapshots

1. An operator revokes a stream key. etcd commits that, two witnesses sync its position, and the API confirms it.
2. All control nodes stop. Two are restored from snapshots, and the third stays off.
3. The two would form a quorum in which the key is valid. Before they start etcd, they ask the witnesses, and find a position that neither has. They wait, and log it.
4. Running shows continue, as in any outage of etcd.
5. The third node returns. The others copy its data, keep their own as `etcd/member-replaced`, and start. The key stays revoked.
