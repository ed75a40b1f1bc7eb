# MEDIA-230: A held picture is a later one

**Found by** an independent test of clients.

**How it showed.** Video with two B-frames and no pyramid passed through at 4 frames/s, or with pauses of 0.4 s. Chromium went back in time 25 times in 30 s, without a mark.

**Cause.** A skip picture can copy only a reference. For a B-frame it copied the next one, although another B-frame came before that. A keyframe also removes all references
while up to two earlier pictures are still to be presented. The tests of order compared only the host's own packets, or had at most one such B-frame in a row.

**Fix.** A picture that is no reference is held by decoding it again, which changes nothing in the decoder. Each copy has another PPS ID, whose code is exactly one byte longer, so the slice's data stays aligned.
A keyframe is decoded up to 700 ms later if a pause lies between the pictures before it.

**Failed attempt.** Without that limit, the output ran so far ahead that 7 of 15,000 seeded runs listed gaps.

**Regressions.** An independent test found that the picture before a delayed keyframe lasted only 6 ms at 4 frames/s. It now gets 100 ms (`TestPictureBeforeADelayedKeyframeIsVisible`). WebKitGTK also stalled for 1 s at a recording's pause,
because [MEDIA-6's fix](media-6-lost-video-is-unmarked.md) withheld a picture from after that pause. Such a picture is no longer withheld (`TestPauseOfARecordingWithholdsNoPicture`).

**Still open.** A keyframe keeps its time in a ladder, whose rungs must agree on it, and during the probe, which measures the keyframe interval. It can then be shown before the previous picture, as it can
after a longer pause (`TestKnownIssueHeldPictureIsTheNextKeyframe`). So can the reference after a B-frame of over 64 KiB, whose copies would need over 5 Mbit/s.

**Cost.** Holding a B-frame costs its size ten times a second, instead of about 20 bytes.

**Test.** `TestHeldPicturesKeepTheOrderOfBFrames` in `e2e` decodes the output. The muxer's own tests count a frame that starts with a PPS as held, and no longer as the host's.

**Later.** [The classifier](../classifier.md) replaced these mechanisms, and ended the cases that were open.
