# LOSS-12: a control node that starts from an old copy of its disk votes and answers

Found by the project's own journal, and reproduced by an independent test. **[Witnesses](../etcd-witnesses.md) have closed it, and have replaced everything below.**

## How it showed

A member with old data and one that had missed a write formed a quorum, and the confirmed write was gone.

## Cause

Raft assumes that a member remembers its votes and its log. etcd cannot tell old data from current data.

## Fix

Partly fixed. Each start writes a marker file that holds its own creation time, which no file copy preserves. A member whose marker does not
match is treated as one without data: it waits for a quorum of the others, and joins under a new ID. If all members have copies, they agree
to start from them, so that a cluster can still be moved. The change time was rejected as the mark, because `chown -R` changes it, as
Kubernetes does at each mount.

That left a restored disk snapshot, and old copies of all members. No local rule can fix these. Let A and C confirm a write that B misses,
stop C, and restore A's snapshot. A and B then hold exactly the bytes that they would hold if A had only been off. Refusing that state would
also refuse the documented recovery in which a second control node returns. The last section narrows the case with witnesses.

## Cost

One file and one fsync at each start. Moving two of three members by copying at the same time needs the word `current` in their markers.

## Tests

`TestOldCopyOfAControlNodeDoesNotVote` in `e2e`, and the expected failure `LOSS-12`.

## What an independent test of the fix found

A copy of a running member that was written back over the same files kept a matching marker. The marker is now replaced each second, at
the cost of an fsync (`TestCopyThatIsRestoredInPlaceIsRecognized`). Copies of all members with different ages made etcd panic.

## Witnesses

Every client of etcd now remembers the newest revision, write and deletion that it has seen, and its probe reads those keys in the same
request. The revision alone was rejected: three restarting control nodes register within a second, which reuses the revision of a lost
revocation. Raft's term was rejected too, because the two histories elect the same next term. A write has a random ID, so it is unique to its history.

- A client that misses its change treats etcd as unavailable, and keeps its caches. That also works with an external etcd.
- It attaches the witness to its probes. An embedded member checks it against its own store, and refuses all clients for 10 s. Only origins
  and control nodes count, so that an edge's certificate cannot stop etcd. A rebuilt etcd has another history ID, and is accepted as before.
- Origins and control nodes keep the witness in a file, for a power cycle. Origins may not read admin tokens, so a revocation also writes `history/revocation`.
- A starting control node checks the witnesses in the other nodes' status reports before it serves the admin API. Without that, it would accept a
  revoked token until the first origin had reconnected.
- A member checks its own witness before it starts. The first attempt only caught Raft's panic in the returning member, and failed: that member
  acknowledged an index beyond the leader's log, and the leader panicked where no hook reaches.
- A member that lacks what it had acknowledged to a running leader marks its data as a copy and exits, in place of Raft's panic.
- If all members have copies, the smallest quorum with the highest commit indexes starts first. Its leader needs every vote, so it has the newest log.

An independent test of the operator's tools found two more cases. A copy from before the upgrade had no marker, and passed as the original.
Members now publish through Raft that they have one, and a member without one asks a quorum's Raft ports first. Copies at new addresses
never elected a leader, because etcd keeps the old ones; the log now says so, and the manual gives the way.

Reading found that a member which had agreed to start from its copy took a starting peer's silence for a withdrawal. It then removed its own ID, and
could start under that ID. It now keeps the agreement once any member has started.

**What no rule can fix.** If no reachable process and no reachable disk has seen the lost change, the reachable world is bit for bit the one
in which the change never happened, and in that one the cluster must start. Waiting for every node that ever ran would turn one lost machine into
an outage for good. So a quorum of old data answers until a witness reaches it, and what it confirms meanwhile is in a second history.

**What could still be fixed.** The file is up to 100 ms old. Edges and ingest nodes protect only themselves.

**Cost.** A periodic probe reads two or three keys in place of one. Each origin has one more watch. A control node that starts while the others run
without a quorum waits up to 0.5 s longer. An origin's certificate can stop etcd with a false witness, for as long as it repeats it.

**Tests.** `TestClientRefusesAnEtcdThatLacksWhatItHasSeen` in `internal/cluster/metadata`, `survey_test.go` in its `etcdserver`, and `e2e/etcd_rollback_test.go`.

## A member that ran on with the newer data

A paused or cut-off member never restarts, so it never checked its witness before it met the old quorum. It acknowledged an index beyond the
leader's log, and the leader panicked; or the logs had the same terms, and the two histories merged unnoticed. Four runs gave two panics, and two clusters that refused nothing.

