# STATE-60: `broadcast.started` has the time at which it was recorded

Found by an independent test of the operator's tools.

## How it showed

After the elected control node was killed, the time was 5.7 s late, and after that of the show's first cue.

## Cause

The log state had no start time.

## Fix

It has that of the broadcast's first timeline.

## Cost

One more field in the log state.

## Tests

`TestStartThatIsRecordedLateHasItsOwnTime` in `internal/control`, and `TestStartTimeIsThatOfTheBroadcastsFirstTimeline` in `internal/partlog`.
