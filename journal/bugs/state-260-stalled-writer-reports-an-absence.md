# STATE-260: A writer without a quorum reports a running host as away

**Found by** an independent check of a recorded run with overlapping faults.

**Symptom.** The origin that forwarded an encoder was killed while the other store was cut off. The channel got gaps, `broadcast.away` and `broadcast.resumed`,
although its host never stopped. `87da2dd` does the same.

**Cause.** The loss timer stopped only while a record awaited its commit. If the encoder's connection failed with the stores, there was no such record. The stalled writer then
refused the encoder, and counted that time as the host's silence.

**Fix.** Each signal of a stall restarts the loss timeout, unless the host is already away. With the forwarder and the other store killed for 1.7 to 4.5 s, 5 of 5 runs had
the events before the fix, and none after it.

**Cost.** A host that does leave during a stall is reported 1.5 s after the stall's end, as after a takeover.

**Tests.** `TestStallOfTheWriterIsNoAbsenceOfTheHost` calls the handler. `TestWriterWithoutStoresDisconnectsItsEncoderAndMarksNoLoss` runs a cluster on a fake clock,
and fails if the loop ignores the signal or only disconnects the encoder.

## STATE-261

If one of those origins is paused or cut off, each attempt of the encoder at it doubles the encoder's timeout, up to 2.4 s. The writer can recover during such an attempt, and then waits for only 1.5 s.
That happened in 2 of 8 outages of 1.7 to 6.6 s.

A build that did not double the timeout if any origin had answered since the previous one had the events in 0 of 8. It was not kept. By its code, an encoder that alternates between a near origin that refuses it and
a working one with a round trip of over 300 ms would never connect, which is worse. A longer wait at the writer would exceed the 3 s in which playlists must move again. A fix needs concurrent attempts.

A gap also occurs without a silent origin, because the backoff followed each refused connection. In a cluster on a fake clock, all three other origins were stopped, and restarted with empty disks 1.5 s after
the writer had disconnected its encoder. In 6 of 1,331 runs, the log then had a gap instead of the frames that the encoder wrote on reconnecting. The cluster test above therefore ends before the restart.

[Both are fixed](../ingest-failover.md#silent-origins-leave-the-rotation).