A resumed process cannot act before its Raft streams do, so the rule is on the other side. A member that starts from its disk drops a peer's Raft
messages until it has compared etcd's hash of their keys at the highest common revision.

| The peer | Admitted |
|---|---|
| Has another hash | No. Its witness then stops the quorum. |
| Has more revisions | While the member has no leader, or if it is the leader. Without a leader, too few others are admitted for a quorum without its vote. |
| Has no more revisions | Yes, within that limit |
| Led a quorum when the member started | At once. Otherwise the member's first proposal was lost, and its start waited for etcd's request timeout. |

The first version also filtered a joining member's peers, and crashed it: etcd panics if a node that is not yet a member is cut twice.
The second cut a peer that was ahead again after the election, which can lose its first proposal. An independent test saw 2 of 40 restarts take 7 s.
Now that such a peer stays, one member's start took that long in 1 of 90, for an unknown cause. Shows resumed within 2 s in all.
The witness file is now synchronized, because a power loss is the usual occasion for a restore.

**Cost.** Each start hashes the peers' databases, which blocks their writes meanwhile, so a repetition waits ten times as long as the hash took. A start
without a leader waits up to 0.3 s for a silent peer. Origins and control nodes make two fsyncs per 100 ms while etcd changes.
In 96 random restarts of three and five members under writes, none was refused and no write was lost. A restart of all members took about 0.5 s longer.

**Tests.** `TestResumedControlNodeDoesNotCrashAQuorumOfOldData` in `e2e`, `TestSelectPeers` and `TestWitnessFileIsSynchronizedBeforeAndAfterItsRename`.
`TestRunningControlNodeRepairsTheSnapshotsOfTheOthers` also passes without the fix: it shows that the filter does not prevent that repair.
`TestRestartedControlNodesElectNoLeaderWhileAPeerIsAhead` fails without the filter.

## After the old quorum has compacted

Both checks above need etcd's history. Ten minutes after its start, or after `node defragment`, the old quorum has compacted it. A witness then
took its missing key for a later deletion, and hashes were incomparable, so a control node with the newer data returned and stopped nothing.

A history can fork only when a quorum forms anew. A member that starts from its disk and finds no leader therefore rewrites the key of the history ID,
which starts an **epoch**. The value lists the write ID and revision of the 16 epochs before it. Every probe reads that key already, and a witness
keeps its epoch and revision. An etcd that was in another epoch at that revision is refused. Members compare their epochs if their hashes are incomparable.

| Rejected | Why |
|---|---|
| No compaction while a member is absent | etcd would fill, and a bound would only postpone the loss. |
| Refusing whatever cannot be compared | That includes every node that was off for ten minutes. |
| A key of its own for the epochs | Each probe would read one more, which the users of an external etcd may not be permitted. |

In 1 of 20 runs on overloaded cores, the paused member had been the leader, was admitted, and panicked. Four directed runs did not repeat that. By reading, its first
heartbeat needs no stream and passes etcd's filter, and a leader was admitted without a comparison. It now needs one (`TestSelectPeers`). The other possible cause remains: a
leader that has not yet noticed the loss of its quorum when a member starts is admitted at once.

**Limits.** A witness from before the listed epochs, or about five restarts of all members, is accepted. An external etcd has no epochs, so there
the check still ends with its compaction. A full etcd at first got none, which an independent test turned into a loss; it now gets it within 0.1 s of having space
(`TestFullEtcdStartsItsEpochOnceItHasSpace`). Two diverged members that both start without a quorum cannot read each other's epochs,
and merge or panic; the witness then still refuses all clients. The embedded etcd takes no further handler on its Raft port, which could serve them.

**Cost.** One write for each such start, and up to 0.8 KB in each probe's answer. A member that starts after missing a compaction waits 3 s for
a peer that has restarted meanwhile, because its client port, which that peer asks, does not answer yet. An independent test found that this delayed a quorum too,
which returned in 4.6 s instead of 1.1 to 2.1 s. A member without a leader now waits 0.3 to 1 s (`TestQuorumWaitsBrieflyForTheEpochsOfAStartingPeer`).

**Tests.** `TestWitnessDetectsAForkAfterACompaction` in `internal/cluster/metadata`, and `TestQuorumOfOldDataIsRefusedAfterItsCompaction` in `e2e`.
Its first version passed without the fix: the snapshots had no channel, which is refused by another rule.
