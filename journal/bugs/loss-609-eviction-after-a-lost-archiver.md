# LOSS-609: A full spool evicts the last copy after an archiver's loss

**Found by** a review of the code, and reproduced in the archivers' simulated cluster.

**Symptom.** The store was out, and an archiver had collected an origin's spool, which was 99% full. It lost its disk, and its successor collected half of that spool again. Then no archiver ran for 32 s.
33 segments became marked gaps, although half of the spool had a second copy.

An origin that was drained after such a loss, and whose chunks no peer took, exited without the error that tells an operator to keep its disk.

**Cause.** A [collected chunk](loss-609-one-archiver-has-the-only-copy.md) stays evictable after its archiver has left. The earliest collection went first, and that is the one which nobody has repeated.
The exit took the same mark for proof of a copy.

**Fix.** Of the chunks without a connected archiver, the one that was collected last goes first. `collected-chunks` keeps that order. An exit is silent only about chunks whose archiver was connected at the drain's end.

**What the review suspected, and does not happen.** Such a chunk is never withheld: the origin offers it again when the connection ends, whatever its mark. It is evicted only for a write that finds the spool full.

**Rejected, on paper.** An identity of each archiver's spool would let the origin remove the marks. A full spool would then drop new records, of which it certainly has the only copy, so as much is lost.

**Cost.** An eviction without a connected archiver looks at every channel that has collected chunks. An origin can log that error although an absent archiver has its chunks.

**Tests.** `TestOriginEvictsWhatTheSuccessorOfALostArchiverHasCollected` and `TestOriginThatExitsReportsChunksWhoseArchiverMayBeLost`.
