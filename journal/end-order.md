# Whether a connection belongs to an ended broadcast

**Problem.** An ended show must not return by itself, and a host who connects after the end must get on the air. Three bugs were left: a valid host was refused if neither its node nor the origin had seen the end
(HANG-30), a session that named no broadcast got `timed_out` for another host's show and went live again (MEDIA-270), and an end during a recovery succeeded without a trace (SECURITY-179).

**The rule.** A connection belongs to an ended broadcast if it has joined it, or was opened before its end. `partlog/end_order.go` has all of it.

| Question | Decided by | It replaces |
|---|---|---|
| Did the idle timeout end this session's broadcast? | The broadcast's ID, and nothing else | Three exceptions for sessions and states without an ID |
| Was there an end? | The log state. An end of a channel without one creates it. | A wait of 3 s for hosts that might resume |
| Did the end precede the connection? | The end's sequence number, which the node reads when it accepts the connection. Without that read, the two ages. | A read of etcd's history at a revision from before the node's pause |

## Order alone cannot decide the last question

Take a node that is paused from before the end until after a host has connected. Whether the host connected just before or just after the end, every process receives the same messages in the same order;
only the kernel's age of the socket differs. So some rule must compare two durations, or else treat both hosts alike.

| Option | Result |
|---|---|
| A connection dates from its acceptance | Not built. It needs no clock, but an upload that waited at a paused node would reopen a show, which the manual rules out. |
| An end waits until every ingest node has confirmed it | Not built. One failed ingest node would keep every end pending. |
| The end's wall time, with clocks taken to agree | Not built. With a skew it reopens a show, which is worse than one refusal. |
| **The end's wall time and the name of its origin; the offset to that origin's clock is measured** | Chosen. Origins already measure these offsets, and a restarted origin has the same wall clock. |

The age of an end is taken as 0.3 s less than measured, which covers the error of an offset. An origin in its first 10 s answers `unavailable` until it has the offset.

**What remains.** The origin that recorded the end is gone, the deciding origin saw neither the end nor that origin's clock, and the host's node could not read the end. No running process then relates the two
events, and the host is refused once, if it connects within 17 s of the end. A wall clock that steps ahead between an end and such a connection makes the end look older by that step.

**Cost.** Two fields in the log state, and one write for an end of a channel without a state. A sender that reconnects with `continue_broadcast=true` and no ID now gets `ended` after an idle timeout.

**Tests.** `TestRestartedOriginsOrderAConnectionWithAnEnd`, with skews of 90 s, `TestTimeoutIsReportedOnlyToSessionsOfItsBroadcast` and `TestEndWithoutABroadcastStopsTheSessionsFromBeforeARestore` in `internal/partlog`;
`TestRestartedOriginsAcceptAHostOfAPausedNode` and `TestEndDuringARecoveryStopsAHostWhoseIngestNodeKeptRunning` in `e2e/sessions`.
