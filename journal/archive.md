# The archive: two writers, one root, no coordinator

## Problem

Nothing outlived the live window of about 35 s. A recording must have every listed part through the loss of a machine or zone, a redeployment and
10 minutes without the store, be complete 3 s after the end, give a clip 5 s after its moment, and cost 0.01 cores, 15 MiB and under one store
request a second per channel.

## Decisions

**Compare-and-swap on a root, instead of a leader.** The options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| A lease in etcd names the one writer | A store that applies a write a minute late lets a deposed writer overwrite the index. Recording would also stop with etcd. |
| Each archiver writes its own index, and readers merge | Twice the requests and storage, two reads per playlist, and holds and deletions race with both. |
| Both write identical objects, and readers list them | A listing per playlist, which grows with the show. The two disagree about the end of a lost timeline, so the bytes are not identical. |
| **One root, replaced with `If-Match`** | Needs conditional writes, which an archiver tests before its first upload. |

Every operation is then a function from one root to the next, and is idempotent: an append, the filling of a gap, a hold, a step of thinning. Which archiver uploads
is only a matter of cost. A response that is lost needs no special case, because the next attempt reads the root and finds nothing to add.

**The index is a tree.** The root is rewritten every 3 s, so it must not grow. A flat list of 5-minute pages would reach about 400 kB after a month of a channel that
never stops. With 256 segments per page and 32 pages per parent, 12 hours have two levels below the root, and a seek reads one page of each.

**3 s per object, all rungs in one.** An upload is two requests, and the standby reads the root about every 9 s. 2 s would exceed one request a second, and
4 s would miss the clip's 5 s. One object per rung would multiply the requests by three, so thinning copies the kept rung instead of deleting the others.

**A gap reserves numbers.** An archiver cannot know whether the other, which may be down, has the segments that it lacks. It waits 20 s and then marks them as missing, one
placeholder per segment. The other can replace them at any later time, and no number changes, so URLs stay cacheable.

**Usage is a property of a segment.** Each archiver multiplies the audience by the segment's duration, and a recording accepts each segment once. Adding up the edges'
running totals would be exact for short visits, but two archivers attribute an increase to different segments, and a failover between them would count it twice.

**Recording causes no encoding by default.** All five rungs of an unwatched channel cost 1.2 cores. By default the recording has what was broadcast, and copies of a lower
rung share one extent. Rungs that an operator names are encoded.

**Retention is a queue in the store.** Keys sort by due date, so a pass does not depend on the number of recordings, and a new cluster continues it.
A review deletes only on [fresh evidence](bugs/loss-601-deletion-without-evidence.md), and an absence counts only in a store that has [the expected identity](bugs/loss-604-absent-store-is-empty.md).

## Measurements

`BenchmarkArchivers`: 20 channels of 10.2 Mbit/s into SeaweedFS, on three shared cores. Figures are per channel, for both archivers together.
Each build ran three times, in turn with the others.

| Build | Cores | MiB | Requests/s |
|---|---|---|---|
| Both archivers spool everything | 0.0087, 0.0093, 0.0098 | 11.6, 11.7, 11.8 | 0.84 to 0.87 |
| Each broadcast cuts its chunks at its own offset | 0.0084, 0.0085, 0.0129 | 11.6, 11.9, 12.0 | 0.84 to 0.85 |
| And the primary uploads from memory, and spools only after 1 s | 0.0071, 0.0073, 0.0075 | 9.9, 10.0, 10.0 | 0.82 to 0.87 |

The offset was expected to save memory, because media times follow the wall clock and all channels uploaded in the same second. Two earlier runs without it, beside a fault
scenario, had peaked at 14.1 and 15.4 MiB, but these runs show no gain. It stays because it spreads the store's requests. Uploading from memory saves a fifth of the CPU time and half
of the disk writes: in the first profile, writing the spool was 28% of an archiver, reading it back 6%, receiving 30%, and sending 10%. What remains is two decryptions, one file and one upload of each byte.


## What failed

- **The start of a broadcast could be lost without a mark.** Seed 290 of 300 random fault schedules: one archiver missed the whole first timeline, and created the
  recording from the second while the other could not upload. Placeholders need sequence numbers, and nothing tells those of an unseen timeline. A recording that
  starts late is now numbered from 1,000,000, and earlier segments go in front.
- **A full spool stayed full for 20 s after the store had returned.** Chunks without media, which keep the cues, counted against the same limit, and they wait for the other archiver. They now have their own.
- **Listing the due reviews every 2 s** cost each archiver 0.5 requests a second, which is more than a channel. It now [lists every 20 s](bugs/hang-603-janitor-scans-the-catalog.md), and remembers the reviews in between.
- **`time.Duration` for viewer time** overflows at 292 years, which 3,000,000 viewers reach in 51 minutes. It is a float of seconds.
- **The checker's first run reported 20 parts of another rung.** A replay lists a lower rung where one has stopped, on purpose. The audit now counts that as a gap on the stopped rung.
- **A new SeaweedFS server delays its second write by 19 s**, which first looked like a hang of the client. It also names Unix sockets in `/tmp` after its ports, so two servers in different network
  namespaces need different ports.
- **A timeline that one archiver had not seen was discarded from the other's spool.** Placeholders had guessed sequence numbers, and a segment that matched none counted as
  not needed. On a running cluster, two losses of all origins during an outage of the store lost 20 listed segments and a confirmed cue. The random schedules had missed it, because they never kept
  the other archiver away for 20 s after the store had returned. A segment now takes over the free placeholders of its gap. Their number is still an estimate of one per second, so a gap
  across timelines with many shorter segments can lack room for some. Those are left out, and count as one missing segment.
- **A longer retention was lost if the channel was deleted within 2 s**, or while the archivers were down, because only a janitor stored it. The recordings then expired by the earlier one.
  A control node now stores it before it confirms the change. Storing it at the deletion instead would let a failed store block a takedown.
- **An expired recording refused its remaining cues and usage.** With a retention shorter than an outage of the store, a janitor can mark a recording as interrupted and expire it before a spool
  has delivered its rest. The root now keeps the last sequence number, so the history is still added, once.
- **The first fixture guarded only the fields of a held, unthinned recording.** Removing any of 13 others, such as `IsDeleted` and `FirstNumber`, passed its test. `version-1.root` sets every field.
- **Thinning deleted an object that an earlier segment still used.** It looked for other references only behind the thinned range, but a late upload can fill a gap before that range too.
- **Concurrent requests with one `archived_id` all succeeded**, so channels with different access rules and retentions shared recordings. The creation now depends on a tombstone of the ID.
