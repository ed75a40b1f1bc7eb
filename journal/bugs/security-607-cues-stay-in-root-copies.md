# SECURITY-607: A deleted broadcast's cues stay in versions of its root's copies

**Found by** an independent test of the archive.

**Symptom.** In a versioned bucket, noncurrent versions of `root-copy` and `expired-roots` still had a bidder's name 45 s after the deletion.

**Cause.** The control node deletes both copies. It has no permission for versions, and knows of versioning only after its first write, so it left delete markers. The archiver's review deletes what a listing shows, and those hide from it.

**Fix.** The review deletes `root-copy` by name. It stores the new copy in `expired-roots` first, and then deletes the replaced versions of that key too.

**Other objects.** Pages, media and saved damaged roots are deleted only by archivers, with their versions. The history, reviews, labels, replay usage and the access log have no cue, and a broadcast's deletion does not touch them.
The product never deletes the access log.

**Examined and kept.** An `interrupted` recording that reopens keeps its ended copy. After damage to the root, readers get that state, held and with incomplete usage, until the next upload reopens it.
Deleting the copy would instead turn the earlier segments into a gap if no archiver has the root. `TestReopenedRecordingContinuesAfterDamageToItsRoot` shows both outcomes.

**Cost.** Two more listings of versions in each review of an expired recording.

**Test.** `TestDeletionLeavesNoCueInAnyVersionOfAnyObject` reads every version in the bucket.
