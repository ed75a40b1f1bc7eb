// Selects the cues to display from those that the newest playlist lists. Dates are in Unix milliseconds.

import type { ListedCue } from "./core/index.js";

/** An application event, such as a deal, that belongs on the screen now. */
export interface Cue {
  id: string;
  /** Names are spelled as in the admin API: in lower case, with underscores. */
  attributes: Record<string, string>;
  durationSeconds: number;
  /** It is the same for all viewers, however far behind their pictures are. */
  remainingSeconds: number;
  /** A cue that sold out stays for a few seconds. */
  isSoldOut: boolean;
}

/** A cue as it was when a recorded frame was captured. It is not on offer, and so has no countdown. */
export type PastCue = Pick<Cue, "id" | "attributes" | "isSoldOut">;

/** The latency within which a frame must be displayed. */
export const deadlineMs = 3000;
const soldOutDisplayMs = 4000;

/**
 * A cue changes on its frame, or at the deadline if the picture is later than that. Countdowns run at the deadline
 * for everyone, so none ends before a viewer's picture has. The result is in the order of the cues' starts, which an update
 * does not change.
 *
 * offerDates holds, by ID, the last date at which the result had a cue running. The end of a cue in the host's absence is
 * dated at the start of that absence, and the viewer has to see it all the same.
 */
export function selectCues(listed: ListedCue[], frameDate: number, liveDate: number, offerDates = new Map<string, number>()): Cue[] {
  const countdownDate = liveDate - deadlineMs;
  const date = Math.max(frameDate, countdownDate);
  offerDates.forEach((offerDate, id) => Math.abs(date - offerDate) > soldOutDisplayMs && offerDates.delete(id));
  const sorted = [...listed].sort((a, b) => a.firstStartDate - b.firstStartDate);
  return sorted.flatMap(({ id, attributes: listedAttributes, firstStartDate, startDate, plannedEndDate, endDate, endReason }, index) => {
    // A playlist has only the newest revisions of a cue that changes often. The oldest of those stands for the earlier ones, without the attributes that change.
    const revisions = sorted.filter((cue) => cue.id === id && cue.firstStartDate === firstStartDate);
    const isEarly = date < startDate;
    const isKnown = ([name, value]: string[]) => !isEarly || name === "duration" || revisions.every((cue) => cue.attributes[name] === value);
    if (revisions[0] === sorted[index]) startDate = firstStartDate;
    const isRunning = endReason ? date < endDate : countdownDate < plannedEndDate;
    const isSoldOut = !isRunning && endReason === "sold-out" && (date < endDate + soldOutDisplayMs || offerDates.has(id));
    if (date < startDate || !(isRunning || isSoldOut)) return [];
    if (isRunning) offerDates.set(id, date);
    const remainingSeconds = Math.max(0, plannedEndDate - Math.max(countdownDate, firstStartDate)) / 1000;
    // The name of a playlist's attribute cannot have an underscore.
    const attributes = Object.fromEntries(Object.entries(listedAttributes).filter(isKnown).map(([name, value]) => [name.replaceAll("-", "_"), value]));
    return { id, attributes, isSoldOut, remainingSeconds, durationSeconds: (plannedEndDate - firstStartDate) / 1000 };
  });
}
