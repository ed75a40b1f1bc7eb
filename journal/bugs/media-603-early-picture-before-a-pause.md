# MEDIA-603: a picture that arrived before a pause cost audio or pictures

**Found by** `TestAnyTimestampsLoseNoPicture` with `-rapid.seed=8603394775582491941`. The property is right. The fifth release has the same classifier and muxer.
All figures are from the classifier, the muxer and the packager in virtual time.

**Symptom.** The seed lost 26 pictures and 150 audio frames behind a gap and a discontinuity. True timestamps suffice: a recording sends the first picture after a pause before that pause.
If a pause of 4 s started in the stream's first 3 s, 1.4 s of audio was lost. With fragments of 200 ms, up to 23 pictures and 2.2 s of audio were. Each loss was marked.

**Causes.**

1. In the first 3 s, a picture is early only while it is 1.5 s ahead of the audio. It was released there, with skip pictures for those 1.5 s, whose audio had not arrived. The track then had no output for about the packager's loss timeout.
2. After a jump back, the time since the previous picture's arrival is kept. If that picture had waited for its time, the wait counted twice: 12 s of input lasted 15.4 s, and dates were seconds too recent until they had been corrected.

**Fix.** While the track is silent, such a picture waits until it is due, as it does after the first 3 s. After a jump back, a single track resumes no later than the live edge, or the time after that picture.

**Cost.** 2,000 random streams with a pause and early pictures, a quarter of them with a false timestamp:

| | Lost pictures | Lost audio frames | Gaps | Pictures with a date that is over 300 ms wrong |
|---|--:|--:|--:|--:|
| Before | 41,476 | 67,125 | 1,900 | 90,004 |
| After | 36,969 | 32,079 | 1,570 | 86,481 |

No lost picture lacks its mark. 21 streams are worse in one column. Twelve now lose nothing, but have more wrong dates. The other nine have a false timestamp: seven ladders and one single track lose up to 48 more pictures, and one loses 8 more audio frames.

**Tests.** `TestPictureThatIsSentBeforeALongPauseLosesNothing`, `TestEarlyPictureLosesNoPictureIfAudioTimestampsAreAhead` and `TestJumpBackAfterAnEarlyPictureCountsItsWaitOnce`.

## What remains

A ladder still has the second cause (`TestKnownIssueJumpBackInALadderCountsAPauseTwice`). The same limit for all tracks made ladders that had lost no picture lose up to 281. That is not traced; the rungs probably resume at different times.
The losses that remain in the table are not analyzed.
