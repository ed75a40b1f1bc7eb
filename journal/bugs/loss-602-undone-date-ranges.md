# LOSS-602: A repeated change alters a date range that viewers have seen

**Found by** a review of [the first fix](loss-602-history-after-a-new-timeline.md), and an independent record of clients' requests under faults.

**Symptom.** A start got 202, viewers saw it, and a new timeline undid it. Its repetition was listed under the same ID with a later `START-DATE`, and so were its updates. A repeated end or update gave the ended revision a later `END-DATE`.

**Cause.** Playlists list a change before etcd has it, and a new timeline starts from etcd.

**Fix.** If the newest loaded record of the lost timeline has the cue, a start with the same attributes takes its date, so that the tag is the same. Its updates skip the revision numbers that the lost timeline has used.

The history then has one revision whose first position is undone, and whose last is not. It used to drop such a revision once a further timeline had undone its last position too, which a control node's own repetition could
already cause. It now drops a revision only if one undone range has both positions.

**Tests.** `TestRepeatedStartRestoresTheDateRangeThatANewTimelineHasUndone` and `TestConfirmedRepetitionOfAnUndoneStartIsInTheHistory`.

**Cost.** The repeated deal is shorter by the outage, as its viewers' countdowns were. If its repetition is undone as well, after another change was confirmed, the history has it although no webhook does.

**What remains** (`TestKnownIssueRepeatedChangeAltersAListedDateRange`). A timeline that loads no record cannot know what viewers have seen. The other options were compared on paper:

| Option | Why not |
|---|---|
| Listing no change before etcd has it | Every deal would be a write later, and none would appear while etcd is down. |
| Another ID for every cue that starts after a new timeline | Pages that look for the cue's own ID, as the manual allows, would miss all later deals. |
| Another ID for a revision that ends after a new timeline | A page that follows date ranges by ID would never see the sold-out of the one that it shows. |
| The lost record's `END-DATE` for a repeated end | The history takes two equal ends for one, at the earlier position, which is undone. It would lose a confirmed sold-out. A repeated update's price would also precede its frame. |
