# CHECK-132: `TestCostlyRequestsDoNotSlowOthers` failed beside busy loops

**Found by** a run of the tests under load.

**Symptom.** On three cores with six busy loops, the bystanders of the case with gaps got `503 not-ready` in 3 of 13 runs, and also stalled in one.

**Cause.** In one failure the edge had no stall, and each commit took under 50 ms. A trace of another showed 424 ms between two parts at the writer, and 4 ms from
there to the edge. So the host was late, and the 503 was right. The host and the bystanders shared the test's Go scheduler with the offender's 800 goroutines.

**Fix.** The offender runs in its own process, with the same connections, requests and duration. No assertion changed. The case then passed 8 of 8 runs under that load.
The whole test later passed 7 of 7 runs under it, and 10 of 10 beside 15 busy loops. The case with dropped packets passed 18 more beside six.
