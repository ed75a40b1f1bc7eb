# Telling lost audio from drift

## Problem

With an eighth of two cores, `TestIngestRole` once found two audio frames 4,179 ticks apart, at 44.1 kHz, without a discontinuity. That run cannot be
replayed. Reading the path gave four faults, and a test in virtual time reproduces each. The first two together give exactly that interval.

| Fault | Effect |
|---|---|
| A silent frame lasts 2,090 ticks, and a real one 2,089.8. The packager added only silence that fitted exactly. | A hole of whole frames kept its last frame empty. |
| The packager took any hole of one or two frames for the muxer's correction of drift, unless the next frame declared a loss. | No mark |
| The muxer declared a loss only after 24 steady timestamps, and only if no timestamp had ever stepped back. | A short loss in the first half second, or soon after another loss, had no mark. |
| After any other hole, the muxer rounded down to whole frames. | A timestamp that was 1 ms early left a frame of drift. Its correction was a second hole, half a second after the mark. |

A transcoder that skips its backlog at the start of a stream meets the last two. The common cause is that three stages each guessed from timestamps what
an earlier one had done.

## Options

| Option | Result |
|---|---|
| Mark every correction of drift too | Not built. A clock that is 100 ppm slow would cause a discontinuity every four minutes, at which some stock players stop. |
| Lower the packager's limit to one frame | Not built. The observed hole has one frame. |
| **A hole always means a loss** | Chosen |

- The muxer corrects drift with a silent frame of its own, so its output has a hole only for a loss. The packager fills and marks every hole with room for a frame.
- The classifier and the transcoder declare each frame that they drop. The transcoder counts samples for that, so it also sees the frames that ffmpeg drops.
- For the host's own timestamps, the muxer follows the drift with a dead zone of their jitter over 24 frames. A change of three quarters of a frame within one such
  window would be a drift of 3%, so it is a loss. The frames that it drops after a step back are marked too.

## What remains

A host that omits a frame, with timestamps that jitter by more than that frame, sends the same bytes as one whose clock drifts. A native encoder whose audio has holes of
one or two frames now gets a mark for each.

## False marks

The same streams went to this muxer and to the previous one, transcoded and passed through, for 100 to 120 s. RTMP at 44.1 kHz, SRT, a looped file and clocks that drift by 1,000 ppm in
either direction had no mark. ffmpeg with wall-clock timestamps has one at its start with both muxers, and in one of two runs had a second one with this muxer.

In virtual time, independent jitter of up to 90 ms gives no mark. Jitter that a capture buffer shares does, once the buffer is half as long as the window. So a variant required a step
of three times the largest recent decrease of the drift, which a loss never causes. The table has the range of four seeds, for one minute each.

| Timestamps | Previous muxer | This one | Variant |
|---|---|---|---|
| Buffers of 100 ms, each up to 25 ms late | 0 false marks | 0 | 0 |
| Buffers of 200 ms, each up to 50 ms late | 0 | 0 to 6 | 0 to 1 |
| Five losses of one frame, with 10 ms of jitter | 0 of 5 marked | 3 to 5 | 2 |
| Five losses of two frames, with 30 ms of jitter | 0 to 1 of 5 marked | 5 | 1 to 2 |

The variant was dropped: an unmarked loss breaks P4, and a false mark loses nothing. [A longer window](bugs/media-607-false-marks-and-rung-changes.md) also hid losses, and was reverted.
