# HANG-603: The usage of many channels timed out with a distant store

**Found by** an independent test of the operator's tools.

**Symptom.** With 1,000 channels and 220 ms to S3, `channel usage` always failed.

**Cause.** A page had up to 1,000 channels, however long they took, and a request has 20 s.

**Fix.** A page takes no further channels after 5 s.

**Test.** `TestPageOfChannelsEndsBeforeItsDeadline`.
