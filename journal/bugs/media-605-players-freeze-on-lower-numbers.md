# MEDIA-605: Players freeze on a stream with lower numbers

**Found by** an independent test of the players.

**Symptom.** After a recovery to lower sequence numbers, a page that had been paused stayed on its old frame. So did both players if their last swipe had no router.

**Cause.** The page forgot its stream's ID with each session, but kept the buffer. An edge's `index.m3u8` names no stream, which both players took for the same as any later one.

**Fix.** The ID lasts as long as the buffer, and an unnamed stream differs from every named one. That second rule [was wrong](media-605-router-restarts-an-unnamed-stream.md).

**Cost.** A viewer who swiped without a router joins again at its next answer from one.

**Tests.** `TestPausedPageFollowsARecoveryToLowerNumbers` and `TestPlayerWithoutAStreamIDFollowsARecovery`.
