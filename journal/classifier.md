# Timing is decided once

## Problem

Three stages decided what a stream's timing meant. The normalizer removed jumps, on decode times. The muxer detected pauses
again, and repaired B-frames that a pause or a jump had split. The transcoder detected both a third time. Each fix in one stage
needed a counterpart in the others (`ShiftChange`, deferred pictures, a lookahead queue), and the README still listed nine rows.
The entries for [MEDIA-6](bugs/media-6-lost-video-is-unmarked.md), [72](bugs/media-72-late-b-frames-are-reordered.md),
[181](bugs/media-181-pause-is-counted-twice.md) and [230](bugs/media-230-held-picture-is-a-later-one.md) share one cause: with
B-frames, presentation times jump a few pictures before decode times do, and any stage could cut in between.

## Design

The classifier collects a reorder group, sorts it by order count, and maps it as if it had no B-frames. A jump or a pause then
lies between two pictures, whatever their decode order. It outputs pictures, pauses, late pictures and losses, and nothing after it
measures arrivals.

| Decision | Alternative | Why |
|---|---|---|
| A group is complete when its order counts are contiguous. The step is learned, because encoders count by 1 or by 2. | Wait for the next group's first picture. | That costs one more frame in every group. It remains the rule for the first group, and for an encoder that omits pictures. |
| A group that takes over 600 ms, or that spans a pause of a recording, is passed on picture by picture. | Always withhold it. | At 1 frame/s a group of four would arrive in bursts 4 s apart, with gaps between them. The muxer still publishes only complete groups. |
| An early picture is a jump only if later pictures arrive while it is still early. | Remove every step at once. | A recording sends up to three pictures from after a pause before it. |
| The muxer derives decode times from the sorted presentation times. | Keep the host's. | A skip picture between two groups always follows the last picture, which is a reference. The tracking of references, delayed keyframes and renumbering are gone. |
| A pause within a group moves to its end. | Repeat B-frames in place, as before. | Up to three pictures of x264's default groups look up to 1.3 s older. The old way could show a later picture. |
| A picture over 300 ms into a published pause is late, and is not shown. | Play it at four times real time, as before. | That dated it too recent by the whole pause. |
| A first pause is certain only after 1.25 s. | 200 ms, as before. | With that, a still of 0.6 s would make a lookahead's 40 pictures late. The cost is parts that are up to 1.2 s late, once. |
| What cannot pass through is transcoded, until the video has been regular for 30 s. | A gap, or gray keyframes. | Both lose the picture, and a gap the audio too. The gap remains for a node without capacity. |

## What failed

- **A first pause that trailed by 1 s and then caught up.** MP4 fragments of 200 ms left no time for it: the last part can be 400 ms
  older than the last picture, so a gap came first, at 9 of 9 positions. A provisional pause of 190 ms now completes a part.
- **That provisional pause after 800 ms.** It compressed about ten pictures of every lookahead still over 0.8 s, which a constant frame
  rate then decimates. It now starts at 1.15 s, less what a fragment or group may have delayed the last part.
- **Testing earliness at the time of release.** A step of 0.5 s had stopped being early when its group was complete, so it was believed. Each
  picture is now judged at its own arrival.
- **Observing early pictures with the clock.** One picture that ffmpeg sent before a hole dated everything after it 0.77 s too old.
- **Bounding the reorder delay at 334 ms for WebKit.** At 5 frames/s it added a skip picture and a segment of 66 ms before each keyframe.
  Such video is transcoded instead.
- **Detecting a stall that was taken for a pause from the picture's lag.** A burst of late pictures ends near the pause, and looked the same.
  The pause now records whether audio confirmed it.
- **Timestamps that stand still, shifted after 600 ms.** Together with a pause that left 1.65 s without a part. Repeated timestamps now
  follow their arrivals from the second one on.
- **Passing on every incomplete group when a pause starts.** A live encoder's still then showed the group's last picture, with one B-frame missing before it
  in 6 of 6 channels. Only a group whose last picture follows the pause is passed on now.
- **Catching up after a provisional pause.** A transcoded upload lost 6 pictures of a still of 0.86 s to its constant frame rate. A lookahead's pictures now keep their pace, and the
  still that follows them absorbs the delay.
- **Correcting ffmpeg's moved picture only in groups that were withheld whole.** An independent test found that a still of 2 s then lost it, as a late B-frame. The tests' pauses had lasted at most 0.7 s.

## Ladders

Rungs with different B-frames have no common end of a group, which defeated [two earlier attempts](bugs/media-6-lost-video-is-unmarked.md).
The muxer releases the rest of each group that has begun, and the packager keeps a rung's outstanding B-frames when it becomes absent. They
go into the next part, or into a last one in which the other rungs have a gap. Without the packager's share, 8 of 54 cut ladders and 8 of 150 random
streams lacked pictures before their mark.

