# MEDIA-1: A superseded or ended session returns to the air

**Found by** independent tests of the log and the packager, of clients' requests under faults and of the admin API, and by using
the host page as a seller would.

**How it showed.** An ingest node was paused, and its host moved to another. When the node resumed during a silence of the new
connection, it published video that was 10 s older than what viewers had seen. If the show had been ended meanwhile, the old
video entered the next one. A host page that had been offline took over the next show in the same way.

**Cause.** All that a session said about its past was a boolean: it continued some broadcast. The writer admitted any session
after a second of silence, and compared no capture times.

**Fix.** Three rules, none of which reads two wall clocks:

- A session names its broadcast, and is refused by any other. The first broadcast that etcd knows of accepts any name, so
  hosts outlast a restore. An ingest node passes this identity on to each session of a connection, and the host page to each connection.
- Each record and etcd name the encoder of the newest part, and the sequence number at which it took over. An encoder whose
  own newest part is below that number was superseded.
- Until a new encoder has a part, the writer drops its frames that were captured before the newest part. Both times are ages on the
  writer's clock. A successor uses an upper bound. Such frames also give their session no priority over another.

**Failed attempt.** A second boolean, "this session has committed", refused any such session that the log did not name. It missed
sessions without a commit and new timelines. It also refused a live host after a stale session had merely connected.

**Cost.** A new encoder whose first keyframe is older than the previous encoder's last part, or than a takeover, starts at its
next keyframe: in single runs of `new-timeline.yaml`, the longest interval after the loss of two stores rose from 2.1 to 3.0 s.
A change of encoder is one write to etcd. The hello, the acceptance and the packager's state have optional trailing fields.
A new timeline takes the newer of etcd's value and that of the surviving store's last record.

**An end after the idle timeout.** `channel end` at first recorded nothing for a broadcast that had timed out, so a returning host got `timed_out` and started another.
The control node now clears that mark in the log state, with or without a writer, and a writer sets it only together with the end. That costs each `channel end` one read of etcd
(`TestEndAfterTheIdleTimeoutStopsAReturningHost`, `TestWriterDoesNotRestoreAClearedTimeout`).

**Tests.** `TestNoFrameFollowsANewerOneOfAnotherEncoder`, `TestSupersededEncoderIsRefusedAndItsSuccessorIsNot`,
`TestEncoderOfAnEndedBroadcastNeitherJoinsNorEndsTheNext`, and `next-show` in `TestHostPageShowsWhatTheClusterHasConfirmed`.
