# CHECK-334: The WebRTC sender of a test loses its TCP port

**Found by** a developer, who repeated the tests of `internal/ingest/whip` beside other tests. `TestSessionReceivesFramesUntilTheSenderCloses` failed once with "the sender did not connect within 30s". With pion's log on, 1 of about 5,700 further connections showed "bind: address already in use".

**Cause.** For an active TCP candidate, pion finds a free port, releases it, and binds it again in another goroutine. Any other process can take the port of 127.0.0.1 in between, and pion does not dial again. The node does not use that code.

**Fix.** On Linux, the test's TCP sender has a loopback address that no other test uses. The assertions are unchanged.

**Tests.** With 201 ephemeral ports and a process that keeps binding them, 2 of 24 connections failed before, and 0 of 30 after. The test fails if `ServeTCP` drops packets.
