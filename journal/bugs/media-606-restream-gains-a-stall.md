# MEDIA-606: A restream's clock gains the length of each stall (open)

**Found by** an independent test of the clients, in 2 of 2 runs. It had no run without the stall, and none on `e70ce452`.

**Symptom.** An RTMP uplink stalled for 16 s, and then carried its backlog at three times real time. The output's timestamps stayed 15 s ahead of the clock, in the state `live` with `lag_seconds` 0.
A target that plays in real time is that much later for the rest of the show.

**Cause.** The stall's dates exist twice, [as gaps and as media](../capture-time.md#late-is-not-lost). The converter sends gray pictures for the gaps, and appends the backlog to them. It reads no dates.

**Not fixed,** and nothing was built. These options are on paper:

| Option | Cost |
|---|---|
| Drop the frames whose dates gaps have covered, up to a keyframe | The target loses the backlog, and gets nothing at all from a host who stays late. So it must drop only what arrives faster than real time, and the converter has no clock. |
| Send no gray pictures in a stall | A relay cannot tell a stall from an absence, in which targets would close the stream. |

**Test.** `TestKnownIssueOutputRepeatsTheTimeOfAStall`.
