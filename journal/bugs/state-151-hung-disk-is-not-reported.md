# STATE-151: A hung disk is not reported

**Found by** an independent test of the core.

**Symptom.** After `fsfreeze`, a writer counted as a store for 13 s, with health `ok` and no under-replicated channel. In 24 s, health never named the disk,
and its error counter stayed 0 (2 of 2 runs; also 87da2dd). Nothing was lost.

**Cause.** Only a write that returned an error was reported. A writer left its disk only if commits waited for it, or when it was 64 records behind. With two other stores, no commit waits.

**Fix.** One condition, a write that has not returned for 2.5 s, now makes the writer hand over, counts as a disk error, and is in the node's status report. The protocol's loop checks it,
because the disk's own goroutines are blocked. As with a full disk, health names it while the channel is affected.

**Cost.** A disk that stalls once for 2.5 s makes the encoders of its node's channels reconnect.

**Test.** `TestHungDiskIsReportedAndItsWriterReplaced`.
