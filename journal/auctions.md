# Twenty updates of a cue a second

## The problem

26 of 60 price updates in 10 s got 429. The limit of 2 a second protected three things that grew with each revision: playlists and record headers, which kept it for 16 s,
and the log state in etcd, which copied the header's list with every write. At 20 a second the list would have had 320 revisions, about 70 kB.

## Design

A revision is now in at least one record, and is listed only if it fits. That one record is all that the event tracker and the archiver need, so neither changed.

| What | Keeps |
|---|---|
| A record | The listed revisions, and once each revision that it supersedes without listing |
| A playlist | Each cue's newest revision, the previous one, and 3 KiB of older ones. That is 16 date ranges in an auction: about 3 s, by which a picture can trail. |
| The log state in etcd | The newest two of each cue |
| The archive | All. Intermediate revisions have pages of their own, with dates, so a replay's minute reads two or three of an hour's 350. |

These were compared on paper for the playlist:

| Option | Why not |
|---|---|
| Only the newest revision | Its start is ahead of every picture, and a stock player that keeps removed ranges would never see the previous one end. |
| One revision a second for the whole window | A listed `END-DATE` cannot change, so the kept ones would have holes, and the price would flicker. |
| A higher limit and nothing else | Each part would have carried 80 date ranges to each viewer. |

A player shows a cue's oldest listed revision until that starts, so a long title costs only that a price appears up to 3 s before its frame.

**An overtaken update.** A request that a later one had overtaken used to succeed without a revision. With concurrent bids on three control nodes, the history would have lacked
confirmed prices. Updates are now sorted within a record. One that misses its record gets a revision, and a second one restores the later values on the same frame.

**A cue that runs out** is marked in the record that reaches its end. Comparing the dates of two records needs no mark, but dates go back after gaps, and a new timeline has no previous record.

## Measurements

`TestAuctionsOnManyChannels` with 200 channels, each with 20 updates a second for 30 s, on a quiet machine of 32 cores. It has three control nodes, four origins, two archivers and a webhook receiver.
Three alternating runs each:

| Version | Refused | Median, ms | p99, ms | Control nodes, cores | Origins, cores |
|---|---|---|---|---|---|
| One connection per writer | 0 of 120,000 | 370, 300, 324 | 1,329, 575, 598 | 8.9, 7.8, 7.8 | 4.6, 4.0, 3.9 |
| Also no read of the channel, and shared confirmations of the witnesses | 0 | 291, 297, 289 | 572, 565, 550 | 5.9, 5.4, 5.6 | 4.0, 3.7, 3.9 |

The first run's host was short of CPU time. The last two changes were measured only together, and a TLS handshake per update was never measured. Every confirmed price was in the history
and in the webhooks. Half a part, 100 ms, is the floor of the median. A client that waits for each answer therefore reaches 5 updates a second at most: only a record commits a change.

etcd's history grew by 38 kB a second per channel. With compaction every 5 minutes, 70 channels would have reached the limit of 75% of 2 GiB, by calculation. Control nodes now compact to 30 s
from 40% of the quota. With a quota of 128 MiB, 20 channels then ran for 220 s without a refusal, in which they write about 170 MB.

## What went wrong

The first version broke the comparison of the two players' cores: the Go player extends the oldest revision in its status, and the port outside its core.

## Overlapping updates, and cues at the limits

This is the state at `27bc0500`. [The order of updates](order-of-updates.md) has replaced it, and the extra revisions of an overtaken update.

- One request takes effect at most once. If two updates overlap, each attribute keeps the value of the request that arrived later,
  to within the time that one message takes from a control node to the writer. If a failover hides their order, the delayed one gets 503.
  An update that a later one has overtaken still gets a revision, which a further one with the later values replaces on the same frame.

A start or an update gets a 429 at any of these limits, and then has no effect. If a fault leaves that uncertain, it gets 503.
An end is always accepted. A native encoder's own cue is dropped instead,
except at the limit of webhooks. In a broadcast with over 32 cues, it is also dropped while a new writer cannot read the used IDs from etcd.
