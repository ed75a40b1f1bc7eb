// A cue that began and ended in the host's absence has no frame, and so is displayed with the first frames after it.

import type { ListedCue } from "../core/index.js";
import type { RecordedSegment } from "./recording.js";
import { hasMedia } from "./selection.js";

const displayMs = 4000;

export class SkippedCues {
  /** The date at which the current run of gaps began. */
  #gapDate?: number;
  /** The last revision of each cue that began in that run, by ID. */
  #pending = new Map<string, ListedCue>();
  #moved: ListedCue[] = [];

  /** Takes each segment in order, with the cues of its window, and returns the cues for its frames. */
  addSegment(segment: RecordedSegment, cues: ListedCue[]): ListedCue[] {
    const { date } = segment;
    if (!hasMedia(segment)) {
      this.#gapDate ??= date;
      for (const cue of cues) if (cue.firstStartDate >= this.#gapDate && cue.firstStartDate < date + segment.durationMs && cue.endReason !== "updated") this.#pending.set(cue.id, cue);
      return cues;
    }
    // A cue that ended at its start has never run, and live viewers have seen it only if it sold out.
    const ended = [...this.#pending.values()].filter((cue) => (cue.firstStartDate < cue.endDate || cue.endReason === "sold-out") && cue.endDate <= date);
    this.#moved = [...this.#moved.filter(({ id, plannedEndDate }) => date < plannedEndDate && !this.#pending.has(id)), ...ended.map((cue) => ({
      ...cue, firstStartDate: date, startDate: date, plannedEndDate: date + displayMs, endDate: date, endReason: cue.endReason === "sold-out" ? cue.endReason : "",
    }))];
    this.#gapDate = undefined;
    this.#pending.clear();
    // A later cue may have the same ID, and has precedence.
    const moved = this.#moved.filter(({ id, startDate }) => !cues.some((cue) => cue.id === id && cue.firstStartDate >= startDate && cue.firstStartDate < startDate + displayMs));
    return moved.length > 0 ? [...cues.filter((cue) => !moved.some(({ id }) => id === cue.id)), ...moved] : cues;
  }
}
