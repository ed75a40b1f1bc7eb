# STATE-603: A show took later labels after changes in three further shows

**Found** in the tests of [the fix for labels](state-603-wrong-bills.md), as its remainder. It has not been reproduced with separate processes.

**Symptom.** No node had spooled or uploaded any of a show when its channel's labels changed in the third show after it. Its usage had a later seller.

**Cause.** A channel kept the replaced labels of three broadcasts, whatever their age and size.

**Fix.** It also keeps those that were replaced within a day of the newest change, up to 64 entries and 24 KiB of keys and values. The time decides only how long an entry is kept, so a wrong clock, or an entry without a time, leaves three as before.
A higher count alone lost on paper: every origin caches every channel, and a backend that relabels each show would fill all of them.

**Cost.** `replacement_seconds` in each entry, also in backups. A channel has more entries only if it is relabeled in over three shows a day.

## What remains

A show of which nothing is written for a day, or through more changes than those bounds allow, still takes later labels. That needs a copy of each change in the archive, which each new recording would have to read, and which a change would have to await.

**Tests.** `TestUnwrittenBroadcastKeepsItsLabelsThroughTheChangesOfADay`, `TestChangeOfLabelsKeepsThoseOfTheLatestBroadcast`, `TestReplacedLabelsAreBoundedByAgeCountAndSize` and `TestKnownIssueBroadcastThatIsUnwrittenForADayLosesItsLabels`.
