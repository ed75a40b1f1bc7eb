# LOSS-60: a compaction discards events before they are recorded

Found by reading the code. **The [event outbox](../event-outbox.md) has closed it, and has replaced everything below.**

## How it showed

Webhooks reported only the net change of the compacted revisions.

## Cause

etcd's compactor and `node defragment` did not know the recorder's cursor. The cursor stands still while etcd is full, or while the elected node has no `--webhook-url`.

## Fix

Control nodes compact the embedded etcd themselves, and neither they nor `node defragment` pass the cursor, unless it is 100,000 revisions behind.
The recorder logs a warning when it has to skip revisions.

That had two gaps.

| Gap | Fix |
|---|---|
| An external etcd compacts by its own schedule while no control node runs. | Origins write a copy of each state that has an event, in the state's transaction. The recorder replays the copies of a discarded period, and deletes those behind its cursor. |
| The cursor is stored only every 30 s without events, and not at all in a full etcd. `node defragment` then freed nothing that had been written since. | It replays the history from the cursor without storing anything, and compacts up to the first revision that has an unrecorded event. |

Two objections had [ruled out](loss-6-webhooks-lost-with-sender.md) writes by origins: earlier control nodes refuse a new key, and a cluster without webhooks would fill a queue. Origins therefore copy only
while the key `floors/log-copies` exists. A recorder with an external etcd creates it, and a control node without webhooks deletes it at its start. Each transaction with an event
compares that key's revision, so no origin watches it or can miss a change. An origin that is denied the prefix logs an error, and writes the state alone.

Keeping all unrecorded events in the state itself needs no prefix, but its history would grow with the square of their number, as in [HANG-7](hang-7-cue-updates-fill-etcd.md).

## Cost

A cursor that nobody advances keeps up to 100,000 revisions. With webhooks and an external etcd, an event takes up to twice the space.

Copies stop at half of the quota, and if etcd hides its size. The later events of such an outage are again reported as their net change. At first they stopped at 75%, as cues do. An independent
test with a quota of 3 MB showed that they then held etcd at that limit, so encoders' deals were dropped, and that they filled an etcd which hid its size (`TestCopiesStopBeforeEtcdRefusesCues`).
In one rerun each with etcd 3.6 and 3.7, 147 of about 165 deals per channel were listed instead of 72, and 18 to 25 of those had no webhook.

The limit can be moved, but not removed: an outage of any length produces more events than a quota holds. Origins would then have to refuse starts and ends, which
would stop shows for the sake of their webhooks. A queue on the origins' disks would be larger, but needs replication and a protocol of its own, and was not tried.

## Tests

`TestWebhooksOutlastTheCompactionOfAnExternalEtcd`, `TestDefragmentFreesAQuotaThatFilledSinceTheWebhookCursor`,
`TestCompactionLimitPassesTheCursorUpToTheFirstUnrecordedEvent` and `TestCompactionStopsAtTheCursor`.
`TestKnownIssueCompactionOfAHalfFullExternalEtcdLosesWebhooks` is expected to fail.
