# MEDIA-50: A new writer whose wall clock differs ends deals early

**Found by** reading the code, and by an independent test of the core with skewed clocks.

| Symptom, with clocks 90 s apart | Cause |
|---|---|
| A writer was drained while the host was away. The gaps' dates jumped by 90 s, a running deal got 404, and a new one started 90 s late. | Only an encoder told a writer how the clock of the dates relates to its own. |
| A native encoder lost its writer and a store. A deal of 60 s left the playlists after 14 s. | A new timeline was dated on its own writer's clock. |

**Fix.** Each record names its writer, and bounds the clock of its dates against that writer's wall clock. Pongs carry the wall time, so a successor knows how far the dead writer's clock was from its own.
It continues the gaps on the sum, and [shifts a new session](media-14-dates-without-a-clock.md) to it. Offsets of up to 200 ms count as none, so clusters whose clocks agree are unaffected.

**Rejected.** The age of the last record at a store needs no wall clock. But a record that waited in a paused store's socket looks young, and the dates of a cluster with right clocks would then be shifted for good.

**Without a record.** The log state has the same description, from the encoder's first part, so a new timeline continues the dates also after the loss of all stores. It is written with the change of the encoder, which
is a write anyway. Before, such a successor with a skew of 90 s dated its gaps 90 s off.

**Limit.** A successor that never exchanged a pong with the earlier writer takes their clocks to agree. It has then received nothing that depends on that clock except dates, and a skew of 90 s gives it the same
input as an outage that was 90 s longer.

**Cost.** About 12 bytes per record and 5 per pong, which earlier releases ignore.

**Tests.** `TestSuccessorContinuesTheDatesWhateverTheClocksRead` and `TestSuccessorKnowsTheClockOfTheDeadWriter`.
