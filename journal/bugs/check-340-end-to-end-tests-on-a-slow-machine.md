# CHECK-340: Three end-to-end tests depend on the machine's speed

**Found by** a developer, by reading, and by repeating the tests on overloaded cores and with all of their processes stopped for four fifths of the time, in stops of up to 0.8 s.

| Test | Cause | Fix | Failures before | After |
|---|---|---|---|---|
| `TestIrregularEncodersPlayInABrowser` | With stills, 7 s of continuous playback take up to 13 s. A slowdown of 20 s exhausted the 30 s that guard against hanging. | With stills, that wait has 60 s. | 2 of 15 timed out | 0 of 15 |
| `TestVideoThatPassesThroughKeepsItsRotationAndPixelAspectRatio` | The recording of 30 s ended before the test killed its host. | It lasts 180 s. | 1, on overloaded cores | 0 of 10 with a slowdown of 20 s |
| `TestKnownIssueControlNodesWithoutCPUTimeDelayATakeover` | During an election, `divideControls` would panic with the index -1. | It waits for a leader. | None seen | 0 of 11 with stops |

The first still fails if held pictures are corrupt, and the second fails on 87da2dd.

**Limits.** With the slowdown of 20 s, `stills-of-four-seconds` listed a gap in 5 of 30 runs, which [its sender caused](check-345-sender-of-stills-falls-behind.md).
With that sender and 20 s of stops in every 26 s, the stills failed in 7 of 12 runs. Both browser tests also time out when ten clusters with browsers share six cores.

**Cost.** None in the product. A player that is slow enough to need 30 to 60 s can now pass the cases with stills.
