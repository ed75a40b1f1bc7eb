# MEDIA-280: A video pause in the backlog of a paused node leaves audio out of sync

**Found by** an independent test of clients' requests under faults.

**How it showed.** A host connected to a paused ingest node, and its video paused for 3 to 7 s soon after a keyframe. Audio then trailed video by 0.35 to 1 s
for the rest of the connection, in 4 of 9 cases, and 2.5 s of audio were missing without a mark. 6944209 has it too.

**Cause.** The node watched only video for the [backlog's end](media-2-connection-at-paused-node.md), so a pause looked like that end. It also gave the normalizer the
rest of the backlog as one read, which made the newest picture current however old it was. Audio was then further ahead of that picture than any encoder's lookahead.
The normalizer took this for a jump of the timestamps, and the resumed video for another of a different size.

**Fix.** Both tracks must have stopped gaining on real time. If the kept frames have 500 ms of audio without a picture, and the video's timestamps skip as much, the normalizer gets their reads one by one,
each with the arrival time that the audio after it implies. Any other backlog is still one read.

**Failed attempt.** Without 200 ms of slack in those times, audio that arrives in bursts dated pictures 56 ms too old, which decays by only 2 ms a second.

**Rejected.** Discarding the frames before the pause would keep a host with a still picture off the air until its video moves.

**Cost.** Such a stream starts when its backlog has really ended, which was up to 2.6 s later at three times real time.

**Limit.** The pictures before a pause can be dated too recent by 0.5 s and one burst of audio. Without audio nothing measures a pause, and one of over 1.5 s in the backlog is removed as a jump.

**Test.** `TestVideoPauseInABacklogKeepsTheTimesOfBothTracks` failed at its fifth case without the fix, and passed 20,000 with it.

An independent test of the fix found two regressions:

- A burst of audio counted as a pause, which dated the backlog about 1 s wrong. The condition on the video's timestamps brought that to at most 0.05 s (`TestBurstOfAudioInABacklogIsNoVideoPause`).
- **Open:** a video pause of over 10 s in the backlog loses the video up to the next keyframe, with a mark (`TestKnownIssueLongVideoPauseInABacklogLosesPictures`). By the code, the muxer holds the picture
  by the wall clock, and so stays behind. The fix was kept, because without it the audio of that case stays 1.9 s out of sync.

**Open:** that condition misses a pause if the video's timestamps stand still, or have another origin than the audio's. Audio then stays 1.5 s out of sync, as before the fix. This case has no test.

**Fix of the open cases.** The classifier outputs pauses on the backlog's own times, so their length no longer matters. A pause is now found by the tracks' durations, which need no
common origin. If the timestamps stood still before the last keyframe, the evidence is discarded with the backlog, so the growth of the audio's lead is added to the video's timestamps.
The property test now draws both, and found four more causes: audio that was aligned with a picture that had waited, a lead that was learned from late video, audio that was counted per read, and a backlog that counted as an MP4 fragment.

## A pause that starts as the backlog ends

**Found by** a fresh seed of the property test, 14853374154586604245.

**How it showed.** Audio stayed 430 to 480 ms out of sync, if the two tracks had different time origins.

**Cause.** A pause of under 500 ms at the backlog's end left it one read. The classifier relates such tracks by their arrivals, so it aligned the newest audio with the last picture before the pause.

**Fix.** The reads after the newest picture stay separate and keep their real arrival times, and the rest gets that picture's. Nothing is estimated, so a burst of audio still moves no date.

**Rejected.** A lower `minVideoPause` would take bursts of audio for pauses again.

**Test.** `TestVideoPauseAtTheEndOfABacklogKeepsTheTimesOfBothTracks`. Of 4,000 random cases whose pause starts near the backlog's end, 5 failed before the fix, and none after it.
