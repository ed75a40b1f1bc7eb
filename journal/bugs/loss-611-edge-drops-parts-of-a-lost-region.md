# LOSS-611: An edge discarded the listed parts of a lost region (L10)

**Found by** an independent test of the core.

**Symptom.** 7 s after a region's loss, the edge in the new writer's region answered 503 for 10 of 10 parts that it had served in the 2 s before.

**Cause.** An edge drops a payload after 5 s of newer media, because its parent can supply it again. The new writer cannot supply a lost timeline.

**Fix.** Below the root, only payloads of the newest timeline are dropped for their age. The others leave with their records, or for the memory budget.

**Rejected.** Keeping every payload for 17 s would triple an edge's memory per channel. So a part that was over 5 s old at the loss is still served only through a relay that has it.

**Cost.** Up to 5 s of the watched rungs stay for 12 s longer after each new timeline.

**Test.** `TestEdgeKeepsThePayloadsOfAnInterruptedTimeline`.

## What remains

Listed parts that no other region has received, and an encoder's cue in them, are unavailable while their region is. A part is listed after a commit within one region, which takes less than the way to
another. A region that is lost in between has the only copies, whatever is sent in the background. So a fix must list a part only once a second region has stored it. That adds the round trip, 40 to 80 ms in the
tests, to every part and deal, sends every rung of every channel over the far link, and stops a show whenever that link fails. A copy in the background would pay for the same traffic, and still lose the last
parts. Neither was built.
