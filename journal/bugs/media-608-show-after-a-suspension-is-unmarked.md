# MEDIA-608: The show after a long suspension has no mark

**Found by** an independent check of clients' records.

**Symptom.** A viewer kept reloading through a suspension of 65 s, and then got the next show with the same discontinuity sequence number (0, then 0). It had never seen `EXT-X-ENDLIST`,
because it got 403 while the ended playlist was served. That breaks P4. The fifth release does the same.

**Cause.** The number rose only while players could "still have the previous playlist". After the retention of an end, they were assumed to have seen it. One that was refused or offline has not.
The floor of reclaimed states had the same gap, for a show that starts over two minutes later.

**Fix** (`internal/partlog/discontinuity.go`). Every timeline that may have a predecessor starts at a higher number, which replaces three conditions with one.

**Cost.** A show adds 2 to the number instead of 0 or 1, and a channel's first show no longer starts at 0 once any state has been reclaimed. The floor rises by at most 2 for each
show that starts after the previous reclamation. By calculation, a cluster that always has short shows reaches the limit of 500,000, and so a new stream ID, in over a year.

**Test.** `TestNextBroadcastHasAHigherDiscontinuityCountHoweverLateItStarts`.

**A regression.** A restore caps the number at the largest that a show may inherit, and the added 1 then restarted it at once. The limit is now compared before the addition.
`TestURLEndsWhenDiscontinuityNumbersStartAgain` showed it in CI.
