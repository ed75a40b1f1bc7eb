# HANG-154: Chromium's own HLS client fails with long keyframe intervals (partly open)

**Found by** an independent test of the clients.

**How it showed.** On the watch page without Media Source Extensions, 6 of 8 joins failed with a keyframe every 8.3 s, against 0 of 4 with 2 s.
Playback also froze for 6.3 s. 87da2dd has it too.

**Cause.** Chromium starts three segments from the playlist's end, whether or not that one has a keyframe. A start on a keyframe still froze from the
second segment to the next keyframe, but only with the multivariant playlist, in which it can change to the backup edge's variant.

**Failed attempt.** Only waiting for a keyframe removed the errors, and left the freeze in 9 of 9 joins.

**Fix.** The page attaches the stream while that segment has a keyframe. If the following ones have none and there is one rung, it attaches that rung's media playlist.
On loopback, all of 18 joins then played without a freeze. WebKit's client is not treated so, because no Apple device has shown the fault.

**Cost.** A join waits for up to one keyframe interval. Such a viewer changes edges by reloading.

**Test.** `web/test/native-playback.test.ts`.

## Open: long round trips, and several rungs

An independent test of the fix found that 2 of 6 joins still fail once with a round trip of 200 ms. The client requests its own playlist some round trips
after the page, and a segment can end meanwhile. Attaching only early in a segment would narrow
that interval without closing it, and was not tried. The page now attaches the stream again at the next keyframe, up to twice for each load, before it reports an error.
Limiting that to an element without data failed: Chromium reports `HAVE_ENOUGH_DATA` before this error. The join still takes up to a keyframe interval longer.

The first version attached the lowest rung of any ladder. That kept 4 of 7 viewers who joined a transcoded channel after a still at 240p.
A ladder therefore gets the multivariant playlist, and can still freeze (`TestKnownIssueNativeClientChangesRungsWithoutAKeyframe`).
