# A starved origin keeps its channels

**Found in** the project's own runs of `starved-origin`, and on 250 machines, where one origin kept suspended channels for 60 s.

**Symptom.** One origin of six gets a fifth of the CPU time that it needs. In about half of the runs, its channels stopped for 6 to 14 s and lost frames, beside five idle origins.

**Causes.**

- Only the starved origin could move its channels, at its ticks. In a trace it had three ticks in 7 s, and at each its samples or its peers' answers were too old for an offer.
- It had announced its delay first. Encoders then waited for 2.4 s of silence, and members for twice the delay, without a bound. It ran for a few milliseconds just often enough to renew both.
  The runs that passed were those in which it stopped before it could announce anything. An earlier signal makes the announcement likelier, which would explain why the bug had become more frequent.
- A gap of 2 s between two samples counted as the end of the shortage, and restarted the wait for the peers' answers.
- After its first 32 offers, an origin had one origin's share of the cluster's 50 a second, even if no other needed any. With 250 origins that is one channel in 5 s. This fits the 60 s, whose run kept no evidence to prove it.

**Fix.** Longer timeouts protect only a cluster that shares the shortage.

- While most origins have spare CPU time, a node announces at most 35 ms to encoders and peers, and 120 ms to its children. Their ordinary timeouts then move its channels, without its help.
- If its delay is 600 ms, and most peers have answered as idle a second into the shortage, its writers count as stalled: they send their encoders away, and refuse queries.
- The shortage lasts through a stall, and only the origins that lack CPU time share the rate of offers.

**Results.** `e4ffe415` alternated with the fix, three times each, with eight clusters side by side on four cores each. The fix then lacked the second of waiting in its second rule. Each fault lasted for 15 s.
The hosts withheld CPU time in all runs of `e4ffe415` and in the fix's third, most of all in the latter.

| Channels; share of the need | Longest interval between parts, before | After | Frames that ten viewers lost, before | After |
|---|--:|--:|--:|--:|
| 60; 0.2 | 6.3, 1.7, 10.1 s | 2.8, 0.7, 3.3 s | 282, 0, 582 | 0, 0, 0 |
| 60; 0.3 | 0.7, 2.7, 0.6 s | 0.7, 1.1, 2.6 s | 0, 78, 0 | 0, 0, 60 |
| 60; 0.4 | 0.4, 1.2, 1.2 s | 0.6, 0.5, 1.4 s | 150, 198, 102 | 126, 0, 168 |
| 180; 0.2 | 0.6, 0.6, 0.4 s | 0.9, 2.0, 6.1 s | 0, 0, 0 | 0, 0, 0 |
| 180; 0.3 | 1.1, 0.9, 3.0 s | 1.5, 1.4, 6.8 s | 378, 90, 474 | 0, 342, 810 |
| 300; 0.25 | 0.7, 10.8, 0.8 s | 0.4, 0.5, 0.8 s | 0, 594, 0 | 0, 0, 0 |
| All three origins, 200; 0.5 | 2.5, 2.4, 3.6 s | 2.9, 2.6, 4.9 s | 1,626, 654, 150 | 1,170, 1,344, 1,134 |
| All three origins, 200; 0.2 | 16 s | 16 s | 5,663, 7,734, 7,079 | 8,310, 8,874, 9,906 |

With one starved origin, 10 of 18 runs lost frames before, and 5 after. The mean deal reach was 97.2% before and 98.5% after.

**Cost.** At the onset of a deep shortage of all origins, each still has its peers' old reports in its queue, for seconds, and announces too little. The last row lost more frames, and its deal reach fell from
53, 53 and 51% to 51, 51 and 49%. At half of the need, that was 80, 81 and 80% before, and 80, 81 and 72% after.

## What remains

A starved origin that is never silent for 600 ms suspends channels before it moves them, and needs 2 to 3 s to learn that its peers are idle. Only a node outside its queues can know that sooner.
An encoder could ask the successor while it keeps its connection, which would also remove the cost above.

**Tests.** `TestOnlyASharedShortageLengthensTheTimeoutsOfOthers`, `TestIdleOriginsTakeTheChannelsOfAStarvedOneThatOffersNone`, `TestShortageLastsThroughAStallBetweenTwoSamples` and
`TestStarvedOriginOfALargeClusterOffersABoundedNumberOfChannels`.
