# The origin's data path: the disk and the wake-ups

## Problem

An origin must hold 80 replicas with a p99 of 30 ms from a part's last frame to its commit, also when all channels end
their parts in the same instant. On separate virtual machines the median was 15 to 20 ms and the p99 about 100 ms. In a
run with 48 replicas per machine, a commit took 12 to 19 ms on average. A sync took 3.5 to 5.1 ms, and one was in progress
most of the time, so a record first waited for the previous one.

## The disk

A program wrote and synced 120 MB in 2 s on a shared AMD EPYC virtual machine. Medians, in ms:

| Method | 256 KiB, ext4 with a journal on a loop device, two runs | 256 KiB, ext4 without a journal, two runs | 4 MiB, without a journal, one run |
|---|---|---|---|
| Buffered append (before) | 8.2, 5.9 | 3.4, 1.9 | 28.3 |
| `O_DIRECT` append | 8.5, 6.3 | 1.8, 1.8 | 4.7 |
| `O_DIRECT` after `fallocate` | 7.6, 8.2 | 1.8, 1.9 | 4.6 |
| **`O_DIRECT` over a recycled file** (chosen) | 2.5, 2.1 | 1.6, 1.5 | 4.9 |

- **Direct I/O** removes the first touch of page cache memory. These machines return free pages to their host, so a
  page is slow again each time that it is allocated. That was 18% of an origin's CPU, and is the 28 ms.
- **Recycling** removes the journal commit. `fallocate` does not, because a write must still mark its extent as written.
  [The first measurement](store-format.md) put that commit at 0.4 ms, on the file system that has no journal.
