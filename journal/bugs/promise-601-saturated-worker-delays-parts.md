# PROMISE-601: A saturated worker delays parts by over a second

**Found by** the project's own measurements, and traced by an independent test of the limits.

**Symptom.** After a zone's loss or beside a crowd, playing viewers got their parts up to 1.1 s late, and refetched them on the lowest rung.

**Cause.** On a saturated worker each request lay unread for 200 ms, and its answer left without a large part. New connections also have ten times the weight of playing viewers' media.

**Fix.** [One write per connection and round](../one-turn-per-connection.md). A crowd of 6,000 now leaves 77 to 87% of the bitrate.

**Still open.** A zone's loss still delays parts by a second or more. Each lower weight for new connections cost deal reach.

**Tests.** `TestDeferredReadWaitsOnlyForEarlierWrites`, `TestQueuedInputSharesTheScheduledWrite`, `TestCanceledWriteLosesItsPosition` and `TestDueAnswerWithinTheBudgetOvertakesOthersWithItsMedia`.
`TestOldRequestsAreAnsweredBeforeAnyMedia` now ages its requests by the whole budget, because younger ones take their media along.
