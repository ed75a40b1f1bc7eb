# STATE-603: A new timeline billed a host's stall twice

**Found** in the tests of [the fix for stalls](state-603-stall-is-billed-twice.md), as its remainder.

**Symptom.** Two of a channel's three stores were killed during a stall of an RTMP uplink, or during its backlog. A show of 33 s had `broadcast_seconds` 45.

**Cause.** A new timeline started without the `backlogMeter`, and assumed that its first gap lay 10 s after the last part.

**Fix.** Its first record continues the meter of the newest loaded record of the lost timeline, with that one's count of gaps and the end of its last part. Until the first part, those two are in the packager's state (fields 33 and 34).
`GapStartDate` is unchanged, because cues depend on it.

The loaded record need not be the last, and later ones may have declared a part of the overlap already. The frames since the loaded record count as skipped, which lowers the overlap by at least that much. So an outdated record can only bill too much.

**Results,** with separate processes and two runs each, or one for the last two cases. The time is counted from the state `live`, up to 1 s after the first frame.

| Two stores are killed | Elapsed | `broadcast_seconds` on `ecf6602c` | With the fix |
|---|---|---|---|
| After 8 s of a stall of 15 s, whose backlog has three times real time | 33 s | 45.0 to 45.1 | 34.0 |
| After 2 s of that backlog | 35 s | 47.8 to 49.0 | 36.1 |
| While the host stays 15 s late | 36 s | 36.1 | 35.8 |
| Without a stall | 26 s | 27.0 | 27.0 |

**Cost.** Two short fields in the gaps at a timeline's start.

## What remains

Gaps that the new writer has not loaded by its first record are still billed beside their frames. Only the archive has both, and [a rule on dates](state-603-stall-is-billed-twice.md) billed too little there.
The same holds if a native encoder's backlog waits in the network at the start of its session, which takes that for a skew of its clock.
In these two cases, the former guess of 10 s was sometimes closer, by up to 6 s in virtual time.

**Tests.** `TestNewTimelineWithinAStallOrItsBacklogRepeatsNoTime`, which also requires that no case bills too little, `TestNothingIsRepeatedWithoutGapsWhoseFramesFollow`
and `TestKnownIssueNewTimelineWithoutTheGapsOfAStallBillsThemTwice`.
