# MEDIA-283: A move of the host page repeats one or two pictures

**Found by** an independent test of the clients.

**How it showed.** In 6 of 11 drains, the first picture behind the discontinuity was 30 to 60 ms older than the last one before it. 87da2dd has it too.

**Cause.** The page closes its old session up to 50 ms after the new one has started to send. The writer [drops a keyframe](media-1-superseded-session.md) that precedes the other encoder's
newest part, but gives each frame the capture time of its batch's newest one. A transcoded session's first batch lasts 200 ms.

**Attempt.** The writer allowed for the length of that batch. None of six drains then stepped back, but four lost a second of video, up to the next keyframe.
That is worse than two repeated pictures. A fix has to request another keyframe from the host, or cut the old session's end before it is committed.

**Test.** `TestKnownIssueOverlappingEncodersRepeatPictures`.

**Fix.** The page starts the new session's video only after it has closed the old one, so no picture is sent twice. With that, the writer can compare each frame's own capture time without losing a second.
Four drains in one show had no step back, and no interval of over 100 ms (`TestMoveOfTheHostPageRepeatsNoPicture`).
