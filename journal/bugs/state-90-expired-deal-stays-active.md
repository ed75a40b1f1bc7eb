# STATE-90: the Go player's status keeps an expired deal active

**Found by** an independent test of the players.

**How it showed.** While the host was away, `Cue.IsActiveAt(status.CaptureDate)` stayed true after a deal's planned end. The same held for
a deal that sold out or was updated after the last frame.

**Cause.** `CaptureDate` is that of the displayed frame, and stands still with it. The browser player was not affected: it selects cues at
the frame's date or at the deadline, whichever is later (`web/test/cues.test.ts`).

**Fix.** `Status.CueDate` is that later date. `Status.Cues` omits the revisions that ended between the two dates, so a program that selects by
`CaptureDate` shows no expired deal either.

**Cost.** One allocation for each status while such a revision is listed.

**Test.** `TestStatusFollowsACueByTheDeadlineWhileThePictureStandsStill` in `player`.
