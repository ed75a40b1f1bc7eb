# HANG-9: Without etcd, a channel does not resume when its store returns, or freezes after 17 minutes

**Found by** an independent test of the log, and a record of clients' requests under faults.

**Symptoms.** Without a quorum, a store was paused for 25 s, and the channel stayed stopped after its return. A channel with segments of 0.53 s froze after 17 minutes without etcd, where 30 are promised.

| Cause | Fix |
|---|---|
| A writer stopped itself after 16 s without a confirmation, and only a write to etcd starts another. | It never stops for that reason. |
| Members could not renew a lease that was 30 s old, because one may have forgotten a seal and joined again. | An acknowledgement identifies its replica. The replicas that answered within the lease can renew it at any age. |
| Without a spare origin, the writer dropped the silent store. If etcd missed that, nothing could renew the lease. | The writer probes a dropped store while etcd lists it. |
| The sequence limit could be only 1,800 ahead. | It stays 4,000 to 4,800 ahead. |

**Not fixed.** A store that *restarts* during the outage still cannot resume the channel. It may have been sealed, and a new timeline may be running beyond a partition. A seal
on the disk would not help, because a node may return with an old or empty one.

**Failed attempt.** The restarted store's answer renewed the lease. 6,000 random seeds passed. A simulation that cut the writer off from etcd and from the next writer, but not from that store, then confirmed
a position of the old timeline after the new one had committed, which breaks P3.

**Cost.** A writer raises its limit every 800 segments instead of 1,800. An abandoned timeline skips up to 4,800 numbers instead of 3,600. A writer that is cut off keeps its window in memory until it learns of its successor.

**Tests.** `TestChannelResumesWithoutEtcdWhenItsStoreReturns`, `TestMemberThatHasForgottenItsSealRenewsNoLease` and `TestChannelOutlastsADayOfShortSegmentsWithoutEtcd`.

**24 hours.** That needs a reserve of 173,000 numbers. The discontinuity limit was derived from the sequence limit, so a timeline that was lost with all its members would have raised it by as
much, and hls.js [scans an array of that length](hang-22-hlsjs-and-large-discontinuity-numbers.md). It is now a limit of its own, 4,800 ahead, which the writer respects
(`TestDiscontinuityLimitHoldsWithoutEtcd`). A lost timeline skips 173,000 media sequence numbers, so 2^31 lasts for about 11,000 successive losses beyond one every two days.
The fixed margin of a restore covers 57 lost timelines instead of 2,000, and that of a backup which is a day old 85 more. It was not raised: a restore starts a new stream, whose URLs do not
depend on it. The day is simulated with 100 numbers per record; no process has run for a day without etcd.

**Two recoveries from one backup.** With a backup that is a day old, the second starts 51,000 higher if it is 10 minutes later. That had covered ten timelines lost in between, and with the long reserve
covered none. It was first accepted, as only a playlist URL without `?stream=` can notice. But `scenarios/faults/new-timeline.yaml` does exactly that, and its numbers fell by 116,000. No margin that stays
below 2^31 grows 36 times as fast. The reserve is therefore 4,800 again for the first 172,800 numbers after a recovery, which needs no clock, and channels outlast only 30 minutes without etcd meanwhile.
A bound from the surviving members, as for discontinuities, would not cover a restart of all nodes.

## A restart within the lease

The failed attempt let a restarted store renew the lease at any time. It may now only *extend* a lease that has not expired, and a takeover needs one process that has refused the writer for the whole fence delay.
A later process of that node then answers only after the lease has ended. A store that is back within about 5 s no longer stops its channels.

- The new process knew no peer's address without etcd, so its answers went nowhere, which the simulation could not show. A ping now carries its sender's address.
- The arbiters' pause after a start had relied on the long lease, which can now be extended. A takeover therefore needs their refusals at the same time, and from the same processes, for the whole short fence. That also closes
  an older hole, found by reading: a revocation that was older than the pause still counted.
- A member that is only marked as removed no longer starts the long fence, because a process of that name may be running. The operator removes the other lost members too.

**Still open.** After a longer absence, the store may have been sealed for a whole fence. A generation that needs the restarted store for its quorum stops in any case.

**Tests.** `TestChannelOutlastsTheRestartOfAStoreWithoutEtcd`, in the simulation and with processes. `TestRestartedMemberExtendsNoLeaseThatATakeoverHasOutlasted` fails without either rule.
