# LOSS-602: After a new timeline, the history and the replay lack confirmed bids and captions, and show undone bids as running

**Found by** independent tests of the archive and of the admin API, and an independent record of clients' requests under faults. The two faults of captions were known.

**Symptom.** After a restart of all origins or the loss of two stores, a sold-out lot ran on for 10 minutes at an undone price, its confirmed end was absent, and two date ranges had one ID.
A lost region took 30 of about 160 confirmed bids from the history. A scheduled caption was lost, and a repeated one was shown twice.

**Cause.** A success waits for etcd, but the recording was built only from records, which a new timeline can lose or undo. The new timeline used revision numbers again, and the archive assumed that a
revision changes once. etcd had no captions.

**Fix.** [The design](../confirmed-history.md) has the options.

- The write that starts a timeline reserves 10,000 revision numbers of each running cue.
- Each write of a log state queues its changes of cues and captions for the recording, and a new timeline queues the range of positions that it undoes. Control nodes apply what the recording lacks.
- The archive stores each state of a revision with its position. Readers leave out undone starts and ends, so the history has exactly the revisions of the webhooks.
- The log state has the captions. A new timeline shows those that have not started, and recognizes repetitions of the others. If it can load a newer record than etcd knows of, it takes that record's.
- A broadcast's end that a new timeline undoes no longer ends its recording.

**Cost.** One more key in each write that changes a cue, and one write to etcd per caption (two for a scheduled one), which its 201 awaits for up to 1 s. A control node reads a recording's root
every 5 s while it has queued changes. Revision numbers can jump.

**What remains.** [Three faults of captions](loss-602-captions.md) were fixed later, and [undone date ranges](loss-602-undone-date-ranges.md) in part. A recording of an earlier release keeps its undone revisions, but they now end at the next one.

**Tests.** `TestHistoryHasExactlyTheConfirmedRevisionsWhateverIsLostOrUndone`, `TestConfirmedCaptionIsRecordedOnce`, `TestEndThatANewTimelineHasUndoneDoesNotEndTheRecording`,
`TestConfirmedChangeWaitsInTheOutboxUntilItsRecordingHasIt`,
`TestNewTimelineSkipsTheRevisionsThatTheLostOneMayHaveUsed`, `TestNewTimelineShowsAScheduledCaptionAndRecognizesARepeatedOne`, `TestNewTimelineTakesTheCaptionsOfALostRecordOnlyIfItIsNewerThanEtcds`.
