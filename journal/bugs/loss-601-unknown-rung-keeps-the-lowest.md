# LOSS-601: `--thinned-rung 4k` keeps only 240p

Found by an independent test of the operator's tools.

**Cause.** A name that the ladder lacks stood for the next rung below its leading number, here 4 pixels.

**Fix.** For the thinning and for `recorded_rungs`, an unknown name that is no size stands for the highest rung. A refusal is impossible, because a later ladder can have any name.

**Cost.** A mistyped name keeps more bytes.

**Test.** `TestUnknownNameThatIsNoSizeKeepsTheHighestRung` in `internal/archive`.
