# HANG-610: One pass-through show stopped every channel behind a narrow far link

**Found by** an independent test of the core.

**Symptom.** On 4 Mbit/s, one viewer of a show whose only rung had 6 Mbit/s left 246 and 278 of another show's 348 listed 240p parts unserved.

**Cause.** A payload's lane followed its rung's index. The large rung so shared one ordered connection with every channel's 240p, and that lane yields to none.

**Fix.** A ladder's lanes start at the one that matches its lowest rung's bitrate. The lowest lane that is in use has no limit, so a link with only such shows behaves as before.
In one run, all 351 parts of the other show were served, each within 0.4 s. Only the parent needs the change.

**What remains.** A lowest rung is never shed. The large show's own parts are late, and so are other channels' upper rungs in its lane, which are shed. Its backlog grows until
the link is closed as slow. A link that is narrower than the sum of the small rungs still delays them all.

**Tests.** `TestLargeLowestRungLeavesTheLowestLaneToOtherChannels`, `TestLadderLanesFollowTheLowestBitrate` and `TestLowestLaneInUseHasNoLimit`. `TestPassThroughShowDoesNotBlockAFarLink` runs the programs; before the fix, 1 of its 100 parts was timely.
