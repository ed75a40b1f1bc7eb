# STATE-271: Health blames the host when its ingest node is cut off from the origins

**Found by** an independent test of the operator's tools. The third release has it too.

**How it showed.** An ingest node reached the control nodes but no origin, so it disconnected and refused its host. Health was `host` in 150 of 150 samples, one per second, and no alert fired.

**Cause.** Only `/healthz` showed the isolation. Control nodes took a running node without the connection for a host that had left.

**Fix.** The status report has the optional field `isolated`, and such a node counts as the cause, like one that stopped. The gauge `vaselka_ingest_isolated` raises a warning,
also without a host. In the same case health is now `host` in 3 of 150 samples, since the node takes 3 s to detect its isolation, and both alerts fire.

The first version blamed the host again once the partition had ended, as an independent test of the fix found. A control node now remembers the isolation until the host returns.

**Second fix.** A control node that started after the partition did not learn of it, and one that was paused while the host returned and left kept blaming the cluster.
The [writer now records](../health.md#the-writer-records-why-a-session-ended) why its last session ended, and control nodes remember nothing.

**Cost.** None.

**Tests.** `TestMissingHostIsAttributedToTheRecordedCause` in `internal/control`, `TestPausedControlNodeKnowsThatAReturnedHostHasLeft` and `TestRestartedControlNodesKnowOfAnIsolationThatHasEnded` in `e2e/sessions`, `TestReportShowsIsolation` in `internal/ingest`, and `deploy/prometheus/alerts_test.yaml`.
