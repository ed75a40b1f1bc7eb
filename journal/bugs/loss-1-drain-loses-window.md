# LOSS-1: Draining or replacing origins in turn loses listed parts

**Found by** three independent tests: of the log, of the operator's tools, and a record of clients' requests under faults.

**Symptom.** A channel's three stores were drained in turn, each after `vaselka_cluster_under_replicated_channels` read 0. No node crashed, and
15 of 15 parts under 7 s old were gone. Two drains and one kill, or three restarts with empty disks, did the same.

**Cause.** A store that joined a channel received only the records from then on. The drain and the metric counted members of the open
generation, and not copies of the window.

**Fix** (`internal/partlog/repair.go`). A takeover lists in `State.IncompleteStores` every member that is not known to have all earlier
records: a new one, one that lagged, and all of them after an abandoned timeline. Such a member copies what it lacks, and removes its name. The
metric counts channels with such a name, ended ones included. A draining holder waits until two members are complete, or no running member
is incomplete. `State.FormerStores` keeps the names of dropped members and of the members of empty generations, which had been forgotten as holders.

Holders may be gone for good, so a member cannot wait for all of their lists. It is complete when its own disk has no hole back to the
first retained sequence number: a start of the playlist that some node has known for 17 s. It is also complete when all holders
have listed and it has their records. `State.History` now covers 64 segments instead of 40, which were only 20 s of the shortest segments.

| Option | Verdict |
|---|---|
| A drain waits until its records have expired | On paper: that takes 30 s, the drain's timeout is 20 s, and a stalled channel's records never expire. |
| The writer pushes the window | On paper: up to 18 writers would share one disk, and none could pace it. |
| The draining node compares the members' lists with its own | On paper: three lists of 175 headers per channel and poll, on the lane that must stay free for pings. |
| **Each member pulls, and etcd has the result** | Chosen. |

In the first version, a simulated drain of ten channels took over 10 s. The first guess, that the member's write to etcd waited for the budget of
changes, was wrong. Four requests in flight were too few for small records, so that bound is now in bytes. The simulation then found a member that
counted as complete with a hole: the record's only listed holder had drained, and the others had copied it after their lists. Lists are now renewed then.

**Cost.** A new store reads and writes up to 30 s of the channel, 38 MB of the reference ladder (calculated), within the node's existing limit of 320 Mbit/s.
It makes one more write to etcd. The metric stays above 0 for the repair, and for about 30 s if the store is of an earlier release, which copies
nothing. The state has two new optional fields, and two messages use a field that was 0.

Its effect on failovers is not established. In `origin-crash.yaml`, on three cores of an overloaded machine, the longest interval between parts was 528 and 558 ms, against a
target of 400. It was 490 ms with the copies switched off, and 352 ms before this and the other fixes of the same time. No run lost a frame.

**Tests.** `TestWindowHasTwoCopiesAfterEachDrain` and `TestReplacementOfALostStoreReceivesTheWindow` in the simulation, whose every seed now also checks
that an unmarked member has the playlist's records. `TestEndedChannelIsUnderReplicatedWhileAStoreLacksTheWindow` covers the metric.

**A changed test.** `TestWriteToARecycledFileFlushesTheDisk` needs an expired file. Age alone no longer expires one, so it now starts the retention and sets the store's clock to 60 s instead of 22 s.
Its writes, and its check of one flush per batch, are the same.