## Results

`TestEachPictureIsForwardedOnceAndInOrderOrCoveredByAMark` draws 1 to 3 rungs, 0 to 7 B-frames, 10 to 30 frames/s, live or recorded timing, and two of six faults.
It checks the classifier's output and the stored parts. `-seed-count` runs more than its 80 streams; 600 pass.

On a running cluster, ffmpeg encoded a counter with x264's `veryfast` in real time, over RTMP, SRT and MP4, passed through and transcoded. Each figure is from one run on a busy machine.

| Stills | Pictures that reached a viewer | Missing without a mark, or out of order | Gaps | Audio |
|---|---|---|---|---|
| 0.3 to 0.9 s, as a recording | 663 of 663 | 0 | 0 before the end | 23.9 to 24.0 of 24 s |
| 0.33 s of every 0.83 s | 435 of 435, less the last 5 over SRT once | 0 | 0 | 23.7 to 24.0 of 24 s |
| 2.5 and 6 s | 430 to 436 of 466. The rest were in the lookahead. | 0 | 0 | 23.8 to 24.0 of 24 s |

## What stays indistinguishable

Each pair delivers the same bytes at the same times, so no rule can be right for both. Playlists declare such dates as estimates.

| One host | The other | What the node does |
|---|---|---|
| Has slow or paused timestamps, and no clock | Has a growing queue | Believes the timestamps, so the first looks older. |
| Captures during a slow handshake, on an uplink that never catches up | Starts to capture when it is connected | Dates the first frame by its arrival. Dating it by the connection would make every host that connects early look older for good. |
| Has a clock that steps forward while its queue is at least as long | Pauses its timestamps while its queue shrinks | Declares estimates until the queue has drained. |
| Uploads MP4 with ffmpeg, which moves the first picture after a pause to its start | Has that picture at the pause's start | Believes it, unless order counts or a published pause contradict it. |

## Size

The classifier and the muxer have 2,390 lines, where the normalizer and the muxer had 2,008. The muxer lost 380, but the classifier
now also joins slices and fields and orders H.265 for the transcoder. Repairs add 280 lines. The code did not shrink, as had been expected.

## An independent test

It judged the decoded pictures and audio of time-coded sources, over RTMP, SRT and MP4, passed through and transcoded.

- **Leading pictures of an IDR picture** (x265's `radl`) were a regression. The first such keyframe counted as a complete group, so two pictures and the next
  keyframe interval were lost. Waiting after every `IDR_W_RADL` would delay encoders that use the type without leading pictures. The classifier
  therefore waits only if the keyframe's composition offset leaves room for them.
- **Health reported a lack of capacity** between a repair's start and its first output. It now reports nothing in that time.
- **Whole groups add no latency that this method resolves.** A paced RTMP sender used x264's `veryfast` at 320x180, and a client polled the edge every 15 ms on a busy
  machine. Each figure is one run's median time in ms, from the end of a part's media to its listing. Runs alternated, and differ by up to 100 ms with the same binary.

| Stream | Before | After |
|---|---|---|
| B-frames at 30 frames/s, passed through | 172, 153, 104 | 60, 149, 140 |
| The same, transcoded | 171, 156, 260 | 165, 138, 141 |
| B-frames at 60 frames/s, passed through | 146, 100, 61 | 146, 125, 128 |
| The same, transcoded | 117, 225, 205 | 122, 80, 90 |

- **The cost of not repairing in place:** without a transcoder, a still of 1.5 s within a group of B-frames now loses video and audio up to the next keyframe, behind gaps.

## The resulting rules for pauses

This is the state at `27bc0500`.

Video that is overdue while audio continues has paused, or is late. A published still cannot be taken back, so the node first
waits for up to 1.25 s, and the parts are late meanwhile. It waits only 200 ms for a WHIP host, and for video without B-frames
that has resumed on time after an earlier pause.

| The video | Result |
|---|---|
| Pauses or is late for up to 1.25 s | Nothing is lost. In a stream that passes through, a pause within a group of B-frames moves to the end of that group, so the pictures after it come early. |
| Pauses for longer, or has a low frame rate | The last picture stays, and audio continues. |
| Then sends pictures from before that pause, because they were delayed or in the encoder's lookahead | They are lost, behind a discontinuity. The audio of their time has been published, so they could only be shown with wrong dates. |
| Then continues its timestamps where they stopped | It is shifted to its audio after 0.6 s, and nothing is lost. An encoder with a lookahead loses 3.1 s of pictures first. A lag of under 0.8 s stays. |
| Pauses without audio | A first pause of over 1.3 s is a loss. For 10 s after a pause, a silence of up to that length counts as another, once it has lasted 1.4 s. If it was a stall, video resumes at a keyframe behind a discontinuity, with its true dates. |
