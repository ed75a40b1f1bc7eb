# HANG-18: Memory grows under channel churn (bounded, so not changed)

**Found by** the project's own notes: [the soak](../soak.md) raised the resident memory of control nodes throughout its 575 broadcasts.

**Method.** `vaselka up` at 56ff54a, on three cores. Every 0.6 s a channel with a new name was created, published for 3 s, fetched from an edge, and deleted.
One node of each role gave heap profiles after a forced collection, sampled every 16 kB. This is one run of 28 minutes, without transcoding, and resident memory was not recorded.

| Live heap in MB, after this many channels | 20 | 250 | 500 | 750 | 1,250 | 1,750 | 2,250 | 2,750 |
|---|---|---|---|---|---|---|---|---|
| Control node | 12.1 | 16.0 | 17.4 | 19.7 | 19.4 | 19.5 | 19.7 | 19.4 |
| Edge | 133.3 | 133.4 | 133.4 | 133.5 | 133.6 | 133.7 | 133.8 | 133.8 |
| Router | 35.8 | 35.8 | 35.7 | 35.8 | 36.0 | 36.0 | 36.0 | 36.0 |

The origin's heap varied between 8 and 16 MB, and the relay's between 4 and 14 MB, without a trend.

**Cause.** The control node's growth is in etcd's Raft entries, of which it keeps about 5,000, and in its index of revisions, which is compacted.
The soak ended before that log was full. The edge's profiles at 1,000 and 2,750 channels have the same total.

**Test.** None, because nothing was changed.
