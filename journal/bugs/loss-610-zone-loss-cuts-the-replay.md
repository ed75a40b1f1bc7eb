# LOSS-610: A zone's loss with many channels loses frames

**Found in** the project's own runs with [many channels](../many-channels.md#what-remains-in-the-servers).

**Symptom.** Channels lost about a second of frames, behind a mark, although their encoders were back well within the replay's limit of 4 s.

**Cause.** A busy origin ran two takeovers at once. After a second in that queue, it told the encoder that it lacked CPU time. An encoder that has been told so replays only
1.5 s, which is meant for a suspended channel. With a print at each discarded replay, 12 and 14 of about 165 encoders lost frames in two runs of 500 channels, all for that reason.

**Fix.** [The queue is gone](../mass-takeover.md), and a slow takeover answers `pending`, which keeps the whole replay. The same print showed no discarded replay in two runs.
With 1,000 channels, the recorded ones lost 0, 102 and 132 frames before, and none in three runs after.

**Still open.** An origin that is saturated by its new channels suspends some, and those lose frames: 92 in a run with 450 channels per survivor. One run on a host that withheld a sixth of
the CPU time lost 152 frames, 60 of them at the fault, and its cause was not traced.

**Test.** `TestZoneLossCostsOneWritePerTakeoverAndFewRequestsPerOrigin` and `TestBusyNodeTakesChannelsOverByAudience`.
