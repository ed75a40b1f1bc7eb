# STATE-250: A new writer takes a native encoder's queue for clock skew

**Found by** an independent test of the core.

**Symptoms.** After a drain with a standing queue of 1.2 s, cues started 1.2 s before their requests, and playlists omitted the queue from the source delay. An encoder that was paused for 25 s during a drain was
refused for its bitrate, because its whole backlog seemed to have been captured at once.

**Cause.** All new delay of a successor's first frame counted as skew, although origins measure each other's wall clocks.

**Fix.** That measurement bounds the skew, and the rest is a queue. A successor that has no measurement works as before.

**Cost.** If the successor's wall clock steps ahead between that measurement and the takeover, the step counts as a queue until the encoder starts a new session.

**Test.** `TestSuccessorThatHasMeasuredItsSkewTakesNoQueueForIt`.
