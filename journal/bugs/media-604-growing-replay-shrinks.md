# MEDIA-604: a growing replay shrank if the show ended while the host was away

**Found by** an independent test of the core.

**Symptom.** With the `User-Agent` of ffmpeg or ExoPlayer, one URL listed numbers up to 62, and then ended at 52.

**Cause.** A final playlist left out the host's last absence, also for a player that had seen those gaps listed.

**Fix.** Only the playlist of a player that opens the replay after the end leaves it out. The others keep the gaps, with their marks, because a listed entry must not change.

**Cost.** Such a playlist ends in gaps. ffmpeg followed one to its end and exited with 0. ExoPlayer was not run.

**Test.** `TestPlaylistKeepsItsLastGapsWhenTheShowEndsWithoutItsHost`.

## What remains

An independent test of the media path opened `240p.m3u8` without `index.m3u8`, and got 19 entries and then 6. Only the query that `index.m3u8` adds tells an earlier player from a later one.
A fix, which has not been tried, would give the final playlist a query of its own, and keep the gaps at the plain URL. That changes the final playlists that players and caches already hold.
`TestKnownIssueRungThatIsOpenedDirectlyLosesItsLastGaps` shows it.
