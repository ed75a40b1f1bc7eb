# SECURITY-10: One client can get around its budgets

**Found by** the project's own journal and notes. The lossy connections were found by a failure of `TestCostlyRequestsDoNotSlowOthers`, in 1 of 14 runs.

**Symptom.** A hundred connections that dropped 15% of their packets made an edge take its own link for congested, and gave all viewers a ceiling of 2 Mbit/s.

**Cause.** One viewer with a clear path outvotes such connections, but since a recent change only after 512 KiB of output. The bystanders had less. A trace
showed that the test passed only because a few lossy connections had been lucky. The failed run itself was not traced.

**Fix.** A socket that has been clear since before the link became suspect counts too, whatever its output.

**Cost.** A full link is detected only once it has impaired each such socket. The simulated detection times stay within their bounds.

**Test.** `TestViewerWithLittleOutputOutvotesLossyConnections`.

**Other cases.** WHIP's DTLS and STUN bytes are charged to their host, SRT hosts have their own sockets, and idle handshake limiters are dropped. Closed
connections leave their upstream debt to the worker.

## Connections that get no media

**Symptom.** Fifty connections that named a segment which did not exist, or had a flow control window of one byte, filled an edge for a second.

**Cause.** A connection counted as a viewer from its first request for media, so that a crowd could not exceed the limit before its output was measured.

**Fix.** The limit is checked again when the media is ready, and the connection counts from then on. That still stops a crowd exactly at the limit.
An init section, a gap, a partial range or a window under 16 KiB gets no advance, and counts only by its output.

**Cost.** A viewer of a crowd can be refused after its request was held, or after its init section.

**Tests.** `TestRequestsThatGetAlmostNoMediaTakeNoCapacity`, `TestCrowdOfHeldRequestsStaysWithinTheLimit` and `TestConnectionsWithoutAWindowTakeNoCapacity`.

**Still open.** A client whose connections each take one part a second looks like a crowd, and one with a connection for each rung makes the edge receive
them all. Only the address tells it from real viewers, and a carrier, a venue or a cache has one address too. A limit per address would refuse those on an
edge with room. Sharing a full edge among addresses would have to evict viewers who are playing. Neither was built.
`TestKnownIssueConnectionsOfOneClientTakeAllCapacity` shows the first case.
