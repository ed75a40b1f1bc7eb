# HANG-16: Channels change writers when CPU time is withheld

**Found by** the project's own measurements, in [placement.md](../placement.md#shared-slowness), which ended the continuing storm.

**What remains.** The expected failure at first stopped each node for nine tenths of the time, and never showed the bug. It now stops them irregularly, for half of the time. With 12 channels on
six origins and 20 s of such stops, one run each:

| Longest stop | Changes of writer in the first 4 s | Later | Changes of stores in the first 4 s | Later |
|---|--:|--:|--:|--:|
| 1 s | 13 | 0 | 4 | 0 |
| 2.5 s | 10 | 0 | 6 | 2 |

**Why it has no fix.** A writer that is paused must be replaced within 800 ms, so its encoder leaves after a silence of 300 ms. The first stop of an overload gives that encoder and the stores the very same
silence. Only further stops tell the two apart, and from then on no writer changes.

**Failed attempt.** With a silence timeout of 1.2 s, the expected failure still had 3 takeovers instead of 20 (one run each), and that timeout alone exceeds the 800 ms.

**Test.** `TestKnownIssueCPUShortageCausesTakeovers` is expected to fail. `TestUniformSlownessCausesFewTakeoversAndPasses` bounds the later takeovers.

## Announced delays

An origin now [announces its queue delay](../collapse.md). When CPU time becomes scarce while the process keeps running, the announcement usually precedes the first timeout: three runs that halved the cores
of 1,000 channels had no handover, where each had had 4 to 31, and 270 to 480 needless takeovers for encoders. The expected failure, whose stops begin without warning, had 6 takeovers in one run.

That case cannot be removed. Take two runs that are equal until a writer's process stops: in one it resumes after 1 s, and in the other never. No node and no encoder receives anything different
before that second has passed, and the second run must have a new writer within 800 ms. So the first has one too. `docs/reference/promises.md` lists the assumption.

## The limit for irregular stops

`TestUniformSlownessCausesFewTakeoversAndPasses` allows 1.5 takeovers per channel, and 3 with irregular stops. That kind never met the lower limit: it had [2.0 and 2.2](../placement.md#shared-slowness) when it was added,
and has 635 for 283 channels now. 583 of those come in the first 5 s. The simulated encoder leaves a stopped writer at once, so each stop before the third moves a channel, as the argument above requires.
The limit on later takeovers, 0.5 per channel, is the same for all kinds.
