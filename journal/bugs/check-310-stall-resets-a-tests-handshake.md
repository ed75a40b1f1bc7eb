# CHECK-310: A stall resets the TLS handshakes of unrelated tests

**Found by** CI, where `TestConcurrentResponsesArriveIntact/loop/HTTP1-TLS` got "connection reset by peer".

**Cause.** The event loop resets a handshake that has waited 600 ms, as it should. With `SIGSTOP` withholding four fifths of the time on three busy cores, the test's TLS cases failed in 13 of 20 runs.
Each time the server had counted 63 to 87 closes with the reason `handshake_backlog`. `TestH2spec` failed over TLS too.

**Options.** A retry would hide other resets. Handshakes one at a time shorten the queue, but one stall of 600 ms still resets one.

**Fix.** The fixtures of `eventloop`, `httpserver` and `router` raise the limit, through an internal option that no node sets. No other unit test uses the loop as a TLS server.
End-to-end tests run the real program, and keep the limit.

**Check.** 0 of 20 runs fail. The new `TestHandshakeIsResetAfterTheDefaultWaitLimit` blocks a server with default options for 601 ms, and fails if the limit is 6 s.

**Cost.** One internal option.
