# CHECK-333: A test's early answer is late on a slow machine

**Found by** a developer, who ran `TestWireTimeCountsTheServersDelayAndNotTheLoops` with a fifth of the CPU time and stops of up to 0.8 s. It failed in 1 of 50 runs.

**Cause.** The test's server is to answer after 100 ms, and the wire time had to be under 1 s. A stop delayed the server, so 1.07 s was the right result.

**Fix.** The server records when it answers, and the test subtracts its excess delay, measured from the test's own clock reading before the request. The limit and the loop's stall are unchanged.

**Failed attempt.** The first fix measured that delay from the reported `packetTime`. A review showed that any error of that value then cancels out.

**Tests.** 180 of 180 runs passed under the same conditions. The three early cases fail if `findWaitEnd` returns the loop's time, or if `packetTime` is 5 s early.
