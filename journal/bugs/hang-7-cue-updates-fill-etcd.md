# HANG-7: cue updates filled etcd's quota

**Found by** a review against outside specifications.

**How it showed.** With the receiver down, each update added 32 to 38 kB to etcd's history. A quota scaled to 6 MiB was full within
100 s, after which no channel could be created or fail over.

**Cause.** Each event rewrote the channel's whole outbox, and a log state with every revision of the last 16 s. Nothing bounded
the sum over channels.

**Fix.** An event is written once, under its own key. Control nodes read etcd's use of its quota each second, and refuse starts and
updates above 75%. Origins do the same while encoders send cues.

**Failed attempt.** Omitting replaced revisions from the log state brought an update down to 8 or 9 kB. An independent test showed
that control nodes of the previous release, which are upgraded after the origins, then lose webhooks if their sender fails.

**Cost.** In the same run an update now adds 15 kB, and 36 of 340 got 429. With a working receiver it used to add 9 kB. About 175 such
updates a second reach the threshold of the default quota (extrapolated). Origins may now read etcd's status.

**Tests.** `TestSpaceMonitorRefusesWhileHistoryFillsMostOfTheQuota`, `TestCueRequestNamesItsBroadcastAndLimitsSpareEndsAndRepetitions`,
`TestEncodersCuesAreDroppedWhileEtcdIsNearlyFull`, `TestSummaryHasEveryListedRevisionAndOnlyTheNewEvents`.

## A gap in the fix

Found by reading. An origin read etcd's status only when a cue arrived, and a reading counts for 3 s, so an encoder's cues that were further apart were never refused. It now reads the status once
a second from a broadcast's first such cue on. That first cue is still unchecked (`TestEncodersCueIsCheckedAgainstEtcdsQuotaLongAfterThePreviousOne`).
