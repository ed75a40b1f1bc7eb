# HANG-5: When video pauses and audio continues, nobody can join

**Found by** using the pages as a seller and a shopper would.

**How it showed.** A seller's camera stopped. After about 25 s viewers stayed on Buffering, and new ones on Connecting.

**Cause.** A held picture is a run of skip pictures, so no listed part had a keyframe any more.

**Fix.** The first filler of a pause (see [MEDIA-8](media-8-pause-holds-earlier-picture.md)) is encoded as a keyframe of the host's last picture. The transcoder
repeats it once a second until video resumes.

At first the repeated keyframe took the time of the newest audio. An independent test found that it then overtook video which an encoder's lookahead delays, so that a
pause of 0.3 s made the next pictures up to 1.3 s late. It now keeps the distance that audio had from the last picture (`TestStillDoesNotOvertakeVideoThatArrivesAfterItsAudio`).

**Still open.** A stream that passes through has no decoder that could make such a keyframe, and repeating the host's last one would show older video and
break the pictures after the pause: `TestKnownIssuePausedVideoThatPassesThroughCannotBeJoined`. The transcoded cases that get no fillers stay open too, as
does a pause whose last picture is no reference or is followed in decode order by pictures from after the pause.

**Attempts for video that passes through.** Each was spliced offline into x264's output, after picture 60 of a keyframe interval of 250, and decoded with ffmpeg.

| Inserted during the pause | Result |
|---|---|
| A new keyframe of the last picture | All 190 pictures up to the host's next keyframe are wrong, and would have to be dropped. |
| The host's last keyframe | The same, and it shows a picture that is 2 s old. |
| That keyframe and all pictures since | Nothing is lost, but every viewer gets 60 frames again, which P4 forbids. |

All viewers get the same bytes. A new one can decode the host's next pictures only with their exact references, which only a replay gives it, or a lossless copy of each, which browsers would also present.
So a fix would make all viewers lose or repeat video for the sake of those who join. Viewers who are already watching stay live: Chromium and Firefox did through a pause of 61 s.

**Cost.** A pause costs viewers one keyframe a second, where it cost almost nothing.

**Tests.** `TestPauseRepeatsTheHostsLastPictureAsAKeyframe` in `e2e/transcoder`.

**Later.** [The classifier](../classifier.md) replaced these mechanisms, and ended the cases that were open.
