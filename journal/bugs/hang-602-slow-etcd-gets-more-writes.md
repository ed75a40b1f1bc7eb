# HANG-602: A slow etcd gets more writes

**Found by** a tester who read the design.

**Symptom.** In the simulation, an etcd that serves ten requests a second does not finish a zone's takeovers in time, because they time out in its queue and are repeated.

**Cause.** A takeover's slot expired by time, each swap was a request of its own, and a failed one was repeated after 50 ms.

**Fix.** [Two requests in flight per origin, batches and backoff](../mass-takeover.md).

**Also found.** A writer that had just replaced its stores answered a query as stalled until its first round, so a second takeover followed the first. It now answers that it works for the first 100 ms.

**Test.** `TestZoneLossNeedsFewRequestsToASlowEtcd`, `TestFailedWritesAreRepeatedWithBackoff` and `TestWriterThatHasJustOpenedAGenerationIsNotTakenOver`. The random seeds also have a slow etcd,
and a firewall that refuses the connections to a running origin.
