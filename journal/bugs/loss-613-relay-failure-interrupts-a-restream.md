# LOSS-613: a relay's failure loses or repeats seconds of a restream (partly fixed)

**Found by** a review of [the measurements](../restreaming.md#measurements).

**Cause.** The connection to the target ends with its relay. A control node waited 2 s for a report, the successor waits 0.3 s for the old connection to close, and an SRT listener needs 3 s to give that up. The successor starts at the newest keyframe.

**Fix.** A control node no longer waits for a process that has exited. The proof is that the relay has closed its status connection, and that its address refuses the next one. A reset alone proves nothing: a firewall
resets and refuses the connections of a relay that still sends, and a running relay closes some. For 7 s after a move the successor's retries do not back off, or the earlier start could put its first successful attempt later.

**Results,** for five kills each, with separate processes and a keyframe every 2 s:

| | Before | After |
|---|---|---|
| Until the RTMP target's first picture | 2.44 to 2.67 s | 0.44 to 0.73 s |
| Step in the pictures' capture time | 1.0 to 2.4 s | -0.8 to 0.3 s |
| Until ffmpeg as an SRT listener writes again | 6.3 to 6.7 s | 4.4 to 4.8 s |

Five pauses of the relay for 2 s, a pause of each control node for 4 s, and four firewall rules that reset its port for 1 s moved nothing.

**Cost.** The newest keyframe more often precedes the failure, so pictures are more often repeated than lost, as in a drain. A proxy before a relay's peer port that exits looks like the relay's exit.

**What remains.** A machine that loses power or hangs closes nothing, so its outputs move after the timeout, as before.

**Why it cannot be exact.** A new connection must start with a keyframe, and neither protocol tells a new connection what the target has played. So the rest of a group of pictures is lost, or its start is repeated, even if the successor knew the last byte that was sent.

| Smaller loss, on paper | Cost |
|---|---|
| Start at the keyframe before the failed relay's last report | It repeats frames at every failure, and sends seconds of old media first. A target that plays them keeps its viewers that much further from the deals. Reports and assignments would need a position. |
| Two relays send at all times | A target refuses a second connection with its key. |

The recording and the channel's own viewers lose nothing.

**Tests.** `TestOnlyACloseAndARefusalProveAnExit`, `TestOutputsLeaveAnExitedRelayAtOnce`, `TestRetriesDoNotBackOffWhileATargetMayHoldTheFailedRelaysConnection`, and for the rest `TestKnownIssueMoveOfAnOutputLosesPictures`.
