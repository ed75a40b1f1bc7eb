// Avoids the rungs that lack parts.

import { findPart } from "./playlist.js";
import { getNextSegmentStart, getSegmentStart, getSequence, type Position } from "./position.js";
import { type JoinedSession, noRung, type Session } from "./state.js";

/** The number of segments for which a rung is avoided after a part of it was absent. */
const absentSegmentCount = 4;

export function expireAbsence({ absence }: Session, position: Position): void {
  if (getSequence(position) > absence.sequence + absentSegmentCount) absence.rungs.clear();
}

/** Returns the highest rung up to rung that is not absent, or else the lowest one above it, or else rung. */
export function findPresentRung({ absence, bitrates }: Session, rung: number): number {
  const present = [...bitrates.keys()].filter((candidate) => !absence.rungs.has(candidate));
  return present.findLast((candidate) => candidate <= rung) ?? present[0] ?? rung;
}

/**
 * Restarts the segment on another rung. It skips the segment if the loss is the channel's: no rung has the part, or the
 * playlist shows a gap from the segment's start that has already ended.
 */
export function markAbsent(session: JoinedSession, rung: number, position: Position): void {
  const { absence, playlist, bitrates } = session;
  const sequence = getSequence(position);
  if (sequence !== absence.sequence) absence.sequenceRungs.clear();
  absence.sequence = sequence;
  absence.sequenceRungs.add(rung);
  if (absence.rungs.add(rung).size === bitrates.length) absence.rungs = new Set(absence.sequenceRungs);
  const { lastPart } = playlist;
  const isPastGap = findPart(playlist, getSegmentStart(position)).isGap && !lastPart.isGap && getSequence(lastPart.position) > sequence + 1;
  const isLost = isPastGap || absence.sequenceRungs.size === bitrates.length;
  if (isLost) absence.rungs.clear();
  session.cursor = { position: isLost ? getNextSegmentStart(position) : getSegmentStart(position), rung: noRung };
  session.nextRung = isLost ? noRung : 0;
}
