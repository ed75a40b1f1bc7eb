# HANG-441: Listed parts expire behind a narrow far link

**Found by** [runs with regions on too few cores](../listed-part-timeouts.md). A link of 1 Mbit/s and 150 ms with a viewer of 1080p reproduces it.

**Wrong guess.** The parts were thought to arrive only too slowly, so the first fix just kept their records. 8 of 10 requests still failed, after 8 s.
A trace of the parent, the shed rungs and each lane's rate showed five causes:

| Cause | Fix |
|---|---|
| One push was 0.6 s late, so the edge changed its parent. The old one kept sending its queue, and the new one sent the same payloads. Each took the other's queueing delay for a longer route, and lifted its limits. The edge then changed parents every few seconds, and was unconfirmed for up to 8.5 s, also for 240p. | While a pushed or shed payload is a second behind, the edge keeps a parent that has pushed within 2 s, for up to 10 s of late barriers. A new writer is still adopted at once. |
| A held request failed at the first instant in which the edge was not fresh. | Media needs no freshness. The request is held while the last confirmation is under 4 s old. |
| The record left the window after 17 s, although its payload was in the parent's queue. | The window does not expire past a listed payload of a shed rung that has been requested from the parent, for up to 2 minutes. |
| A trial began after 5 s, and added to the queue. | It waits for the listed payloads. |
| Trials passed while the link carried nothing, since no payload was promised. Three rungs were listed again in 6 s. | A trial starts again after each gap in the pushes. |

| Version, one run each | Listed parts delivered | Changes of parent | Longest time without a confirmation |
|---|---|--:|--:|
| Records are kept | 2 of 10 | | |
| Requests are held too | 3 of 14 | 10 or more | 8.5 s |
| All five | 9 of 9, after 4 to 21 s | 0 | about 1.4 s |

**Failed attempt.** Requests were first held for 2 minutes too. In further runs on a busy machine the last part needed 47 and 100 s, and the server reset the connections that had had no output for 30 s.
A request now gets 503 after 16 s as before, or after 4 s if the rung has not been shed yet, and its repetition finds the record.

| Not built | Why |
|---|---|
| List a part only when its bytes have arrived | Playlists could not be fresh within 600 ms, and an unwatched rung could not be listed at all. |
| A higher minimum rate | On this link, 240p and the barriers leave about 40 KiB/s. |
| A redirect to a near edge | It would be fast, but a shield must not reveal other edges, and players would have to follow it. |

**What remains.** The first playlist of a rung lists 12 s of it before the link has shown its rate. No edge can deliver more than the link carries, so P1 assumes that it carries the
requested parts within 2 minutes. A lane has 16 fetches at once, and the parts behind those must be asked for while the parent still has them.

**Tests.** `TestRecordStaysUntilItsShedRungHasCrossedANarrowLink`, `TestFarEdgeKeepsARelayWhoseLinkHasABacklog`, `TestTrialDoesNotPassWhileNothingIsPushed`,
`TestListedPartOfAShedRungIsHeldUntilItArrives`, and `TestFarEdgeDeliversListedPartsThatNeedLongerThanTheirWindow` on the real link. Its client repeats a request after a 503, which the expected failure did not.
