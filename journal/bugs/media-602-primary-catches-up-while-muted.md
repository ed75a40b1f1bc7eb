# MEDIA-602: a switch repeats frames after the primary has caught up while muted

**Found by** an independent test of the [alignment of a standby](media-602-switch-repeats-frames.md).

**Symptom.** Both streams were 2 s late. The host muted, the primary's queue drained, and a later switch repeated 1.6 s.

**Cause.** Without shared audio the writer keeps the last lag. It corrected that for the standby's catch-up, but not for the active stream's, which moves the broadcast's dates.

**Fix.** A lag that this writer has measured from shared frames follows the active stream's catch-up, less what its correction absorbs. An estimated lag does not, because the standby may have had no queue.

**Remains.** A backup that reconnects while the host is muted has no lag until the audio returns, and a new writer follows the catch-up only after its own measurement.

**Test.** `TestSwitchRepeatsNoFrameAfterThePrimaryHasCaughtUpWhileMuted`.
