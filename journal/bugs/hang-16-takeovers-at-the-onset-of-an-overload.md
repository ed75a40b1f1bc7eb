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
