# SECURITY-607: a versioned bucket keeps deleted media

Found by a comparison with S3's documentation.

**How it showed.** All 14 MB of a deleted broadcast remained as noncurrent versions, and so did every root with its cues.

**Cause.** A deletion without a version ID only adds a marker.

**Fix.** Once a write has returned a version ID, a deletion lists each key's versions and deletes them. An expiry or a broadcast's deletion also removes the earlier versions of its root.
Asking for the bucket's versioning would need one more permission on every bucket. If a policy or Object Lock protects versions, the deletion adds a marker as before.

**Cost.** One listing per deleted object in such a bucket. Versions that an earlier release has hidden stay until a lifecycle rule expires them.

**Test.** `TestDeletionLeavesNoVersionInAVersionedBucket` in `internal/archive/objectstore`.
