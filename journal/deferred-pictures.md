# Pictures that a still overtakes

## Problem

[The classifier](classifier.md) dropped every picture whose time a published pause had covered. That lost two kinds of intact pictures:

- A live encoder keeps its lookahead until it has captured further pictures. After a still of over 1.25 s, those 0.5 to 1.3 s were lost.
- A stream that passes through can have skip pictures only between groups of B-frames. A group with a still of over 1.3 s was dropped.

Without a transcoder, either loss lasted until the next keyframe, up to 8.3 s, and took the audio with it.

## Options

| Option | Result |
|---|---|
| Publish the pause later | Not built. Parts would stop for the whole still. |
| Give the pictures their true dates | Not built. A date can step back only at a discontinuity, which needs a keyframe. |
| Play them at four times real time, as the normalizer did | A constant frame rate decimates three of four. |
| Show the group's later pictures before the still, as for short stills | The still then shows a picture that was captured seconds later. |
| **Show them after the still, at their own pace** | Chosen |

The timeline has room for exactly these pictures. A pause is measured from arrivals, which a lookahead delays, so it ends one lookahead
before the time of the first picture after the still. The still in effect starts a lookahead earlier, and nothing is compressed.

The price is an exception to the rule that no picture looks newer than it is. A deferred picture is late by the still, for its date and
for its audio. It replaces a repetition of an older picture, so a viewer's screen is never older than it was with the loss.

Video that was only delayed must not take this path, because it would stay behind its audio. It arrives faster than it was captured,
which the classifier sees within 200 ms, and remains a marked loss. So does a lookahead that is flushed because the stream ends in a still.

## Results

`TestLongStillLosesNothing` has 7 encoders, 3 durations and 9 positions in a group. Of its 189 cases, all now store every picture in
order without a gap or a discontinuity. It failed before the change.

## Wrong guesses

- A group with several pauses first asked for a repair without urgency, because nothing of it is lost. In a ladder, its rung fell behind the others and had gaps meanwhile.
- The pace was first measured from the oldest waiting picture. That can be the start of a group from before the delay, which made a burst of 3 s look paced.
- At 5 frames/s, the wait for a deferred group caused a gap. The muxer now adds skip pictures as soon as it knows that the group is too long.
- The property test's 80 seeds missed that a late B-frame let the next ones precede the deferred pictures of the previous group. Seed 1480 found it. Of 8,000 seeds, 852
  and 2640 still fail: with 7 B-frames at 10 frames/s, a date is 30 or 70 ms beyond the tolerance. The first failed before this change too.

## Reversed

The deferral broke the rule that an error never makes video look fresher. Its pictures were dated too recent by the whole still, 11.5 s in the
test, and played against other audio without a mark. The tests had to exempt them from the check of dates. `cc94c7ad` holds that design.

The pictures leave the encoder only when the still ends, and the audio of their time has been published by then. A timeline can have only two of
these: audio that continues, true dates, and every picture. One rule therefore replaces the deferral: a picture over 300 ms into a published pause
is a marked loss, whatever delayed it. The tests exempt no picture now.

| Other option, not built | Why not |
|---|---|
| True dates for these pictures, between two discontinuities | Two segments with media would have the same dates, and the audio would still be another time's. |
| Pass them through with durations of 3 ms, as references only | They would be a visible fast-forward with wrong dates. |
| Hold the still up to the next keyframe, in place of gaps | A moving scene would look like a current still for up to 8.3 s. |

The cost is that of the first section: without a transcoder, the loss lasts until the next keyframe. An encoder with a lookahead whose timestamps
stand still in the pause also loses 3.1 s of pictures again. Of 8,000 seeds, 852 and 7008 fail: a date is 29 or 68 ms beyond the tolerance.

### The cost against the release

One run for each case, over RTMP. The pictures showed their index, and came from x264 with its default lookahead and B-frames.

| Stills of 1.3 to 3 s | `219071b` | Now |
|---|---|---|
| Audio continues; transcoded or repaired | No loss. The lookahead is dated too recent by the whole still. | Its 39 pictures are a marked loss, and every date is right. |
| Audio continues; no transcoder | The same | The loss lasts until the next keyframe: 129 pictures and 3 s of gaps, where that came 3 s after the still. |
| ffmpeg 5.1 in real time, which holds its audio back too; from 2 s | 15 pictures are lost, or 21 if they pass through | 16, or 22 |

In the last case, a still of 1.3 s is at the limit for a silence. It lost nothing in `219071b`, and now lost those 16 or 22 pictures.

## The two seeds

A picture was late if its time lay over 300 ms before the end of the pause. But its presentation time was also pushed by two things that this rule did not see:

- In seed 852, the picture before it followed the pause by a whole frame interval, and a lookahead's pace passed that delay on. The pace now ends at 300 ms after a picture's own time.
- In seed 7008, a pause within an open group ended earlier than the previous one, which had included the reorder delay. The end of a pause now never moves back.

## Gray pictures in place of gaps

Without a transcoder, a long still cost the audio up to the next keyframe too, and the host was reported as away while speaking. Two questions were open.

**Can the pictures be kept?** No. Let a still start at S and last D > 1.25 s, with a lookahead of L.

1. The pictures of S - L to S leave the encoder from S + D on. D has no bound, and is unknown until then.
2. A playlist must change within 1.5 s, so their time has been listed by then, and P1 forbids changing it. It holds either the audio with a held picture, or a gap.
3. A gap loses the live audio for all of D. That is worse than L of pictures.
4. Otherwise the pictures must follow at a later media time. With that time's date they look newer by D. With their own date, two segments with media have
   the same dates, cues and recordings no longer name one frame, and the audio beside them is another time's.
5. Without a decoder at the node, the pictures up to the next keyframe refer to them. H.264 has no picture that is decoded and not output, and Media Source
   Extensions drop a frame outside their append window before they decode it. Sending them at all is case 4.

A transcoder therefore loses exactly L, and pass-through the pictures up to a keyframe. That is now an assumption of the promises.

**Must the audio go with them?** No. It needed only some picture beside it.

| Option | Assessment |
|---|---|
| Parts with only audio | Browsers play only where every track has samples. |
| Hold the still up to the keyframe | A moving scene would look like a current still, without a mark, for up to 8.3 s. |
| **Hold it while the classifier reports the pause, and then send gray IDR pictures, behind a discontinuity** | Chosen. The edge already builds such pictures for gaps. They show no scene, and a viewer can join at each. |

Each gray picture costs a byte for each macroblock, which is 290 kbit/s at 720p. They start 300 ms into a loss, so a repair that takes over at once shows none. A ladder gets them
only when all its tracks are lost, because gaps in one rung make players change to a better one.

`TestLongStillLosesNoAudioBeforeTheNextKeyframe` has 162 cases in virtual time, and none loses an audio frame or lists a gap. The first version lost audio in 6, all of one ladder:
its rungs had ended up to 200 ms apart, and the packager flushes only what every rung has. The shorter ones are now held up to the common start.

The property test then failed for 3 of 8,000 seeds, all ladders whose rungs ended one loss at different times. Both causes were older, and the gaps had hidden them.

- The packager let a rung return at once if its marked keyframe left no hole, so neither a gap nor a discontinuity showed the loss. Such a rung now lists a gap first. A first
  fix asked for a discontinuity at the next keyframe instead, and failed, because that mark came after the picture.
- The lowest rung's mark ends the segment of all rungs, and cut another rung's group of B-frames. The muxer now completes every open group before it outputs a mark.

All 8,000 seeds pass.
