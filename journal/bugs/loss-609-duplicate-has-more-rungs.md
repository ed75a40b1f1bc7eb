# LOSS-609: A chunk with more rungs is dropped as a duplicate

**Found by** a review of the code, and reproduced in the archivers' simulated cluster.

**Symptom.** An archiver's spool had segments with one rung, and an origin offered them with two. The recording got one, and the origin deleted its file. An origin's peer merged such copies too.

**Cause.** Two chunks counted as equal if they had the same records. This release's writer selects the rungs, so its copies are equal. Each node of `e70ce452` selects them by its own settings, which can be outdated.
So it takes a spool file or a writer of that release.

**Fix.** Equal chunks also have payloads of one size. Of two chunks that start at one segment, the larger is uploaded first.

**Cost.** If the larger copy is the outdated one, the recording has a rung too many for those seconds. A copy that arrives after the other's upload is still dropped, because a recording keeps its first.

**Test.** `TestCopyWithMoreRungsIsNoDuplicate`.
