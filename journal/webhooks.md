# Start and end webhooks

## Problem

A shop opens and closes its live page on these events, so a lost end leaves a dead page up. Writers change, control
nodes fail, and so do receivers.

## Options

These were compared on paper.

| Option | Result |
|---|---|
| The writer posts the event | An event is lost when the writer dies between the commit and the post, and every origin needs the secret and a route to the receiver. |
| A control node posts what its watch shows | Changes are lost while no node is the sender, or while the receiver is down. |
| **An outbox per channel in etcd** (chosen) | Two more etcd writes per event, and at-least-once delivery in order. |

The sender compares each channel's log state with the last one that its outbox recorded, so it needs no event history,
and a successor continues where it stopped. The first control node by name sends. Two may do so for a moment, which
repeats an event and loses none, so no election is needed.

The first draft recorded and delivered in one loop. A receiver that timed out would then have delayed the recording past
the end of a short broadcast's state. They are two loops now. A broadcast is still missed if it starts, ends and leaves
its window while no control node can reach etcd.

## Sampling was the mistake

Comparing the newest state with the last recorded one loses whatever comes and goes in between, and the death of one control
node was enough ([LOSS-6](bugs/loss-6-webhooks-lost-with-sender.md)). Events are now made by the writer, carried by the log
until etcd has them ([LOSS-2](bugs/loss-2-sold-out-deal-returns.md)), read from etcd's history behind a cursor, and queued under
keys of their own ([LOSS-7](bugs/loss-7-busy-channel-stops-webhooks.md), [HANG-7](bugs/hang-7-cue-updates-fill-etcd.md)).

Reading the history was the next mistake. The [event outbox](event-outbox.md) has replaced it.
