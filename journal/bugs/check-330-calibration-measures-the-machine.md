# CHECK-330: The calibration of TCP measures the machine

**Found by** a developer, who ran `TestTCPModelAgreesWithKernel` with a fifth of the CPU time. It failed in 6 of 6 measurements, even with stops of only 15 ms: the kernel's median on 5G was 117 ms instead of 56 ms.

**Cause.** The kernel's figures are response times on the wall clock, over 40 s. Each includes several waits of the client, the server and the shaper's threads. The test printed the shaper's late packets, and used the measurement regardless. Neither the model nor the shaper was wrong.

**Rejected.** The kernel's TCP has no fake clock. Wider tolerances would hide errors of the model, and a repeated measurement is a retry. The first fix also took over 1% of late packets as a sign of a slow machine. A review showed that a shaper that delivers every packet 100 ms late then invalidates the measurement, and passes.

**Fix.** `TestTCPModelAgreesWithRecordedKernel` compares the model with the medians of eight measurements, with the same traces and tolerances and without a clock. Their medians were within 5 ms of each other. The live comparison is unchanged if its measurement is valid: a plain timer beside it was late by at most 0.25 ms on average. Its time starts after the devices have opened. An invalid measurement says so in CI's output, and fails only if the kernel is faster than the model, which no lack of CPU explains.

**Cost.** In an invalid measurement, a packet-level shaper that adds delay goes unnoticed. A shaper that uses so much CPU time that it delays the timer invalidates its own measurement: a review showed that with 300 µs per packet on four cores.

**Tests.** 24 of 24 measurements passed with stops of 15 ms to 3 s. A model that sends half, or one and a half times, the bytes fails the recorded comparison. A shaper without uplink delay fails the live one on a busy machine, and one that is 100 ms late fails it in a valid measurement.
