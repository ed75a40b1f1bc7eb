# STATE-603: A late webhook had its channel's later labels

**Found by** a review of the change that keeps only 30 s of etcd's history once it has 256 MiB. The [first fix](state-603-wrong-bills.md) had left the same fault after 5 minutes.

**Symptom.** An event that waited for the receiver across a change of labels named the next seller.

**Cause.** The sender read the channel at the event's revision, and took its present or last labels once etcd had discarded that revision. By reading, we found a second cause, which a test then showed: the sender
trusted a cache that could be 3 s behind, so an event just after a change could have the labels from before it.

**Fix.** The transaction that changes a channel's labels, or deletes it, also stores the replaced ones in `replaced-labels/`. An event has those of the first such key that is newer than itself, or else the present or last ones.
Every 10 s, the elected sender deletes the keys that no undelivered event needs, so a loop of changes leaves at most one key per event. The cache serves only events whose revision it has reached.

**Cost.** One more key in each such transaction, and one more read of etcd for most batches of events, because the cache learns of other tables' revisions only once a second. Its effect on a webhook's delay was not measured.

| Rejected | Why |
|---|---|
| The labels in each batch | Up to 10 kB for each of 25 bids a second, and an origin's cache can be behind too. |
| Labels with revisions in the channel's own key | The key would grow without a limit while the receiver is down, and every origin watches it. |
| Reverting the shorter history | The fault would remain after 5 minutes, and after a defragmentation. |

**The other readers of old revisions** give no wrong answer with a history of 30 s.

| Reader | After a compaction |
|---|---|
| A watch | It reads its table again. |
| A backup | It reads four tables at one revision, and fails with an error. |
| The search for a write whose response was lost | It returns an error, which leaves the outcome open, as a timeout does. |
| The migration of the webhooks of releases without an outbox | It reports the net changes. It runs at the sender's start, and that node compacts 30 s later at the earliest. |

**A regression of the fix,** found by an independent test: a deleted show's `broadcast.ended` follows the deletion, so it took the labels of a successor with the same name and ID. That successor's creation now stores the deleted labels too
(`TestDeletedChannelsLastWebhookKeepsItsLabelsWhenItsIDIsUsedAgain`).

If the ID went to another name, which was deleted too, the event had that channel's labels, because a last state is kept by ID. It now has its name, serves only that name's events, and passes its labels on under that name
(`TestWebhookLacksTheLabelsOfAnotherNameWithItsID`).

**A second regression,** found by an independent test of the upgrade: a control node of the fifth release stores no labels at a deletion, so an upgraded sender gave that show's `broadcast.ended` none. As in that release, the sender now falls back on
the last labels that its cache had, for an hour (`TestWebhookKeepsTheLabelsOfAChannelThatTheFifthReleaseDeletes`).

**Remains.** An expired cue's `cue.ended` is queued 2 s after its end, and has the labels of that time. Labels are ordered by etcd's revisions, and nothing is written at an expiry, which a late bid can still undo.
An order would need a write at each planned end, or the comparison of an origin's clock with a control node's. Neither was built. During an upgrade, a control node of an earlier release stores no replaced labels, so an event that waits across its change has the later ones.

**Tests.** `TestLateWebhookHasTheLabelsOfItsRevisionWithoutEtcdHistory` replaces a test that expected the last labels after a compaction. `TestWebhookIgnoresACacheThatIsBehindItsRevision`.
