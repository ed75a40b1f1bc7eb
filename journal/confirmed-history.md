# A history that follows the confirmations

## Problem

Cues were confirmed by etcd and recorded from the log's records. After a new timeline the two differ in both directions ([LOSS-602](bugs/loss-602-history-after-a-new-timeline.md)).

## Getting confirmed changes to the recording

These options were compared on paper:

| Option | Result |
|---|---|
| The log state keeps its last seconds of revisions | Ten seconds of an auction are 200 revisions, in each of five writes a second. Any fixed length is a timer that a longer outage of the archivers defeats. |
| Control nodes write the whole history, and archivers none | Every auction doubles the writes of its root, which then conflict. An outage of etcd would leave the replay without the cues that viewers see. |
| A second cursor in the webhooks' batches | A control node of the previous release deletes a batch when it is delivered, and an outage of the store would count towards the webhooks' limits. |
| A table of its own | Origins are upgraded before control nodes, which would refuse each of their writes. |
| **A second key in the outbox's table, applied only where records are absent** (chosen) | No further commit by origins, and no write to the store without a fault. Earlier control nodes discard the keys, which have no events. |

A key waits until the archivers have passed its position, or a new timeline has started. Deletions share transactions of 100 keys. The spools remain the primary copy, so keys give way after an hour, or after
a minute if there are 200,000 or etcd is nearly full.

## Undone changes

The history could have kept what viewers saw, with the undone revisions ended at the new timeline. It would then list a price, or a second sold-out, that no webhook has. Leaving them out makes both agree.

Numbers alone cannot say what was undone: an undone end changes no number, and an undone start has no successor. Positions can, because a new timeline undoes exactly the changes between the state's `EventPosition` and its own
first record. The archive knows only where it first saw a change, which is too late if a gap precedes it, so a confirmed change also corrects that position.

Restating every running cue as a new revision at each new timeline would have kept listed attributes unchanged even for an undone end. It would also send each backend an update that nobody made, and each stock player a second event for every deal.

## What went wrong

A seeded model of three timelines, with lost and late segments in random order, found two mistakes in the first version. An update ended the highest lower revision in the root, which is the wrong one if the
right one has moved to a page. And an end that was first seen after a gap kept that position, and was taken for undone. 1,500 seeds pass now, and the gate runs 18, with those two.

## Captions

Captions are compared with the log state, and are no events: a node of the previous release would have sent an unknown event as a webhook. A started caption is stored without its text, which is only in its queued key.

The third store's records alone would have covered a restart and most losses of two stores, with no write to etcd, but no lost region. They remain the source when etcd was unavailable. A writer has one write in flight,
so captions and bids share writes when etcd is slow.
