# MEDIA-604: a growing replay renames segments for clients other than browsers

**Found by** an independent record of clients' requests under faults, after [the fix for browsers](media-604-clips-and-replays-in-players.md) had removed the known issue.

**Symptom.** A playlist listed `233-18000.m4s`, and later `233-36000.m4s` under the same number. The first name then gets 404. A filled gap changes its URI too.

**Cause.** Only playlists with `play_gaps` and without `in_band` list the stable `current-N` names.

**Open.** No fix was built, for lack of time. Listing `current-N` with `keep_numbers` is one line, but by reading it is incomplete and has a cost:
- ffmpeg needs a further name, which redirects to the segment with its parameter sets.
- These playlists mark their gaps, so a fill would still remove a listed `EXT-X-GAP`.
- During an upgrade, older edges behind the same cache answer such names with 404, [as they did for joined segments](media-604-groups-fail-in-upgrades.md).

**Test.** `TestKnownIssueGrowingReplayRenamesSegmentsOutsideBrowsers`.
