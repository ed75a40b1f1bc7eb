# STATE-603: Bills omitted deleted channels, a filter selected every seller, and webhooks lost labels (B3, B5, B6, B7)

**Found by** an independent test of the admin API.

**Usage by label** matched only the present labels of existing channels, so a deletion removed a seller's usage, and a change of labels moved it.
A recording now stores the first labels that its channel had during the broadcast, and spool files carry them. An hour of replays takes those of the latest broadcast that had started.
A recording without labels takes the channel's present or last ones. Rows name the labels that their usage shares, and a filter needs etcd.

Reading every channel for each seller would be quadratic, so a recording also writes two empty objects per label, below `v1/labels/`. A filter reads only the channels listed there, and those that match now.
A timeline of labels per channel lost: it needs a write to the archive with each change, and compares the control node's clock with capture dates.
A flag in etcd for relabeled channels lost too, because a recovery from an older backup drops it.

An independent test of this fix found a whole show billed to the next seller, with late archivers or a change in its first seconds: a chunk had the labels of the moment at which it was built.
A change of labels now keeps the replaced ones in the channel, under the ID of its latest broadcast, and every chunk of that broadcast takes those. It costs one more read of etcd for each change.
Labels in the log's headers would reach every edge, and those of a writer's start differ after a failover. Sorting chunks by date would not help a recorder that starts after the change.
The tester also noted that recordings without labels left the filter once etcd forgot their deleted channel. An archiver now copies each recorded channel's labels to `v1/last-labels/`, and to the index.

**A query** with `;` or a stray `%` was dropped by `URL.Query`, and a mistyped `reason` sold a lot out. Every route now refuses a query that does not parse, an unknown or repeated parameter, and an empty `channel`.

**Webhooks** took their labels from an index in memory, which was empty after a start, and lacked deleted channels. The sender now uses its cache only if that is current and older than the event.
Otherwise it reads the channel at the event's revision, or its last state. Labels in the outbox itself would add up to 10 kB to each of 25 bids a second.

**Remains.** A delayed event needed [another fix](state-603-late-webhook-has-later-labels.md).

**Earlier broadcasts.** A change kept the labels of the latest broadcast only, so the one before it lost its own if none of it was spooled or uploaded by then. The entry now has a media sequence number of
that broadcast, and an unlisted broadcast takes the first entry above its own numbers. Only entries of its stream count, because numbers can fall in a recovery. Dates would compare two origins' clocks.
How many entries a channel keeps needed [another fix](state-603-labels-of-an-unwritten-show.md).

**Tests.** `internal/control/usage_labels_test.go` and `internal/archive/archiver/labels_test.go`.
