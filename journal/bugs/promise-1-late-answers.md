# PROMISE-1: Blocking requests can be answered after 600 ms

**Found by** the project's own measurements.

| Symptom | Cause | State |
|---|---|---|
| Up to 74 late answers a run on 450 kbit/s viewer links | A playlist waited behind up to 256 KiB of media that its socket had taken | A socket gets only the media that TCP sends in 100 ms. `TestAnswerOvertakesMediaOnASlowLink` shows it on a paced link, without delay or loss. [With both](../send-queue.md#with-loss), the edge counted no late answer. |
| No answer while HTTP/2 flow control has no window | The playlist's head waited without limit | [Fixed](promise-80-no-head-without-a-window.md) |
| Hundreds a run on a full edge link without `--max-egress-mbps` | Detection takes a second or two, and needs 17 viewers | [Fixed](../interface-window.md) for the machine's own interface, and open beyond it |
| 235 at 180,000 viewers with a zone loss; 49 in the soak | Not established | Open, and not repeated |
| Any number on an edge that is descheduled | A process that does not run cannot answer | Open. Only the client can bound this, by its timeout and its backup edge. |

`TestKnownIssuePausedEdgeAnswersLate` shows the last.

## Refusals

**Symptom.** In a [crowd](hang-16-crowd-stalls-admitted-viewers.md), clients saw 8,274 of 27,894 first answers after 600 ms, and the edge counted none.

**Cause.** A request was marked for timing only after its admission. Reading that path also showed that a connection's errors beyond 20 a second, such as a cache's
refusals, had the priority of media after their delay, and so waited behind it.

**Fix.** Refusals are timed, and delayed errors overtake media (`TestRefusalsOfBlockingRequestsAreTimedAndOvertakeMedia`). A crowd that takes more time to refuse
than the worker has spare is still answered late.

## A link that shrinks

Forty viewers of up to 5 Mbit/s played through one edge, whose link `tc` then cut to 40 Mbit/s. One run each:

| The link's queue | Late answers at the clients | Counted by the edge as late | As blocked |
|---|--:|--:|--:|
| 50 ms | 28 of 3,081 | 25 | 3 |
| 800 ms | 111 of 3,025 | 100 | 0 |

The edge found the rate in both. No fix was tried: one part for all viewers is 40 Mbit, or a second of the new link, and the edge has written it before any
socket can show the change. An answer cannot overtake it in TCP. The peak load and the soak were not repeated.
