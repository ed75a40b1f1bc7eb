# STATE-602: a timely repetition of a caption waits in a paused control node

**Found by** an independent test of [repeated captions](state-caption-repeated-in-a-backlog.md). e70ce452 has the bug too.

**Symptom.** A caption got 201, and was repeated 13 s after its end through a control node that was paused for 7 s. The repetition got 201, and the replay had the caption twice.

**Cause.** The writer forgets an ID after the documented 16 s, counted until the request reaches it, and not until the request reaches the cluster.

**Fix.** A control node answers 503, without sending it, to a caption with a `request_id` that may have waited there for over 1 s. It counts the age that the kernel reports, and the longest single stall that can have held the request.

**Regression.** The first fix used a bid's earliest arrival, which joins successive stalls for up to 5 s. An independent test stopped a control node for 75 of each 100 ms, and 36 of 36 new captions got 503,
although each was answered in about 70 ms. With single stalls, all 12 of each case get 201, and the repetition into a pause of 7 s still gets 503.

| Option | Why not |
|---|---|
| Keep IDs for 30 s more | Each record and each write to etcd would grow. A client that uses a `request_id` again after 16 s would lose its caption. A longer pause would still double one. |
| Send the arrival, and let the writer remember dropped captions | It needs a new field, and a new writer would lack that memory. |

**Measured.** Of six captions, all were doubled in 1 of 1 runs before, and none in 2 of 2 runs after, where each repetition got 503.

**Cost.** A new caption with a `request_id` also gets 503 after such a wait, and must be sent again.

**Test.** `TestCaptionThatMayBeARepetitionIsNotSentAfterALongStall`.

## What remains

A repetition that arrives in time is still doubled if a later delay carries it past the 16 s: up to 1 s in the control node, or more in a series of shorter stalls, up to 5 s while that node looks for the writer, or a pause of the writer
(`TestKnownIssueCaptionWhoseRepetitionAwaitsTheWriterRunsTwice`). The second option above would close that, except across a takeover. It was not built.
