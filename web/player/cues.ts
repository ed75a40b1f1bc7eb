// Selects the cues to display from those that the newest playlist lists. Dates are in Unix milliseconds.

/** One revision of a cue. */
export interface ListedCue {
  id: string;
  firstStartDate: number;
  startDate: number;
  plannedEndDate: number;
  endDate: number;
  endReason: string;
  attributes: Record<string, string>;
}

/** An application event, such as a deal, that belongs on the screen now. */
export interface Cue {
  id: string;
  /** Names are in lower case. */
  attributes: Record<string, string>;
  durationSeconds: number;
  /** It is the same for all viewers, however far behind their pictures are. */
  remainingSeconds: number;
  /** A cue that sold out stays for a few seconds. */
  isSoldOut: boolean;
}

/** The latency within which a frame must be displayed. */
export const deadlineMs = 3000;
const soldOutDisplayMs = 4000;

/**
 * A cue changes on its frame, or at the deadline if the picture is later than that. Countdowns run at the deadline
 * for everyone, so none ends before a viewer's picture has.
 */
export function selectCues(listed: ListedCue[], frameDate: number, liveDate: number): Cue[] {
  const countdownDate = liveDate - deadlineMs;
  const date = Math.max(frameDate, countdownDate);
  return listed.flatMap(({ id, attributes, firstStartDate, startDate, plannedEndDate, endDate, endReason }) => {
    const isRunning = endReason ? date < endDate : countdownDate < plannedEndDate;
    const isSoldOut = !isRunning && endReason === "sold-out" && date < endDate + soldOutDisplayMs;
    if (date < startDate || !(isRunning || isSoldOut)) return [];
    const remainingSeconds = Math.max(0, plannedEndDate - Math.max(countdownDate, firstStartDate)) / 1000;
    return { id, attributes, isSoldOut, remainingSeconds, durationSeconds: (plannedEndDate - firstStartDate) / 1000 };
  });
}
