# MEDIA-232: The transcoder takes the interval between MP4 fragments for a pause

**Found by** an independent test of clients.

**How it showed.** An MP4 upload with B-frames and a variable frame rate lost 5 of 460 pictures, behind three discontinuities.

**Cause.** For 10 s after a pause, a silence of 200 ms [flushes the decoder](media-8-pause-holds-earlier-picture.md). Fragments are that far apart, and the next one's B-frames were then too late.

**Fix.** The silence starts when the next read is due, according to the durations that the last one declared. Those three discontinuities are gone.
One other remains in that run, after a picture to which ffmpeg's muxer gave [a wrong time](media-231-held-picture-copies-a-removed-reference.md).
That stays open, because the transcoder does not compare order counts: `TestKnownIssueEarlyPictureOfAnUploadLosesTranscodedVideo`.

A later independent test found that such times also lose single pictures without a mark: 6 in five uploads, and 4 of those before this fix. Without order counts,
such a picture looks like one that a pause follows. Three rules that add the excess of a picture's duration to its time were tried on those uploads, one run each:

| The picture is corrected if | Lost pictures | Without a mark |
|---|--:|--:|
| Never | 32 | 6 |
| It has another picture's time | 31 | 5 |
| That, or it is presented between its own decode time and the next | 6 | 2 |
| It is presented between them, and another picture at the next decode time | 31 | 5 |

None was kept. The second loses two pictures that were not lost before, both without a mark. By reading, it would also move a correct picture of an encoder whose decode times
lag by a constant. Sharing the muxer's order counts with the transcoder is untried.

**Cost.** Two of those uploads lose 1 picture instead of 9 and 8. The first one loses 20 instead of 13, because its remaining marked loss lasts longer. After an upload's last fragment before a silent pause, its last pictures are output later by that fragment's duration.

**Test.** `TestIntervalBetweenFragmentsIsNoSilence` in `internal/ingest/transcoder`.

**Later.** [The classifier](../classifier.md) replaced these mechanisms, and ended the cases that were open.
