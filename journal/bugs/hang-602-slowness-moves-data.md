# HANG-602: Takeovers multiply without a fault

**Found by** the run on 250 machines, and by the design review.

**Symptom.** 2,000 channels had 909 takeovers and 16 gap segments in a minute, while hosts withheld CPU time. With 20,000 channels, origins handed channels over without end.

**Cause.** Stalls looked like pauses or like saturation. One suspended channel made an origin degraded as a store. Handovers for CPU time had no budget, and one child's probes or a slow etcd caused others.
Balance reacted to differences that arise by chance.

**Fix.** [Slowness must not move data](../steal.md) has the rules, the figures and the costs.

**Tests.** `TestStallsOfAllHostsMoveFewChannels`, `TestWriterThatKeepsStallingLosesOnlyItsWatchedChannelsOnce`, `TestStarvedRelayDoesNotReplaceAWriter`, `TestMovingShortageEvictsNoStore`,
`TestChannelsThatStartTogetherKeepTheirStores`, and those of `partlog/stalls_test.go`.
