# STATE-606: a viewer on a slow link sees no price for most of an auction

**Found by** an independent test of [the fix for early prices](state-606-price-precedes-its-frame.md), before any release had it.

**Symptom.** With 500 ms of latency and 20 bids a second, 370 of 612 displayed lots had no price, and 138 of 162 with a long description.

**Cause.** A playlist lists less than a round trip of revisions, so each followed a hole. The players then discarded all known revisions, and omitted the price as after a join.

**Fix.** A known revision lasts until the next known one starts. That applies if the two playlists are at most 3 s apart, so a price is never older than that relative to its frame. A longer outage counts as a join.

**Cost.** In a hole the previous price stays, where the first fix showed a later one early.

**Tests.** `TestDroppedRevisionsStayUntilTheDeadline` and its counterpart in `web/test/cues.test.ts`. Both had required the discarding after any hole, and now require it after 3 s.
