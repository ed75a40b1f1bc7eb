# CHECK-312: Tests expect the answers of a server that has not stalled

**Found by** a developer, with the two faults of [CHECK-311](check-311-server-tests-race-with-timeouts.md).

**Symptom.** `TestHeadersOnBothServers` failed in 4 of 4 runs, with the reason `overloaded` instead of `not-ready`. Media preceded a playlist in `TestDueAnswerTakesOnlyASmallPartAlong`,
`TestOldRequestsAreAnsweredBeforeAnyMedia` and `TestShorterBudgetAppliesToHeldRequests`, in 20, 17 and 12 of 80 runs.

**Cause.** Both reactions are intended. An edge that stalls sends players elsewhere. After a stall the tests' own first requests were due, and used up the fair share of due work, so media had the next turn.

**Fix.** The edge of the header test sees no stalls and no processor usage, its channel stays confirmed, and the test waits for the subscription. `hold_test.go` covers stalls in virtual time.
That edge shares its constructor with `New`. The first fix had a copy, so `New` never ran with the standard server, as a review showed.
The three other tests set their budget only with their responses, once no event is queued. No assertion changed.

**Check.** 0 of 36 and 0 of 80 runs fail. The tests still fail if the edge gives the wrong reason, if its constructor fails for the standard server, if no answer becomes due, or if an answer takes a large part along.

**Cost.** None.
