# The store: one sequence of files per node

## Problem

An origin stores about 80 channels: 400 records and 100 MB per second, each synced before it is acknowledged, and
deleted 20 s later. Records are read only after a takeover.

## Layout

| Option | Verdict (on paper) |
|---|---|
| A file per channel | 400 syncs per second at 2 to 5 ms each, and 80 at once in a burst |
| An embedded key-value store | Compaction rewrites data that lives for 20 s, on a disk that is already half busy. |
| **One append-only file for all channels, replaced every 2 s** (chosen) | One sync per batch, and expiry is an unlink. The index, headers included, stays in memory, so listing a window does no I/O. |

Payloads keep the checksums that the packager computed.

## Write method

The store now overwrites recycled files with `O_DIRECT`. This section is the first decision, which
[later measurements](origin-data-path.md#the-disk) reversed.

A throwaway program wrote and synced on ext4, on a busy shared virtual machine. Medians of three alternating runs:

| Method | 256 KiB | 4 MiB |
|---|---|---|
| Append (chosen then) | 1.4 to 1.7 ms | 5.5 to 22 ms |
| After `fallocate` | 1.4 to 2.1 ms | 5.1 to 20 ms |
| Overwriting a recycled file | 0.9 to 1.4 ms | 4.2 to 5.3 ms |
| Append with `O_DIRECT` | 1.4 ms | 5.2 to 8.0 ms |

The guess was that the journal commit for a growing file would dominate. It costs about 0.4 ms. Recycling would save
that, but a reader would have to tell a new entry from an old one behind it.

The 20 ms cases are probably the first touch of page cache memory, which is slow on these virtual machines. So a
second program replayed 80 channels for 12 s:

| Method | p99 of three runs | Cores |
|---|---|---|
| Buffered (chosen then) | 15.4, 10.0, 5.4 ms | 0.29 to 0.39 |
| Buffered, then `POSIX_FADV_DONTNEED` | 8.6, 3.5, 6.5 ms | 0.30 to 0.33 |
| `O_DIRECT` from a staging buffer | 7.4, 2.9, 5.7 ms | 0.22 to 0.24 |

Both alternatives won the first two runs and not the third. Both also make every takeover read its 20 MB window from
the disk: 350 MB per origin in a zone loss (calculated), when the disk has least to spare. In runs at 80 replicas on
separate virtual machines, a batch took 6 to 9 ms on average and a commit 22 to 79 ms, so the disk was not the limit.

## Failures

- **A failed sync ends the file.** Linux marks the pages clean, so a second sync would succeed without them. The
  replicas in that batch acknowledge nothing more in their generation.
- **Reads bypass the page cache.** It keeps returning the pages of a failed sync. Truncating the batch left a window: after
  a crash between the two calls, the next process synced without an error and listed the batch. An abandoned generation
  serves every record that two nodes list, so a part with one durable copy could be advertised, against P1. Dropping
  the cache at start-up is only advice to the kernel, and rewriting the last batch needs free space. A direct read
  returns what the disk holds. The test erases a payload in the image below a mounted file system, and fails without
  `O_DIRECT`.
- **A recycled file holds stale entries.** Each checksum covers the file's name, which invalidates them at the rename,
  and a random salt, because an encoder could put a forged entry in a payload. The price: a corrupt head at the start of a
  batch looks like the end of the file, so it is skipped as before, but no longer logged.
- **Start-up reads payloads only in each file's last batch.** A batch is written after the previous one was synced, so
  no other can be torn. Verifying all 2.2 GB would take 11 s at 200 MB/s. Every read verifies its own payload.
- **Start-up syncs each file.** A killed process leaves its last batch unsynced, and a listed record counts as
  a copy. The first version skipped the whole file if that sync failed, and the simulation lost a record to it.
- **Expiry uses the monotonic clock only.** A wall clock step must not delete a window, so recovered files get 60 s from
  the start. That alone let a node that kept restarting keep every file; keeping only the newest 24 (d8c5bb6)
  then lost a window in a simulated run with 55 restarts in 17 s. File numbers now count the store's running time, which
  is a lower bound on a file's age, and start-up removes only files that are 22 s older than the newest. That bound is now 77 s, and recovered
  files need no time of their own, since [retention follows the playlist](retention.md#the-stores).

## Disk use and full disks

This is the state at `27bc0500`.

A file receives writes for 2 s, and expires with the last of its records. It is then overwritten as the next file, because the sync of an
overwrite needs no file system journal commit. An origin normally holds about 35 s of its channels, which is 3.6 GB for 80
channels at 10.2 Mbit/s. Provide space for 80 s: a stalled channel retains its files until 60 s of later ones have been written, and only
then are its records copied to the newest file. After a restart, the existing files are kept for at least 17 s beside the new ones.
Records that a takeover has left uncommitted retain no file.

A writer also holds its channels' last five segments in memory. It reads older payloads from the stores when a relay or an edge asks for them.

Reads and writes use `O_DIRECT` where the file system allows it, as ext4 and XFS do; the log line `store opened` says so.
Without it, a starting origin drops its files from the page cache, so that the batch of a failed `fdatasync` does not count as a copy.

### Full disks

A store never deletes a record within its retention. When a write does not fit, it frees expired and uncommitted records. A file that also has retained
records gets holes, which needs a file system such as ext4 or XFS.

If that is not enough, the disk is **full**. It refuses media until two more files would fit, and the node is replaced as a store. It still takes gaps and ends,
for which it reserves 384 KiB per channel in the file `records/reserve`. The node repairs nothing until the disk has had space for 60 s.
A disk that has no free inode and no file to recycle is full too. It takes gaps and ends in its current file, if it has one.

While fewer than two machines have space, origins drop their uncommitted media and refuse hosts with `unavailable`. The channels list gaps, which displace their
records, and resume when those have expired. Disks that hold less than about 35 s of their load therefore alternate between media and gaps. If another program takes the
reserved space too, the playlists stand still until there is space. A takeover that cannot store its copies for 2 s starts a new timeline. Until that has a record,
its writer serves the earlier parts, and playlists get 503.
