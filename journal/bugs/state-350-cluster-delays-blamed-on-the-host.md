# STATE-350: Events and cue dates blame a running host for the cluster's delays

**Found by** recorded runs with overlapping random faults: events for hosts that never stopped, and cues dated over 0.5 s from their requests. The runs here had five channels, no viewers and three cores.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `broadcast.late` after all nodes were paused for 8 s | Frames that had waited in the writer's socket counted as the host's delay. | A record says that it was captured before the end of a stall, a slow commit or a late timer, and raises no such event. Its source delay stays true. | `TestFramesThatWaitedAtAPausedWriterDoNotMakeTheHostLate` |
| `broadcast.away` | [Serial attempts at silent or stopped origins](../ingest-failover.md#silent-origins-leave-the-rotation) | See there. | |
| A cue starts seconds early; the next session's dates are shifted | A hello was taken to be at most 2 s old. One that had waited 8 s at a paused writer therefore proved a clock skew of 6 s. Found by reading the code; the runs here did not show it. | Each node adds the time since it accepted the socket, which is a true bound. | `TestHelloThatWaitedAtAPausedWriterIsNotTakenForClockSkew` |

**Wrong guess.** A replayed backlog seemed the likely cause of `broadcast.late`. It is not: each batch carries the time for which the encoder has held it.
