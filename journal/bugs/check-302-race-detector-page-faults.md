# CHECK-302: The race detector's page faults stall tests

**Found by** CI, where `TestConcurrentResponsesArriveIntact` took 17 s instead of 3.4 and had a connection reset. The packages beside it took their usual time.

**Cause.** The race detector clears the shadow memory of a large allocation by mapping it anew. On 32 virtual cores the test caused 417,000 page faults, and
took 22 s of system time for 5 s of user time. That these faults were slower on CI's machine is inferred, not measured.

**Fix.** `.ci/run` sets `clear_shadow_mmap_threshold` in `GORACE`, so that the detector overwrites the memory instead. It detects the same races. No test changed.

**Check.** This test and `TestLoopServerMatchesStandardServer` together had 764,000 and 770,000 faults and 21.5 and 13.4 s of system time before, and 133,000 and 2.5 s
afterwards. All packages with real timers had 8.3 million faults before and 3.8 million afterwards (one run each).

**Cost.** None was measured in time. The peak memory of some packages grew by up to 130 MB.
