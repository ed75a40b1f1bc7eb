# LOSS-604: an absent store is taken for an empty one

Found by an independent test of recording, and by a comparison with S3's documentation.

## How it showed

With a `file://` store unmounted for 20 s, 15 segments were lost and no error was counted. Behind a proxy that answered 404, a replay and a deletion got 404.

## Cause

An absent key was the only sign of an absent recording, so archivers started a new one in the mount point, and both spools dropped their chunks. The S3 client reports any 404 as `NoSuchKey`.

## Fix

A store has `v1/identity`, which etcd and backups also have, by the store's URL. `objectstore.SharedStore` reports an absence, or the end of a listing, only after it has read the expected identity.
A directory is also verified before and after each write. A bucket's 404 needs an S3 error document. The guide names the permissions.

A control node or archiver creates the identity only if etcd has none, and not before a new cluster has its first channel or its restore. Routers and edges expect the first that they see with a valid checksum.
Until a store of an earlier release has one, any of its channels stands for it.

An empty directory gets an identity only if etcd's table has an entry, which rules out an unregistered store of an earlier release. A new cluster writes `no-legacy-store` in the transaction
that precedes its first channel. So does an upgraded control node without `--archive-url` that sees no archiver. Otherwise the operator creates an empty `v1/identity`. A bucket is no mount point, and needs neither.

| Option | Why not |
|---|---|
| Refuse an absent root directory | A mount point exists while nothing is mounted. |
| Keep the identity in the archiver's data directory | A new archiver, and every recovery, would create a second store. |
| Let a store with data displace an identity that began in an empty one | The media in the mount point is lost by then, and a mount point can have files of an earlier release. |
| Take an archiver's data directory as proof of earlier recordings | One that uploads from memory leaves nothing there, and a new machine has none. |
| Accept an empty directory after a delay | A mount can take longer. |
| Verify every request to a bucket | It would double the requests, and `If-Match` already proves which store has the root. |

The first version failed when another node registered the identity at the same moment. A new cluster's first change of a retention was pending in 1 of 240 starts, and in 0 of 800 once a node took that identity.
It also recorded nothing in a new store while the control nodes had the previous release, which refuses the table. The second had an archiver create the identity anyway, and register it later.

An independent test of that fix then found two bugs. In the upgrade, a node that started before its mount made the mount point the store: 6 shows lost 18 to 21 segments each, and the real store was refused.
"No entry" had been taken for "no store". And an edge that first saw a damaged identity expected it until its restart, because the identity had no checksum.

A third test found that a mount point into which the previous release had once written still became the store, because any one channel counted as proof. A show was lost in 2 of 2 runs.
No content tells the two apart, so nodes now compare them. Each publishes in its registration when its directory got its newest broadcast, or its identity, by the file system's clock.
A directory that is older than one which a running node has seen gets no identity. Routers and edges are upgraded first, so archivers have their reports. A writer no longer
uses a directory before that decision, which also keeps it out of a used mount point at any later start without etcd. The archiver's systemd unit now starts after `remote-fs.target`.

| Option | Why not |
|---|---|
| Require the newest broadcast of etcd's log states | Control nodes of the previous release refuse that table to archivers, and a state is reclaimed after a minute. |
| Always require the operator's empty file | Every upgrade with a `file://` store would stop recording. |
| Compare the times of the roots | An archiver of the previous release can still review a recording in the mount point. |

If every upgraded node has started before its mount, none has seen the store. So a directory also gets no identity while `/etc/fstab` lists a mount point on its path that has its parent's device.
The kernel's list of mounts would not do, because the systemd unit's `ReadWritePaths` binds that path. A stale line costs the operator's empty file, and archivers spool until then.

**What cannot be fixed.** A mount that a script or a systemd unit makes later leaves no trace that the nodes read. Its mount point then has the same files as a local store whose last show was as long ago,
and etcd has forgotten later shows after a minute. The local store must be accepted, or every such upgrade stops recording. An edge in either state answers 404 for recordings until the mount.

## Cost

An absence, a complete listing, a creation and a deletion take one more read. A lost store's replacement at the same URL needs its identity from the operator.
A cluster of an earlier release whose `file://` store has no recording needs the empty file, and spools until then.

## Tests

`shared_test.go` in `internal/archive/objectstore`, and `TestRecoveredClusterExpectsTheStoreOfItsBackup` and `TestOnlyANewClusterIsKnownToHaveNoLegacyStore` in `internal/control`.
