import assert from "node:assert/strict";
import { test } from "node:test";

import type { ListedCue } from "../player/core/index.js";
import { SkippedCues } from "../player/replay/skipped-cues.js";

/** Returns the start date that the first segment after a gap from 10 to 20 s gives to a cue from 12 s that ended at endDate. */
function getStartDate(endDate: number, endReason = "withdrawn"): number {
  const cue: ListedCue = { id: "shirt", firstStartDate: 12000, startDate: 12000, plannedEndDate: 16000, endDate, endReason, attributes: {} };
  const skippedCues = new SkippedCues();
  skippedCues.addSegment({ number: 1, name: "gap-1", date: 10000, durationMs: 10000, formatIndex: 0, sizes: [0] }, [cue]);
  return skippedCues.addSegment({ number: 2, name: "2", date: 20000, durationMs: 1000, formatIndex: 0, sizes: [1] }, [cue])[0].startDate;
}

test("a cue that ran in a gap moves to the frames after it", () => {
  assert.equal(getStartDate(13000), 20000);
  assert.equal(getStartDate(12000, "sold-out"), 20000, "an end within a gap can have the date of the start");
});

test("a cue that was withdrawn before its start in a gap does not move", () => {
  assert.equal(getStartDate(12000), 12000);
});
