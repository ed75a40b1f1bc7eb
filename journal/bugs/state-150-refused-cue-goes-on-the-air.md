# STATE-150: A cue that got 429 goes on the air (open)

**Found by** an independent test of the core.

**Symptom.** 14 cues were started at once, within the burst of 16, while etcd's quorum and one store were paused. 10 got 429, and all 10 were listed once the store resumed
(2 of 2 runs). With two stores paused for 3.4 s, 8 got 429 and were not applied. One run of 87da2dd had the false 429s, but applied none.

**Cause.** `callAndWait` times out after 2 s, while the command stays in the packager's `pendingCues`. `WouldAddCue` ignores those, so each repetition by the
control node spends another token and is queued again. By reading, updates have the same fault, and a full queue can refuse an end.

No fix has been attempted, and no test shows it.
