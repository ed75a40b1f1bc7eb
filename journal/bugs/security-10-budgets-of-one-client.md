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

## One address fills an edge

**Symptom.** Sixty connections that each took a segment a second made an edge with a limit of 40 refuse everyone else.

**Cause.** Capacity was divided among connections. Only the address tells one client from a crowd.

**Options.** A limit per address would refuse a carrier's, a venue's or a cache's viewers on an edge with room. A reserve for other addresses is such a limit too.
If one address may fill an edge and the edge may not exceed its capacity, only an eviction can make room.

**Fix** (`admission/source.go`). An address with over half of the viewers yields up to half of each resource. The others' bitrate in that half counts as their minimum,
so the existing limits fall, and the address's newest viewers beyond them are displaced.

**Failed attempt.** Displacing only beyond the limit for failovers left a simulated worker at 50 to 56% of its demand, if the client ignored its ceiling. That limit remembers
the capacity on the lowest rung. Such viewers are now displaced beyond the limit for new ones.

**Cost.** A viewer who is playing can now be evicted, which the manual had excluded. It takes a full edge on which its address has most viewers. Each connection costs one
more system call, and the table takes 1 MiB. A client is known to ignore a ceiling only after 3 s: in the simulation the link carried 95 to 97% of the demand 3 s after
further viewers had joined, and over 97% after 6 s.

**Tests.** `source_test.go`, and `TestConnectionsOfOneAddressLeaveCapacityToOthers` in `e2e`.

**Still open.** Nothing tells the client from the viewers at its own address (`TestKnownIssueConnectionsOfOneClientTakeAllCapacity`), and one with several addresses
has no majority. A client that requests every rung must get it, because P1 promises each listed name, and a cache makes the same requests. That costs an edge at most one
copy of each channel that fits into its memory.

**Regression (open).** A review found that the displacement breaks the promise that a playing viewer is never evicted. It has to go; the share of the bitrate can stay.
