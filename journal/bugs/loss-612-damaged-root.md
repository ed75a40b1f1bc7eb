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

**Ended shows.** No writer has their roots, so each review stores a copy among the media, where every release deletes it with them. A reader that meets damage takes the copy. It is provably current if
the damaged root still has its checksum, or still has the bytes that give it. Otherwise a hold or a filled gap may have followed, so the recording is held and its usage is `incomplete`.
A deletion removes the copy first. Writing the copy before each change was rejected: a deletion that loses to a hold would leave a copy that deletes the show.

**Replay usage.** A changed digit gave a wrong bill. Each hour now has a checksum as a member, which the previous release ignores. A damaged hour keeps the usage `incomplete`, and the others keep counting.

## Cost

One more object and request for each review of an ended show, and one more request for a deletion. A root without a copy is not repaired, and never expires, because it may be held: that of a show that
ended within the last minute or before the upgrade, or that has expired. A root that starts anew lacks an earlier hold.

## Tests

`replay_usage_test.go` in `internal/archive`, `damage_test.go` there and in `internal/control`, and `TestUnreadableFileIsEmptyAndCanBeReplaced` in `internal/archive/objectstore`.
