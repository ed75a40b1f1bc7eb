# When a name's 16 s start

## Problem

P1 keeps a name retrievable for 16 s from its first listing. Every node counted 17 s from the record's arrival, on the
assumption that a barrier lets an edge list a record within 1 s. In `scenarios/faults/cpu-shortage.yaml`, records arrived
while barriers failed for 6 to 9 s, and a name expired 11 s after it was first listed.
`TestNameThatIsListedLateStaysForItsWholeWindow` reproduces that with barriers that take 900 ms.

## Options

| Option | Verdict |
|---|---|
| Each node counts from the first barrier that it passes or answers | Right at an edge, and wrong at a parent: a barrier that a writer answers at once can still be too old when it reaches the edge. An edge drops payloads after five segments, so it depends on the parent's copy. |
| A barrier request says whether the child is confirmed | On paper: exact, but it changes the protocol between releases, and a paused edge sends nothing at all. |
| Every node counts from when a record leaves the playlist | On paper: always right, but each edge would copy a window of 150 records instead of 85 for every part. |
| **An edge counts from when it is confirmed, and a parent from when the record leaves the playlist** (chosen) | An edge's window is unchanged in normal operation, and under 32 s while no barrier passes. |

A writer now holds 30 s instead of 17: 38 MB instead of 22 per channel of the reference ladder (calculated). A relay holds
the same payloads as before, and fetches older ones from the writer on request.

## What remains

Stores keep 20 to 22 s. A name that was listed over 4 s late can therefore still expire early if its writer is also lost.

## A segment that ends early

`scenarios/faults/cold-start.yaml` then gave one 404 for a whole segment, 15.6 s after its listing. Its only part had been listed
just before all nodes were paused for 20 s. The segment itself was first listed after the pause, when the next record ended it,
but it expired with its own last record. A segment now expires with the first record after it, which costs one more part of retention.
