# MEDIA-2: A connection that waited at a paused node reopens an ended show

**Found by** independent tests of the log and the packager, and of clients' requests under faults.

**How it showed.** A host uploaded to a paused ingest node, gave up, and ran its show through another. After the show's end the
node resumed, and started a new broadcast from its socket buffer, dated up to 17 s too recent.

**Cause.** Any session without an acknowledgement could start a broadcast, and dates counted from the node's first read.

**Fix.** The channel's state keeps the sequence number of its newest end. An ingest node asks an origin for it when a host connects,
and the host starts no broadcast after a later end. The node knows when the host really connected from `TCP_INFO`, and notices
its own pauses. For a connection that waited in one, it reads the state at an etcd revision from before the pause. It also reads
the backlog until the stream arrives in real time, and keeps only the last keyframe interval, so a host who has left gets nothing
published. etcd forgets an end after a minute, so a broadcast never starts with frames that are older.

**Rejected.** Refusing every connection that waited would end the shows of encoders that do not reconnect. Dating the first frame
at the connection's opening would be wrong for good if the encoder starts later, because a clock's offset never rises.
The first version read the state in etcd from the ingest node, whose certificate rightly does not permit that.
An independent test then found two hosts that the rule refused wrongly. One had connected with a new key just before the old key's revocation
ended the show; such an end is now exempt. The other had been refused as busy, which binds a session to the open broadcast, and that
broadcast was released without a record; the release now waits for its retry.

**Cost.** The peer service `end-sequence/1`, and one read of etcd per connection, which delays the first session by at most 1 s while etcd is unreachable.

**Without an answer.** A session that started while etcd or the origins did not answer was not checked. Repeating the read only narrowed that, and a late answer could
miss an end. A paused node also refused a valid host, if its newest revision preceded the end (HANG-30). One rule replaces the repetition and covers both: each origin notes when it first observed the
newest end, and compares that with the connection's age, on its own clock. A host may start a broadcast if either the read or the age shows that it connected after the end.

**HANG-30.** If the read had failed and the origin had not watched the end, the host was refused once. The state now has [the end's time](../end-order.md).
That used to last for two minutes after the end. An unlisted state now proves that its end is at least 12 s old, and a released state keeps that mark, so a connection that is younger needs no witness from 17 s on
(`TestRestartedOriginKnowsThatAnUnlistedEndPrecedesARecentConnection`).

**Tests.** `TestSessionFromAnOutageOfTheOriginsDoesNotReopenAShow`, `TestPauseJustAfterAnEndDoesNotRefuseTheNextHost`, `TestAgeOfAConnectionOrdersItWithAnEnd`,
`TestConnectionFromAnOutageOfTheOriginsDoesNotReopenAShow`,
`TestConnectionsThatWaitAtAPausedIngestNode`, `TestFramesThatWaitedInAPauseDoNotStartAStream`,
`TestConnectionFromBeforeAnEndStartsNoBroadcast` and `TestBroadcastDoesNotStartWithFramesFromBeforeAForgottenEnd`.
