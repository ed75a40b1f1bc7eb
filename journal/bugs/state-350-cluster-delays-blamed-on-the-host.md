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

## The loss timeout needs evidence against the host

Two cases remained, with one cause: the writer took every lack of frames for the host's absence.

- An encoder whose timeout had grown to 2.4 s waited at a forwarder that was paused, and the writer marked a gap after 1.5 s (STATE-410).
- At the onset of a CPU shortage, encoders timed out on a writer that had been stopped for 300 ms, and needed over 1.5 s to reconnect. 8 of 38 were reported as away.

| Option | Assessment |
|---|---|
| A shorter timeout at the encoder | It brings back the takeovers under overload, and does nothing for a slow reconnection. |
| A probe of another origin beside the silent connection | Not built. It costs handshakes in a shortage, and covers only the first case. |
| A longer loss timeout | Every real absence would stop the playlists for that long. |
| Gaps that raise no event | The replayed frames would be dropped as late, although none was lost. |
| **Wait only while the cluster is suspected** | Chosen |

The node that holds the source's connection is the only witness. A forwarder reports a silent or lost source, unless it has missed heartbeats itself. Without that report,
after its own missed heartbeats, or while it lacks CPU time, the writer restarts the loss timeout. The price is that a host who fails together with its forwarder is away after 4.5 s instead of 1.5.
An adapter is a source: its session cannot move, so the failure of an ingest node still shows as the host's absence.

`TestEncoderThatTheClusterDisconnectsHasTimeToReturn` has a gap in each of its three cases without the rule.

## Not fixed

**A part without audio** showed once: the last 100 ms before a marked loss, after an ingest node's pause of 12 s. A flush packages the video that has arrived, and the audio behind it belongs to the loss. Silence there
would be audio that the host did not send, and dropping the part would lose pictures, so it stays.
