# STATE-220: `start()` after an unawaited `stop()` reports that someone else ended the show

**Found by** an independent test of the clients.

**How it showed.** A page called `publisher.stop()` and then `publisher.start(stream)`. The publisher stopped in the state `ended`, with the reason `ended`.

**Cause.** `start` cancelled the repetitions of the end, but could not recall a request in transit. The new session raced that request: it was ended with the old
broadcast, or continued it if the request failed.

**Fix.** Nothing cancels an end. It keeps the ID of its broadcast, and both `start` and a later `stop` wait for it. An independent test found that a `stop`
with `keepsBroadcast` did not, and so reported `ended` early. It now reports that end's outcome.

**Cost.** Such a start waits until the end is confirmed or given up, which takes 3 min at most.

**Test.** `web/test/publisher.test.ts`.
