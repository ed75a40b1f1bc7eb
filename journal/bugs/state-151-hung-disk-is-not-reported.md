# STATE-151: A hung disk is not reported (open)

**Found by** an independent test of the core.

**Symptom.** After `fsfreeze`, a writer counted as a store for 13 s, with health `ok` and no under-replicated channel. In 24 s, health never named the disk,
and its error counter stayed 0 (2 of 2 runs; also 87da2dd). Nothing was lost.

**Cause.** Probably that only a failed write counts as a disk error, and a blocked one does not.

No fix has been attempted, and no test shows it.
