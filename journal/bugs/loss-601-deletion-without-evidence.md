# LOSS-601: an old setting, a stale end date or one wrong clock deletes recordings

Found by independent tests of recording, of the operator's tools, and of disks and clocks.

## How it showed

- A restore expired, within 3 s, recordings that a later retention of a year kept. So did an archiver that had lost etcd 0.7 s before that change.
- Archivers that returned after 100 s expired a show that had ended 40 s before, with a retention of 90 s.
- An archiver whose clock was 2 hours ahead deleted shows that were seconds old.
- A show that started on an origin whose clock was 10 minutes behind was listed before its predecessor, became `interrupted` while it ran, and was trimmed.
- A PUT that reached S3 12 s late replaced a later retention, and one that was confirmed before the first upload was lost with its channel.

## Cause

The janitor took etcd's cached settings for the newest, the last uploaded date for the end, its own clock for the time, and capture dates for ages and order.

## Fix

**Settings.** etcd and the store both count the changes of each setting that deletes media. etcd's value replaces the store's only with a higher count.
Otherwise the one that keeps more applies, which also covers backups and stores from before the counts. Control nodes write that result to etcd for each channel that appears, and before each change.
A change now always stores the channel, by compare-and-swap, also before its first recording. That object has a checksum.

**Time.** Before its reviews, a pass reads the store's clock from a new object's date, takes the earlier of that and its own, and then has etcd confirm its caches.
An hour of replay usage closes only if an edge's date agrees.

**Age.** A root has the time at which it last grew or became `interrupted`, and the retention counts from the later of that and its end date. A running show is trimmed relative
to its own last date, less any jump of its dates.

**Order.** A new recording whose date contradicts its media sequence numbers gets a second history key.

| Option | Why not |
|---|---|
| The restore reads the store | A recovery would wait for the store, and a stale cache or an old disk of etcd would remain. |
| One count for all settings | After a restore during an outage of the store, a change of the thinning would carry the old retention with it. |
| The time of a change as its order | It would trust a control node's clock. |
| The dates of the media objects as ages | Thinning, or a copy of the store, renews them. |
| History keys by sequence number alone | `--archived-id` numbers a channel anew, usage needs dates, and the previous release could not list them. |

## Cost

A pass with due reviews makes two more requests to the store and one to etcd. A new recording reads its predecessor. A change of the retention reads the store first, and a control node
reads each channel once at its start. Media that is uploaded late expires as much later, and a stalled show is not trimmed.

Two shows that are uploaded at the same moment, after an outage, are ordered by date.

## A single clock

A local `file://` store has the archiver's clock, so a step of that still expired recordings. The archiver now compares it with `CLOCK_BOOTTIME`, and keeps each step of a minute or more in its data directory,
with the boot's ID. A recording's age omits the steps that can have followed its last upload. A date that fits both sides of a step takes the smaller age. After a boot, the downtime is such a step for an hour,
and then only as far as the clock has been set back since.

| Option | Why not |
|---|---|
| One trusted time that follows the uptime | A machine that boots in 1970 and is then set would never expire anything again. |
| Believing any step after a day | A clock that stays wrong would still delete, although the uptime disproves it. |
| etcd's time | On a single machine it is the same clock, and a lease does not count downtime. |
| Storing the later date in the review | Once a clock that was a year ahead is corrected, the review would be a year late. It is postponed in memory instead. |
| Never counting downtime | A machine that runs for an hour a day would keep media for 24 times its retention. |

**What cannot be fixed.** A machine that boots with a clock that is a year ahead has the same disks and clocks as one that was off for a year. The second must delete, so without an outside clock the first does too.

**Cost.** After a boot, expiry is late by the downtime, for at most an hour. A paused virtual machine whose uptime stops delays it by the pause. A running show that a step has passed is trimmed as much later.
An archiver with a new data directory knows no earlier step. The fix was tested in virtual time only.

## Tests

`janitor_test.go` and `clock_steps_test.go` in `internal/archive/archiver`, `history_test.go` in `internal/archive`, and `retention_test.go` in `internal/control`.
