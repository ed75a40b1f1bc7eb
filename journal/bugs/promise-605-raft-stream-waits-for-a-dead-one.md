# PROMISE-605: A member that returned from a partition stayed out of etcd's quorum for up to 5 s

**Found by** a developer's [partitions of regions](promise-605-regions-miss-their-time-targets.md). In 2 of 55, parts were 4.9 and 5.2 s apart, because the member from the previous partition had not caught up.

**Cause.** The leader has one goroutine for each stream to a member, which both writes and attaches a new connection. If the dead connection's send buffer fills shortly before or after the partition's end, that
goroutine blocks for etcd's write timeout of 5 s, while the member's new connection waits.

**Fix.** A member opens a stream only after it has given up the previous one, so the Raft listener closes the previous socket when the next request arrives.

Three control nodes ran in a network namespace with an MTU of 1,500. A follower's packets were dropped for 7 to 10 s, while one client wrote 1.2 kB to the leader at a fixed interval. The table has the seconds from
the partition's end to that follower's first linearizable read. Both builds ran at the same time on shared cores, with eight partitions for each row.

| Interval of writes | Before | After |
|---|---|---|
| 15 ms | 4.2, 0.2, 0.5, 5.1, 4.7, 4.4, 3.8, 5.8 | 0.6, 0.4, 0.3, 1.1, 0.5, 0.4, 1.0, 0.6 |
| 60 ms | 1.5, 1.0, 0.6, 4.9, 0.6, 3.9, 1.3, 0.6 | 0.5, 0.6, 0.5, 1.2, 0.8, 0.4, 1.0, 0.7 |
| 200 ms | 0.6, 0.3, 0.5, 5.0, 0.4, 0.3, 3.7, 3.6 | 0.6, 0.3, 0.5, 0.7, 0.3, 0.4, 1.0, 0.7 |

**Rejected, untried.** A `TCP_USER_TIMEOUT` of 3 s: it is one more timeout, exists only on Linux, does nothing behind a proxy, and would also end the streams of a member that is merely slow.

**Not shown.** The scenario had the fault too rarely to prove that this was its only cause.

**Test.** `TestNewRaftStreamEndsABlockedWriteToItsPredecessorOnly`.
