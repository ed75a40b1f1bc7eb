# CHECK-1: The Varnish tests reused a closed port, and bystanders got 404 on a busy machine

**Found by** a review of the tests.

**Symptom and cause.** The Varnish tests closed a listener and passed its port on, which another test could take meanwhile. Their faults began 4 s after
the start of a goroutine, whether or not the recorder was running. Neither had been seen to fail.

Beside heavy load, the bystanders of `TestCostlyRequestsDoNotSlowOthers` stalled and got 24 answers of 404. Pausing the origins or the edge for 1 or 3 s
gave no 404. Pausing the test's own process, which contains the host, for 3 s gave 48. The edge's log of them showed only parts that the players had
requested ahead, and that never existed, because the writer had marked the host's absence as gaps. So these 404s are right, and load explains them.

Beside nine busy loops on its three cores, the same test failed in one of two runs, with one `503 not-ready` for each of its six bystanders. So the edge was current
and not starved, and one part missed the hold. Whether the host, which shares the offenders' process, or its commit was late was not traced. Without other load, the case
of the lossy connections passed 14 of 14 runs.

**Fix.** Varnish binds port 0, and the test asks it for the address. The faults count from the recorder's first request for media. The isolation test is
unchanged, and still fails on a machine that stops its host for seconds.

**Cost.** None.

**Tests.** `TestPromisesHoldThroughVarnish`, `TestVarnishCoalescesViewersWithTokens`.
