# A decoder, a pacer and encoders

## Problem

One ffmpeg process decoded and encoded, and kept its newest pictures until others followed. Every pause therefore needed generated
pictures to push them out, in three codecs, and H.265 with B-frames lost its decoder to them. The node guessed when a pause had begun,
with five delays from 0.2 to 4 s. The output had the host's irregular times, so its keyframes and the packager's cuts disagreed. Each fix
of [MEDIA-8](bugs/media-8-pause-holds-earlier-picture.md), [232](bugs/media-232-fragment-interval-is-a-pause.md),
[281](bugs/media-281-segments-of-one-frame.md) and [282](bugs/media-282-native-client-repeats-segments.md) had left or caused another case.
Changing an encoder meant decoding again from the host's keyframe.

## A decoder that holds nothing

A pacer that holds decoded pictures gains nothing while the decoder still holds the last ones. So the decoder outputs in decode
order, and the pacer reorders.

| Option | Result |
|---|---|
| Generated pictures, as before | They cannot flush H.265 with B-frames without ruining its state. |
| An H.264 SPS without reordering | Not built. As recalled from ffmpeg's decoder, it drops each picture whose order count is below that of the last output. |
| **H.264: a packet with only an end of sequence after each picture** | Chosen. ffmpeg 5.1, 7.1 and 9.0 then output the held picture and keep all references. |
| **H.265: an SPS with `sps_max_num_reorder_pics` 0** | Chosen. That decoder has no such check. |
| libavcodec through cgo | Not built. It would put the parser of hostile input into the node. |

Both depend on ffmpeg's behaviour and not on a standard, so `e2e/transcoder` runs them with each version. That test has no timing: it gives
the transcoder more input only once all but five frames have their output.

The decoder first had slice threads, which leave a 4K stream with one slice on one core. It now has frame threads, and packets without a picture
push the newest one through them when no other waits. `yadif` also holds a picture, so `kerndeint` replaced it. Their quality was not compared.

The decoder must show all pictures, because its own idea of a recovery point does not survive that path. A stream that omits a reference picture then
decoded to wrong content, where ffmpeg had dropped it by luck of the order counts. The node now follows `frame_num`. H.265 has no such check.

## The pacer plans before decoding

The pacer is pure, and works on times alone. Each frame names a picture, and the pipeline decodes only as far as that picture. This has three effects:

- Decimated pictures are never scaled or piped, and those that are no reference are not decoded.
- The pacer stays on the host's node, so a failed pipeline, local or remote, is replaced by sending the unanswered frames again.
- The pipeline makes only two decisions: which frames it is too slow for, and so where a keyframe follows a loss.

A frame takes the first picture from 0.9 durations before its time to 0.5 after it. With the nearest frame instead, a source whose phase lies on
the boundary would repeat and decimate at every jitter. Always 30 frames/s would give every source of 25 a repeated picture in each six.

## The cost of moving raw pictures

A phone's recording was sent to a whole cluster on four hardware threads of a busy machine, alternately with 219071b and for 5 to 8 s each. Cores are
those of ffmpeg and the ingest nodes. The delay is the playlist's median source delay, less the assumed 300 ms.

| Source | 219071b | Pipes of 64 KiB | **Socket pairs** |
|---|---|---|---|
| 720p with B-frames: cores | 1.22, 1.24, 1.34, 1.36, 1.40 | 1.48 | 1.35, 1.42, 1.46, 1.46, 1.47 |
| The same: delay, ms | 84 to 85 | 51 | 44 to 65 |
| The same: cores of the ingest nodes alone | 0.06 to 0.08 | 0.13 | 0.09 to 0.10 |
| 1080p: cores | 2.82, 2.87, 2.88, 2.97 | 2.83, 2.94, 2.97 | 2.72, 2.92 |
| The same: delay, ms | 150, 157, 910, 1,049 | 608, 903, 1,013 | 692, 879 |
| 1080p test pattern with B-frames: cores | 1.35, 1.38, 1.42 | | 1.50, 1.64, 1.66 |
| The same: delay, ms | 120 to 122 | | 10 to 19 |

The design thus costs about 9% more CPU at 720p, and 16% more for a 1080p picture that is cheap to encode. With B-frames it has 30 to 100 ms less median delay, and about the same maximum. The 1080p recording
saturated the four threads, so its rows hide the cost, but only 219071b ever kept up with it. One further pair of runs at 720p had 1.39 cores against the new 1.29, and
bitrates and PSNR that agreed within 0.1%. The three processes have 236 MiB resident for 720p against 134, counting shared libraries in each.

Pipes of 1 MiB took the node from 0.18 to 0.15 cores at 1080p, in one run, but 64 MiB of pipes for each user would be used up by some 25 channels. Setting the thresholds of `malloc`
gained nothing, since there were no page faults. Aligned input for the encoder gained at most 2%. Shared memory is untried. A still now costs 30 encoded frames a second, which was not measured.

All rungs share one encoder process. One for each rung would pipe and scale the full picture five times. A change of the ladder
starts the next process ahead of time, and moves to it at a keyframe.

## Whose fault

| Observation | Attribution |
|---|---|
| `frame_num` skips, or the decoder outputs a later picture in place of one | The host |
| The decoder is silent for 2 s, and ends without output once its input is closed | The host |
| It does not end, a process exits, an encoder omits a frame, or frames wait although the pipeline has them | The node |
| No frames are planned | Nobody: the transcoder reports neither delay nor drops |

## Wrong guesses

- Audio got its own process so that neither track waits for the other. In the backlog of a paused node, 12 s of video then overtook it, and the
  packager replaced it with silence. Video now waits for audio that the host sent before it, for at most 1 s.
- The check of `frame_num` took the removed leading pictures of an open GOP for missing references.
- Decode order was thought to make the new decoder after a loss in an open GOP unnecessary. B-frames then referred to pictures from before the loss,
  after 1 of 18 losses, which a flat test picture did not show. A gray picture of another size now resets the running decoder.
- A host whose video ends before its audio seemed to lose its last pictures. ffmpeg had written its encoder's lookahead after all audio.

## Omitted H.265 references, and declared captions

ffmpeg 5.1 conceals a missing H.265 reference, and the damaged pictures had no mark. The transcoder now follows each picture's short-term reference picture
set, as it follows H.264's `frame_num`. Long-term references are not checked. Dropping pictures up to the next keyframe was not enough for an open GOP:
ffmpeg 9.0 then stopped its output, so that keyframe now follows an end of sequence, as after a transport loss.

The packager, and not the transcoder, finds CEA-608 data, so streams that pass through are declared too. Declaring CC1 for every channel would offer viewers an empty track.

## The resulting rules

This is the state at `27bc0500`.

| The source | Result |
|---|---|
| Has 24 or 48 frames/s; has 12.5, 25 or 50 | 24; 25 frames/s, from the second segment. The rate follows the source from second to second. |
| Has any other rate, or a variable one | 30 frames/s. Pictures are repeated or decimated, and shown from 17 ms before their time to 30 ms after it. |
| Pauses | Its last picture is repeated, and viewers can join at each keyframe. |
| Sends pictures after a pause has taken their time | They are lost, behind one discontinuity. If the pause continues, it shows the last of them. |
| Has CEA-608 or CEA-708 captions in A/53 SEI | Every rung has them once and in order, including those of decimated pictures. From the first CEA-608 caption of a broadcast, `index.m3u8` declares the channel CC1, also for a stream that passes through. No other channel or CEA-708 service is declared. |
| Has missing or undecodable audio | Silence, and a discontinuity at the next keyframe |
