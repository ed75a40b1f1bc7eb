# PROMISE-1: Blocking requests can be answered after 600 ms

**Found by** the project's own measurements.

| Symptom | Cause | State |
|---|---|---|
| Up to 74 late answers a run on 450 kbit/s viewer links | A playlist waited behind up to 256 KiB of media that its socket had taken | A socket gets only the media that TCP sends in 100 ms. `TestAnswerOvertakesMediaOnASlowLink` shows it on a paced link, without delay or loss. [With both](../send-queue.md#with-loss), the edge counted no late answer. |
| No answer while HTTP/2 flow control has no window | The playlist's head waited without limit | [Fixed](promise-80-no-head-without-a-window.md) |
| Hundreds a run on a full edge link without `--max-egress-mbps` | Detection takes a second or two, and needs 17 viewers | Open |
| 235 at 180,000 viewers with a zone loss; 49 in the soak | Not established | Open, and not repeated |
| Any number on an edge that is descheduled | A process that does not run cannot answer | Open. Only the client can bound this, by its timeout and its backup edge. |

No fix was tried for the open cases. `TestKnownIssuePausedEdgeAnswersLate` shows the last.
