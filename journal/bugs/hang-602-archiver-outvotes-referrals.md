# HANG-602: An archiver keeps a writer that no viewer reaches

**Found by** an independent test of takeovers. No release had the bug.

**Symptom.** An origin with one watched channel and three unwatched ones was cut off from all relays and edges. It stayed the writer, and edges answered 503 for all 20 s.

**Cause.** A writer hands over only if [most of its channels have referrals](../steal.md). The archiver's barriers made each unwatched channel count as one that viewers reach.

**Fix.** Only a channel that has had viewers in the last 600 ms counts against the handover. The same script then had 1.5 s between parts.

**Test.** `TestOnlyWatchedChannelsShowThatChildrenReachAWriter`.
