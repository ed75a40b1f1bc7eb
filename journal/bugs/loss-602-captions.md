# LOSS-602: Confirmed captions are lost, cut short, or not in the replay

**Found by** a review of [the first fix](loss-602-history-after-a-new-timeline.md), and an independent record of clients' requests under faults.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A caption got 201 without etcd, and was lost with its region. | The writer gave up its wait for etcd, and still reported success. | It gets 202, as a cue does. Viewers get it as before. | `TestCaptionThatEtcdLacksIsPending` |
| A running caption ended at a new timeline. | The log state marked a start by dropping the text. | It has a flag, and keeps the text until the end. The new timeline shows the rest, up to the end date. | `TestNewTimelineResumesARunningCaptionUntilItsEndDate` |
| A caption from the host's last absence was not in the replay. | A final playlist omits that absence, because players never end in marked gaps. | It keeps the gaps up to the end of the last caption that has started in them, as gray media without a mark. | `TestReplayIncludesTheLastAbsenceUpToItsLastCaption`, `TestStockPlayersShowACaptionFromTheLastAbsence` |

Recordings leave a resumed caption out, since its start has the whole duration. They keep a caption in the timeline that arrives first, so the rest could otherwise displace a start that is filled in later
(`TestResumedCaptionIsRecordedAtItsStartWhicheverTimelineArrivesFirst`).

**Rejected.** Without etcd, no copy outside the region exists that a new timeline would read, so 201 cannot be made true. A 503 would make the backend repeat a line that viewers already have.

**Costs.** A backend that accepts only 201 sees 202 while etcd is down or needs over 1 s. The log state has the text of running captions, at most 4 KiB. A stock player that keeps its cues across a discontinuity
can show a resumed caption twice. The watch page shows no caption during an absence, live or in a replay.
