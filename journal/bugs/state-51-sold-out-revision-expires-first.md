# STATE-51: A sold-out revision expires before the one that it replaced

**Found by** an independent test of the core.

**Symptom.** A deal was updated during the gaps of a stalled uplink, and sold out when the late frames arrived. For 3.5 s, playlists and a repeated start then showed only the first revision, with the old price.

**Cause.** A revision expires 16 s after the date of the record that ended it, and the late frames have earlier dates than the gaps.

**Fix.** That date is at least the one of the cue's earlier revisions.

**Cost.** Such a revision stays listed for up to the length of the stall longer.

**Test.** `TestNoRevisionExpiresBeforeOneThatItReplaced`.
