# CHECK-602: A run counts as valid although its load generator was late, or out of descriptors

**Found by** a review of the design and the tests, the project's own journal, and runs on 250 machines.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A timer that ran 50 ms into a burst recorded no delay. | All timers of a pass were measured against its start. | The clock is read after each has run. | `TestTimerDelayIncludesTheEarlierTimersOfItsPass` |
| One late loop, or a late second at the fault, passed. | Validity was one p99 per shard over the whole run, and 5% of the viewers could be on late shards. | Each loop is judged in every window of 5 s, and one late loop makes the run invalid. `edgebench` judges its worst loop. | `TestOneLateSecondOfOneLoopIsReported`, `TestRunIsInvalidWithFewViewersOnALateShard`, `TestWorstLoopDecidesTheTimerDelay` |
| Input could wait for its loop without a limit. | The model gets it backdated, and nothing measured the wait. | Its p99 must be at most one part, in the same windows. | `TestOneLateSecondOfOneLoopIsReported` |
| A run without file descriptors was valid. | Those failures looked like lost connections. | One makes the run invalid. | `TestLackOfFileDescriptorsIsCounted` |
| `bench machine --control-hosts ""` panicked. | A required flag may be empty. | It is refused. | `TestEmptyControlHostsAreRefused` |

On four cores, 300 viewers gave a valid run, with a p99 timer delay of 3 ms. With `ulimit -n 200` the timers were as punctual, and the run is now invalid (one run each).

**Rejected.** Windows of 1 s: the probes' loop has so few timers that its p99 would be its maximum. A limit of 20 ms for input: a channel's viewers receive each part at once,
so every large run has such bursts, in which the next part has already been requested. `socket_delay` as a gauge: it includes the servers' delay.

**Cost.** One reading of the clock per timer, and one histogram entry per read; neither was timed. Fewer runs are valid, above all on many machines, where one busy host now suffices.
`late_viewer_share` still says how many viewers were on shards that were late throughout.

**Remains.** The published figures were judged by the earlier rules, and have not been measured again. The README and the measurements say so for the run with 108,000 viewers, whose repetition already failed a stricter gauge.
