# MEDIA-250: A backlog at a change of writer leaves a native encoder's dates too old

**Found by** an independent test of the core.

**Symptom.** An uplink had a queue of 0.9 s when its writer was drained. Once the queue had emptied, at 25 ms/s, dates stayed 0.52 s too old.

**Cause.** The successor takes a new queue for skew, and takes it back as frames arrive earlier. Each step was truncated to milliseconds, and the remainder lowered the dates instead.

**Fix.** Only the first estimate is truncated.

**Cost.** None.

**Test.** `TestQueueThatDrainsSlowlyAfterATakeoverDoesNotShiftTheDates`.
