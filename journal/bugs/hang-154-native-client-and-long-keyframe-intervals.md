# HANG-154: Chromium's own HLS client fails with long keyframe intervals

**Found by** an independent test of the clients.

**How it showed.** On the watch page without Media Source Extensions, 6 of 8 joins failed with a keyframe every 8.3 s, against 0 of 4 with 2 s.
Playback also froze for 6.3 s. 87da2dd has it too.

**Cause.** Chromium starts three segments from the playlist's end, whether or not that one has a keyframe. A start on a keyframe still froze from the
second segment to the next keyframe, but only with the multivariant playlist, in which it can change to the backup edge's variant.

**Failed attempt.** Only waiting for a keyframe removed the errors, and left the freeze in 9 of 9 joins.

**Fix.** The page attaches the stream while that segment has a keyframe. If the following ones have none, it attaches the lowest rung's media playlist.
All of 18 joins then played without a freeze. WebKit's client is not treated so, because no Apple device has shown the fault.

**Cost.** A join waits for up to one keyframe interval. Such a viewer stays on the lowest rung, and changes edges by reloading.

**Test.** `web/test/native-playback.test.ts`.
