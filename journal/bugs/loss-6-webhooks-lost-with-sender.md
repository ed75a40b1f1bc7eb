# LOSS-6: the failure of one control node lost and reordered webhook events

**Found by** an independent test of the admin API, and an independent record of clients' requests under faults. The project's
own documents admitted the case of an etcd outage.

**How it showed.** In the 7 s after the sender was killed, a short absence, or a cue whose broadcast was replaced, left no event.
Other events arrived in the order of the cue list. If only the sender could not reach the receiver, nothing arrived.

**Cause.** Events were the difference between two samples of the log state, taken by one node.

**Fix.** Each write of a log state lists the events that it adds. The elected control node reads every revision from etcd's
history. One transaction queues the events and advances a cursor, so a successor continues exactly there, and a late duplicate
of a write fails. The comparison of states remains for starts, for compacted history, and for the outboxes of earlier releases,
whose events move to the queue. Any control node sends a batch that has been first in its queue for 10 s.

**Rejected on paper.** The writer could queue events in its own transaction. Control nodes of the previous release refuse that
key to origins, which are upgraded first, and a cluster without webhooks would fill a queue.

**Cost.** A second watch of the log states on one node, and one write of the cursor per 30 s. Events still wait for a dead sender's
lease. An external etcd must keep its history for longer than all control nodes are down.

**Tests.** `TestSuccessorRecordsTheStatesThatCameAndWentWithoutASender`, `TestRecorderContinuesFromTheOldestRevisionAfterACompaction`,
`TestAnotherNodeDeliversAllThatTheElectedOneCannot`, `TestOutboxOfAnEarlierReleaseIsDeliveredAndContinued`.

**During an upgrade.** An independent test killed the one upgraded control node, and an earlier one then sent later events before the queued
ones. That release cannot learn of the queue. The upgrade now starts with the last name, so that an earlier node is never elected after a
newer one. That order was not run.
