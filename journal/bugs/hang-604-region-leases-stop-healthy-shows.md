# HANG-604: Region leases stop healthy shows, or block a failover

**Found by** independent tests of the log and of disks, and a review of the known issues.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A minute after one region's drain, another's loss had no failover. | The lease kept the drained arbiters, whose addresses had expired. | A writer drops silent arbiters that have left the directory, at once after a drain and otherwise after 20 s. | `TestRegionFailsOverWhileAnotherIsDrained` |
| A region without etcd lost its shows after a minute. | Only a pong renewed an unregistered origin's address, and distant origins get no pings. | Every message renews it. | `TestUnregisteredWriterKeepsItsRegionLease` |
| With one region drained, the loss of a second disconnected the third's hosts. | An election outlasts the 600 ms after which a region counted as cut off. | Adapters get `isolated` at once only if two regions fell silent together, and otherwise after 4 s. | `TestLossOfTheOnlyOtherRegionIsNoCertainCutOff` |
| A writer that viewers could not reach was replaced after 17 to 21 s. | The one origin of its region that children probed was the writer itself. | They skip the last known writer. It now takes 1.8 s. | `TestRelaysAskTheRegionOfAnUnreachableWriter` |
| Shows stayed unwatchable in a region that accepted no connection from the others. | Replies need a connection of their own, so the writer dropped its arbiters and stayed. | Grants, seals and fetches return on the writer's connection. A region whose grants all arrive that way is unfit. | `TestChannelLeavesARegionToWhichNoOtherCanConnect` |
| `region resume` did not end the drain of an ingest node with a host. | A drain had no way back. | The node opens its port again, and clears the mark in its registration. | `TestResumeEndsTheDrainOfAnIngestNodeWithAHost` |

**Rejected.** Letting an unreachable writer's lease lapse would start a new timeline, and lose its listed parts. Sending every type of message on the reverse path would make a writer
look reachable to an origin that cannot forward an encoder to it.

**Cost.** A region's drain or loss causes one write to etcd per channel elsewhere, at the rate of repairs. With origins in only two regions, a cut-off ingest node releases its hosts after 4 s instead of 1 s.
