# MEDIA-604: a growing replay renames segments for clients other than browsers

**Found by** an independent record of clients' requests under faults, after [the fix for browsers](media-604-clips-and-replays-in-players.md) had removed the known issue.

**Symptom.** A playlist listed `233-18000.m4s`, and later `233-36000.m4s` under the same number. The first name then gets 404. A filled gap changes its URI too.

**Cause.** Only playlists with `play_gaps` and without `in_band` listed the stable `current-N` names, and an edge served a number only under its present duration. So a player that held a final playlist
or a `segments.json` from before a repair got 404 too.

**Fix.** There are two parts, each in its own commit.

- The index keeps the duration, sizes and checksums of each copy that a longer one has replaced (field 21 of a segment). That copy is a prefix of the longer one, so its name gives the same bytes, with no further object.
  A gap's name gives a gray picture of its duration, up to the target duration and a second, for any segment that is or was replaceable.
- Every playlist that grows, or was opened while it grew, lists `current-N`. ffmpeg's has `in-band-current-N`. The name of an init section no longer follows such a segment's duration.

**Rejected, on paper.** Cutting the longer segment at the fragment nearest to the name's duration needs no field. But a listed duration differs from that of its frames, and a rung can lack a part, so the cut would be a guess.

**Cost.** Each such segment takes a redirect that no cache keeps, now also for ffmpeg, which requests gaps. During an upgrade, an edge of `e70ce452` behind the same cache answers these names with 404, as it does for browsers.
An archiver of that release drops field 21, and writes none. A fill still removes a listed `EXT-X-GAP` and changes `EXTINF`, and an old gap's gray picture gets the timestamps of the segment that has filled it.
A rung that is opened without `index.m3u8` gets the plain names when the show ends.

**Tests.** `TestListedURIKeepsItsBytesAfterARepair` and `TestGrowingReplayKeepsItsURIsOutsideBrowsers`. `TestHLSJSFollowsAReplayWhoseGapIsFilled` also has ffmpeg decode every frame through the redirects.
