# LOSS-60: a compaction discards events before they are recorded

Found by reading the code.

## How it showed

Webhooks reported only the net change of the compacted revisions.

## Cause

etcd's compactor and `node defragment` did not know the recorder's cursor. The cursor stands still while etcd is full, or while the elected node has no `--webhook-url`.

## Fix

Control nodes compact the embedded etcd themselves, and neither they nor `node defragment` pass the cursor, unless it is 100,000 revisions behind.
The recorder logs an error when it has to skip revisions.

Still open: an external etcd compacts by its own schedule while no control node runs. Only writers that queue their own events would fix
that, which [the earlier release's permissions rule out](loss-6-webhooks-lost-with-sender.md) during an upgrade.

## Cost

A cursor that nobody advances keeps up to 100,000 revisions.

## Tests

`TestCompactionStopsAtTheCursor` in `internal/cluster/metadata`, and the expected failure `LOSS-60`.
