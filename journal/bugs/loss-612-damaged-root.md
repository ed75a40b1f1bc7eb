# LOSS-612: one damaged root ends a recording, fails all usage, and cannot be deleted

Found by an independent test of disks.

## How it showed

After one flipped bit in an ended show's root, the unfiltered usage, that channel's history and the show's deletion got 503. In a running show's root, it stopped all uploads.

## Cause

Callers could not tell a wrong checksum from an outage, so they failed or retried for ever.

## Fix

A wrong checksum, or an unreadable file in a readable store, is `ErrDamaged`. An intact object of a later format is not. Listings continue, and say what they lack in `damaged_ids` or `incomplete`.
A deletion asks etcd whether the show runs, and writes a new root. A writer that meets the same damage in two reads replaces the root with its own last copy. Without one, it starts after a
marked gap. The damaged bytes stay beside the media. A damaged channel is rewritten from etcd, or else expires nothing.

A root that replaces a damaged one without a copy has `IsUsageLost`, which keeps the usage `incomplete`. A deleted one takes its start from the history's key, and the deletion as its end.
The first version lacked that mark, and an independent test saw a short bill look complete after a deletion.

Leaving a damaged show out silently was rejected, because a bill would be wrong. Correcting one bit from the checksum would help with no other damage.

## Cost

None without damage. An ended show with a damaged root is not repaired, and never expires, because it may be held. A root that starts anew lacks an earlier hold.

## Tests

`damage_test.go` in `internal/archive` and in `internal/control`, and `TestUnreadableFileIsEmptyAndCanBeReplaced` in `internal/archive/objectstore`.
