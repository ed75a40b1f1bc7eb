# PROMISE-262: A partitioned origin keeps an encoder from its working writer

**Found by** an independent test of the core.

**Symptom.** An origin that only forwarded an encoder was cut off from all nodes, but not from the encoder. Parts were 1.4 to 1.6 s apart instead of 800 ms, with a gap and `broadcast.away`.
`87da2dd` has the gap too.

**Cause.** An encoder whose forwarder closes the connection returns to that origin, because the next address might be the failed writer's. The partitioned origin held the attempt for a second, for a takeover that could not succeed.

**Fix.** An origin that has just stopped hearing all of its peers refuses encoders at once. Peers that have closed their connections do not cause that, nor does an overload, so those cases are unchanged.
In eight runs with three or six origins, parts were at most 0.21 to 0.61 s apart, and there was no event.

**Rejected.** Sending the encoder to its next address would add 300 ms to the takeover from a paused writer whenever that address is the writer's.

**Cost.** None was seen. The origin needs an unanswered ping to notice, which takes up to 0.55 s after the partition.

**Tests.** `TestPartitionedOriginRefusesAnEncoderEarly`, and `TestOriginThatReachesAPeerReplacesASilentWriter` for the opposite case.
