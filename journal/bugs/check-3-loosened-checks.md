# CHECK-3: checks were loosened

Found by the project's own journal and notes, and by an independent review of the changed tests.

## How it showed

- The loss of two origins was allowed 15 s, where the manual gives 3 s. A missed time never failed a run.
- `bench` exited with 0 although a channel had not resumed or had lost frames.
- Ten silent parts in a row passed anywhere.
- One host on a recorded uplink switched off "did not resume" and "lost frames" for all channels.
- The checker took playback down to 0.85x for playing, where the metric's definition says 0.95x.
- The edge's memory test required half of its former load, so it was unclear whether it needed eviction.

## Cause

The 15 s dated from a longer lease. Only `check` looked at stopped channels and lost frames. A fault's record did not name the channel whose
uplink it impaired, so the exemptions could not be narrow. Any later slow part counted as the last fault's recovery, so that time could
not be enforced.

## Fix

The limit is 3 s, and `bench` fails as `check` does. A run that only misses a time exits with 3, so that tests on busy machines can tell it
from a violation. A recovery ends after 3 s without an outage, but not before its target; a later outage is timed from its own start. Faults name their uplink's channel: silence is
allowed only on that channel and until 5 s after the fault, and a trace explains only its own channel's losses. The stall rate is 0.95.

One rule is looser than in `87da2dd`: a channel whose host replays a trace may end a run in an outage of 30 s, where other channels have 2 s. Unlike a
fault, a trace lasts until the end of the run, and has outages of its own. A channel that stops in those last 30 s therefore goes unnoticed.

`soak.yaml` has more load than in `87da2dd`: a transcoded host, and two hosts with drifting clocks, whose set-up shortens the churn by 15 s. Its seed is the same.

The memory test needed no change: with both evictions of `fanout/memory.go` switched off, it fails.

## Failed attempt

The first rule took every part without the encoder's tone for silence, and reported 126 violations in `srt-outage.yaml`. ffmpeg packs 256 ms of
this audio into one PES packet, so one part in five has no audio, and the next has more. Histories now record silent frames themselves.

## Cost

Scripts that run `bench` or `check` on busy machines can get status 3. `slow-uplink-rtmp.yaml` gets it on idle ones: with 2 s more delay in each
direction, the longest interval was 7.0 s in two runs (8.5 s on 87da2dd), where the target is 5 s. The likely cause is the host's TCP, which
sends one window per 4 s round trip.

## Tests

`TestMissedTargetFailsTheCheck`, `TestTraceExplainsOnlyItsOwnChannel` and `TestEachRuleReportsItsViolation` in `internal/lab/check/checker`, and
`TestMissedTargetFailsBench` in `e2e`.
