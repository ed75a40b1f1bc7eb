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

**Failed attempt** (9e66a16). An address with over half of the viewers yielded up to half of each resource. The others' bitrate in that half counted as their minimum,
so the existing limits fell, and the address's newest viewers beyond them were displaced. In the simulation, 40 other viewers then kept the top rung beside 12,000 attempts
of one address. Displacing only beyond the limit for failovers had left a worker at 50 to 56% of its demand, if the client ignored its ceiling.
The design [broke four promises](hang-190-full-edge-evicts-viewers.md), did nothing against a client with two or more addresses, and was removed before any release.

**Why no fix keeps the promises.** Take two runs in which one address sends the same requests, and reads as fast. In one it is a single client, and in the other a NAT with
real viewers. In the second, the edge must admit each viewer that fits on the lowest rung, so it can have neither a limit per address nor a reserve for other addresses.
Once it is full, it may neither evict one nor exceed its limit, so it refuses the next viewer from elsewhere. It had the same input in the first run. A token does not
tell the runs apart, because it is not tied to a viewer.

Giving other addresses a higher ceiling until the edge is full would break no promise. It would only move bitrate away from a carrier's viewers, though: the client
opens more connections, and everyone must then be on the lowest rung.

**Still open.** `TestKnownIssueConnectionsOfOneClientTakeAllCapacity` shows it. A client that requests every rung must get it, because P1 promises each listed name,
and a cache makes the same requests. That costs an edge at most one copy of each channel that fits into its memory.

## A flood of the SRT port

**Cause.** All handshakes shared one socket, whose queue the kernel cuts whoever filled it.

**Fix.** Above about 5,000 datagrams a second, the sender of every 256th gets a socket that is connected to its address. That socket's reader does the same for ports, and a flooding port is answered 100 times a second.
Nobody is blocked, so selecting a real host costs it nothing. The table counts how many of 10 ffmpeg hosts connected during 280,000 to 540,000 handshakes a second, on loopback with three cores in all, and a limit of 128 sockets of each kind.

| Flood | Before, two runs | After |
|---|---|---|
| One other address, with 1 and 500 ports | 6, 9; 9, 6 | 10; 10 |
| The hosts' address, with 1 and 32 ports | 10, 10; 9, 5 | 10; 10 |
| 50 addresses, with 1 and 10 ports each | 8, 10; 5, 6 | 10; 10 |
| The hosts' address with 500 ports; 500 addresses | 10, 8; 7, 8 | 7; 5 |

**Cost.** A flood can take a second core. The kernel searches these sockets for each datagram, which slowed the last row's senders by up to a third, so the limit is 64.

**Still open.** The last row. Forged addresses cannot be told from new hosts at all, because a first handshake has no key, and only its answer tests the address.

**Tests.** `TestOnlyAFloodIsSampled` and `TestFloodingPortDoesNotDisplaceAnotherPortOfItsAddress` in `internal/ingest/srt`.

## A named viewer

A token's `viewer_id` tells the two runs above apart, so [its connections share a budget](../takedown-and-revocation.md#the-budget). The row stays for public
channels and for tokens without the claim.
