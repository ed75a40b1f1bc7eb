# HANG-607: One lost packet slows a far link's lane for seconds

**Found by** the extended suite: in one of three runs of `far-edges.yaml`, two requests for listed 1080p media kept getting no complete answer within 2.5 s. That run left no files.

**Symptom.** In five further runs of that scenario, P1 held, but each shed a rung on links without a bottleneck, and at least two had a request that timed out. With 1% loss, parts of 240p timed out too.

**Cause.** We first suspected the rate limiter. A trace showed that it had set no limit. A lane is idle between parts, so BBR ignores nearly all of its samples, and its maximum ages.
If the last packet of a part is lost, the retransmission yields a sample that counts, of one packet per round trip, and that replaces the maximum. At 150 ms, the estimate fell from 192 to 9.6 kB/s,
and had reached 23 kB/s 3 s later. Any lane can collapse, also the lowest. That this was the suite's violation is an inference: it needs 8 s of failures, and no other slow request came near that.

**Fix.** The parent already measures each lane every 50 ms. It restarts BBR if the lane has a backlog, no queueing delay, and an estimate under half of both its peak rate and its limit. Each restart halves the peak, so a narrower path causes only a few.

Runs of 70 s with 1% loss on three links of 80, 150 and 250 ms, side by side on four cores of a busy machine, each with about 10,500 media requests:

| | Requests over 1 s | Over 1.5 s | Timed out | Refused as shed | Deal reach (ceiling 98.8%) |
|---|---|---|---|---|---|
| Before | 48 | 22 | 5 | 11 | 97.9% |
| After, two runs | 10, 5 | 3, 2 | 1, 0 | 0, 0 | 98.6, 98.5% |

In two runs of `far-edges.yaml` itself, no request was refused as shed or took 2 s, and 3 and 2 took over 1.5 s. Four runs before had 2 to 11 of those.

**Cost.** One more system call per measurement of a busy lane. The tests of narrow links passed, one run each.

**What remains.** A rung's first use on a link waits for TCP's slow start, which was the one timeout above, and can shed the rung. The copies of the control lane and viewers' connections are not measured, and may collapse likewise.

**Tests.** `TestCollapsedBandwidthEstimateRestartsBBR` and `TestRestartBBRDiscardsItsEstimate`.
