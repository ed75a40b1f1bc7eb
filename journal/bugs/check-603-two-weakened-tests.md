# CHECK-603: Two tests had become weaker (R14, R15)

**Found by** a review of the design and the tests.

**The store audit** stopped at the first match of a field, so a record with a truncated last field counted as a copy. It reads each message to its end again
(`TestFieldIsFoundOnlyAfterTheWholeMessageIsRead`).

**The far edge's test** repeated any 503, and accepted a truncated 200. It now repeats only `not-ready` and `unconfirmed`, and verifies each body's length and frames.
With `not-ready` alone it failed for one part of a run: a hold that ends while the full link delays the barriers says `unconfirmed`.
