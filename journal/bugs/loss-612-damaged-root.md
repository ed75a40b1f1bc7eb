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

**Shows without a copy.** That left those which had ended within the last minute or before the upgrade, or had expired. Every change of an ended root now stores the copy after its swap, and the review
remains for a writer that fails in between. An expired root's copy has its own prefix, because nothing may stay among the media. Once all registered archivers do that, one of them copies the earlier
roots, one at a time, and keeps its progress in the store. It only creates copies, so it cannot replace a later one. Scheduling a review of each recording instead would delay the deletions behind them.
With separate processes that were upgraded from `e70ce452`, a flipped bit left all three kinds of show unchanged in the history, in one run. Before the change, it hid all three.

**Replay usage.** A changed digit gave a wrong bill. Each hour now has a checksum as a member, which the previous release ignores. A damaged hour keeps the usage `incomplete`, and the others keep counting.

## Cost

One more object for each ended show, and one more request for each of its changes and reviews. The upgrade takes two requests for each recording, once. A root whose copy is damaged too, or that is
damaged before the upgrade has copied it, is not repaired, and never expires, because it may be held. A root that starts anew lacks an earlier hold.

## Tests

`replay_usage_test.go` in `internal/archive`, `damage_test.go` there and in `internal/control`, and `TestUnreadableFileIsEmptyAndCanBeReplaced` in `internal/archive/objectstore`.
`TestRootsOfAnEarlierReleaseAreCopiedOnceAllArchiversAreUpgraded` has the upgrade.
