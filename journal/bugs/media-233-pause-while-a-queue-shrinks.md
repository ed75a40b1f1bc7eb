# MEDIA-233: A pause of the timestamps in a shrinking queue leaves dates too old

**Found by** an independent test of dates.

**How it showed.** A native encoder with a correct clock paused its timestamps for 2 s, while a queue of 1 s drained. Its dates stayed 2 s too old, and 4 s after a second such pause.

**Cause.** A pause was recognized only if the frame's delay rose by all of it, or no queue remained. Otherwise it counted as a step of the encoder's clock, and the delay as a standing queue.

**Fix.** A rise by over half of the jump is a pause, if the remaining queue is not negative.

**Cost.** A forward step of the clock is now taken for a pause if a queue grows by half of it at that very frame. A queue that shrinks by over half of a pause still hides it.

**Test.** `TestPauseOfTimestampsWhileAQueueShrinksIsNoQueue` in `internal/media`.

**Later.** Both ambiguous cases now declare their dates as estimates until the queue has drained (`TestDatesAreEstimatesWhileAPauseAndAStepOfTheClockLookAlike`).
