# HANG-252: A writer that can send but not receive is not replaced without an encoder

**Found by** an independent test of the core.

**Symptom.** A firewall dropped the connections to a writer. Its ended channels, and those whose host was away, answered 503 for all 20 s.

**Cause.** Its probes still arrived, so the members took it to be working. It heard no member, so it handed nothing over.

**Fix.** A writer that has had neither a quorum nor a pong for 300 ms marks its messages, and members count those as silence. The outage is now 1.8 to 2.0 s (one run for each kind of channel).

**Rejected.** Counting every probe without a quorum as silence would move the channels of writers that are only slow.

**Cost.** None measured: `TestUniformSlownessCausesFewTakeoversAndPasses` has the same numbers of takeovers. Earlier releases ignore the mark.

**Test.** `TestWriterThatReceivesNothingIsReplacedWithoutAnEncoder`.
