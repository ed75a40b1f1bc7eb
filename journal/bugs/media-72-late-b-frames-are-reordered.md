# MEDIA-72: Late B-frames are presented out of order

**Found by** an independent test of clients. **This bug is open, and no fix has been tried.**

**How it shows.** Video that passes through arrives 2 s after its audio, starting within a group of B-frames. Two pictures are then presented after the one that
should follow them, without a mark.

**Cause.** The muxer publishes an incomplete group when it starts to hold the picture. The group's B-frames arrive later, and get times after the held pictures.

**Options.** Marking a loss would cost the video up to a keyframe at each such pause of a live encoder. The group could instead be withheld through the hold, and
be added again with its B-frames. That needs it removed from `avc.History`, and dropped if a keyframe follows, because it would otherwise be dated a whole pause too recent.

**Test.** `TestKnownIssueLateBFramesAreReordered`, which is expected to fail.
