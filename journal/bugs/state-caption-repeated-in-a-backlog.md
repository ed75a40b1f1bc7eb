# A caption that is repeated after a pause appears twice

**Found by** an independent record of clients' requests under faults.

**Symptom.** After a pause of all nodes for 35 s, four captions were recorded twice, although each repetition had its `request_id` and followed the first answer by 0.3 s.

**Cause.** A caption starts with the next record. After a pause that is the oldest frame of the backlog, so these captions were dated 18 to 22 s before their answers. Records kept an ID for 16 s of media time
after the caption's end, and the writer packaged that much in under a second.

**Wrong guess.** The new answer 202 looked like the cause, since it invites a repetition. e70ce452 repeats such a caption too, with 201.

**Fix.** A caption that is accepted after its own end carries that date, as field 8 of its encoding. Records keep its ID until the writer's clock has also advanced by 16 s, through takeovers too.
A longer retention in media time was rejected: a host whose dates stay late would then enlarge every record. This way, the rate limit bounds the added IDs.

**Measured.** Four RTMP hosts, all nodes paused for 25 s, and 64 captions around the resumption, each repeated twice at intervals of 1 s. The table counts those that got two start dates, in three runs.

| e70ce452 | Before | After |
|---|---|---|
| 9, 11, 9 | 9, 8, 6 | 0, 0, 0, with 6, 11 and 9 dated over 16 s before their answers |

**Cost.** About 9 bytes for each such caption in a record. A writer of e70ce452 ignores the date. The caption still starts in the backlog, which a viewer may skip.

**Test.** `TestCaptionThatIsAcceptedInABacklogRunsOnce`.

## After a stall of the host's uplink

**Found by** an independent test of the clients. A caption of 3 s got 201 in a stall of 15 s, and its repetition 7 s later was recorded again.

**Cause.** The caption was accepted before its end, so it had no acceptance date, and the backlog then advanced the media time three times as fast as the clock.

**Fix.** Records keep each ID until the clock is 16 s past both the caption's end and its acceptance. The finder's script passed in 2 of 2 runs, and failed beside them without the fix. The test is `TestCaptionOfAStalledUplinkRunsOnce`.

## What remains

A caption whose date falls in such a stall is shown on the gaps of that date, and not on the frames that follow with it (`TestKnownIssueScheduledCaptionIsOnGapsInsteadOfItsLateFrames`). No fix was built.
While it lists gaps, a writer cannot know whether their frames will come. Holding the caption would lose those of an absent host, and starting it again would show and record it twice.
