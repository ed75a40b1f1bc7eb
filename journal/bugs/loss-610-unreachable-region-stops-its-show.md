# LOSS-610: A region to which no other can connect stops its show

**Found by** an independent test of links between regions. No release has the code.

**Symptom.** The origins of two regions could not connect to those of the host's. The writer was killed, and the show lost about 360 frames.

**Cause.** The loss depended on the time of the kill, so we varied it. There were two causes, and a third that made the second worse.

| Cause | Fix |
|---|---|
| The writer died after its region had become unfit, and before the handover. Its stores asked another region to take over, whose queries never arrived. The show stopped until the block ended. | That takeover asks its witnesses on the connections that they have opened. |
| After the handover, an origin of the host's region queried the new writer, whose reply never arrived. It sent the encoder on only after 2 s. | The reply returns on the query's connection. A query that arrives is what shows that an encoder can be forwarded. |
| Those 2 s are two attempts of the encoder. If the query ended between two attempts, the origin dropped its result, and started again. | It keeps the result for a second. |

A reply on the query's connection does not count as contact with a member, because that member could send no report.

**Results.** Longest interval between parts, with a native encoder and 40 to 80 ms between regions, one run each on four busy cores.

| Kill, after the start of the block | Before | After |
|---|---|---|
| 3 s | 4.7 s, 36 frames lost | 0.6 s |
| 4.5 s, within the handover | Until the block ended | 0.7 to 2.9 s in five runs at 4.3 to 4.9 s |
| 6 s | 2.2 s | 1.1 s |
| 3 s, in regions of two origins | Not run | 2.0 s |

No run lost a frame afterwards. With an RTMP host, three runs had 0.3 to 2.2 s.

**Rejected.** A takeover within the unreachable region would be faster, but would compete with a handover in progress, and needs two remaining origins.

**Not changed.** If no node of the host's region can connect to another region, it counts as cut off, and its ingest nodes release their hosts. If edges cannot connect to it either,
theirs had 5.3 and 6.4 s without a part, because the region is unfit only after 4.5 s.

**Tests.** `TestChannelLeavesAnUnreachableRegionWithoutItsWriter`, `TestOriginOfAnUnreachableRegionForwardsToTheDistantWriterAtOnce` and `TestEncoderThatIsBetweenAttemptsGetsTheDetourOfAnUnfitRegion`.
