# MEDIA-14: Dates are wrong after a slow handshake, or with a paused encoder clock

**Found by** the project's own measurements, in [capture-time.md](../capture-time.md). **This bug is open.**

**How it shows.** An encoder without a clock that captures during a slow handshake is dated up to 2 s too recent, until its uplink
first catches up. One whose timestamps pause or run slow is dated ever older, until it reconnects.

**Cause.** The node sees only bytes and their arrival times. Slow timestamps and a growing queue produce the same of both, as do
capture during a handshake and capture after it. `TestSlowHostIsPublishedLateWithTrueDates` runs the very same ffmpeg command as
the test below, and requires the old dates. Any rule that corrects one case therefore breaks the other.

**What was fixed.** The cases in which the node has more evidence: its own pause (MEDIA-2), and a pause that the encoder's clock
shows, beside a queue or a takeover (MEDIA-10). The wrong dates that were seen once under CPU shortage, and once over SRT, were
not investigated again.

**A move to a node with another clock.** Each connection was dated on its own node's wall clock, so a host who moved to a node that was 8 s behind
repeated 8 s of dates, and with them the range of a deal. The writer now bounds each session's clock against its own: a hello or a batch cannot arrive
before it was sent, and the first batch was sent after the acceptance. If the ranges of two sessions are over 0.4 s apart, the later one's dates are shifted
by the distance between the ranges. A delay can only widen a range, so nodes whose clocks agree never get a shift. The packager's state carries it. A writer
that has not measured the earlier session knows only that its clock had reached the newest record's date.

The range first used for cues (`maxDateOffset`) could not serve: a session's first batch holds a whole keyframe interval, and only its newest frame has the
declared delay, so the first part would have been shifted on a wrong bound.

**Cost.** Three bytes per record. A broadcast that starts on a wrong clock keeps it until it ends. A writer of an earlier release drops the shift.

**Tests.** `TestDatesSurviveAnyMovesBetweenNodesWithWrongClocks` (300 seeds) and `TestDatesDoNotRepeatIfTheWriterAndTheIngestNodeChangeTogether` in
`internal/origin/packager`. `TestKnownIssueSlowTimestampsGiveOldDates` is expected to fail.

**Later.** Late pictures are no longer dated too recent. [The classifier's entry](../classifier.md#what-stays-indistinguishable) lists what no node can tell apart.
