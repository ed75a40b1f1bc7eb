# STATE-350: Events and cue dates blame a running host for the cluster's delays

**Found by** recorded runs with overlapping random faults: events for hosts that never stopped, and cues dated over 0.5 s from their requests. The runs here had five channels, no viewers and three cores.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `broadcast.late` after all nodes were paused for 8 s | Frames that had waited in the writer's socket counted as the host's delay. | A record says that it was captured before the end of a stall, a slow commit or a late timer, and raises no such event. Its source delay stays true. | `TestFramesThatWaitedAtAPausedWriterDoNotMakeTheHostLate` |
| `broadcast.away` | [Serial attempts at silent or stopped origins](../ingest-failover.md#silent-origins-leave-the-rotation) | See there. | |
| A cue starts seconds early; the next session's dates are shifted | A hello was taken to be at most 2 s old. One that had waited 8 s at a paused writer therefore proved a clock skew of 6 s. Found by reading the code; the runs here did not show it. | Each node adds the time since it accepted the socket, which is a true bound. | `TestHelloThatWaitedAtAPausedWriterIsNotTakenForClockSkew` |

**Wrong guess.** A replayed backlog seemed the likely cause of `broadcast.late`. It is not: each batch carries the time for which the encoder has held it.

**Runs.** Before these fixes, but with the one for silent origins, seed 5107 had two `broadcast.late` and two `broadcast.away` in 300 s. After them, three runs (5107 for 400 s; 5209 for 300 and 400 s) had no such event.
No run had a misdated cue. The audit of the stores was off, the quiet periods were 12 s, and the faults of a seed differ with the channels, so these are not the runs that found the bugs.

## Not fixed

**An encoder whose timeout is long** (STATE-410, `TestKnownIssueEncoderWithALongTimeoutWaitsAtAPausedOrigin`). In both cases of `broadcast.away`, the encoder waited 2 to 2.4 s at an origin that had just been paused. Recurring silences, or an origin that announces a queue, raise its
timeout that far for some seconds, so that an overload causes no takeovers. The writer marks a gap after 1.5 s. A shorter timeout would bring those takeovers back, and a longer wait at the writer would stop playlists for over 3 s.
The later runs logged a timeout of 2.4 s twice, without a gap. A probe of the writer beside the silent connection might satisfy both, and was not tried.

**A part without audio** showed once: the last 100 ms before a marked loss, after an ingest node's pause of 12 s. A flush packages the video that has arrived, and the audio behind it belongs to the loss. Silence there
would be audio that the host did not send, and dropping the part would lose pictures, so it stays.
