# LOSS-613: a relay's failure loses or repeats seconds of a restream (open)

**Found by** a review of [the measurements](../restreaming.md#measurements).

**Cause.** The connection to the target ends with its relay. A control node waits 2 s for a report, the successor waits 0.3 s for the old connection to close, and an SRT listener needs 3 s to give that up. The successor starts at the newest keyframe.

**Why it cannot be exact.** A new connection must start with a keyframe, and neither protocol tells a new connection what the target has played. So the rest of a group of pictures is lost, or its start is repeated, even if the successor knew the last byte that was sent.

| Smaller loss, on paper | Cost |
|---|---|
| Start at the keyframe before the failed relay's last report | It repeats frames at every failure, and sends seconds of old media first. A target that plays them keeps its viewers that much further from the deals. Reports and assignments would need a position. |
| Move at once when the reports' connection is reset | It saves up to 2 s over RTMP, and nothing if the listener still holds the old connection. A reset that is no failure then costs every target a reconnection. |
| Two relays send at all times | A target refuses a second connection with its key. |

None was built. The recording and the channel's own viewers lose nothing.

**Test.** `TestKnownIssueMoveOfAnOutputLosesPictures`.
