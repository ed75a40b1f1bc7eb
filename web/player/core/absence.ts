// Avoids the rungs that lack parts.

import { findHighestRung } from "./abr/prediction.js";
import { findMaxRung } from "./measurement.js";
import { findPart } from "./playlist.js";
import { getNextSegmentStart, getSegmentStart, getSequence, type Position } from "./position.js";
import { type JoinedSession, noRung, type Session } from "./state.js";

/** The number of segments for which a rung is avoided after a part of it was absent. */
const absentSegmentCount = 4;

export function expireAbsence({ absence }: Session, position: Position): void {
  if (getSequence(position) > absence.sequence + absentSegmentCount) absence.rungs.clear();
}

/** Returns the highest rung up to rung that is not in excluded, or else the lowest one above it, or else rung. */
export function findNearestOtherRung({ bitrates }: Session, excluded: Set<number>, rung: number): number {
  const present = [...bitrates.keys()].filter((candidate) => !excluded.has(candidate));
  return present.findLast((candidate) => candidate <= rung) ?? present[0] ?? rung;
}

/**
 * Returns the rung to use in place of selectedRung for the segment at position. It prefers one that has lacked no part
 * recently. It exceeds selectedRung or the edge's ceiling only if all lower rungs lack a part of this segment, and never
 * exceeds maxBitrate.
 */
export function findPresentRung(session: Session, selectedRung: number, position: Position): number {
  const [{ absence }, rung] = [session, Math.min(selectedRung, findMaxRung(session))];
  const present = findNearestOtherRung(session, absence.rungs, rung);
  if (present <= rung) return present;
  if (getSequence(position) !== absence.sequence || hasAllAllowedRungs(session, absence.sequenceRungs)) return rung;
  return findNearestOtherRung(session, absence.sequenceRungs, rung);
}

/** Reports whether rungs holds every rung within maxBitrate. The lowest rung is always allowed. */
function hasAllAllowedRungs(session: Session, rungs: Set<number>): boolean {
  const maxRung = findHighestRung(session.bitrates, session.player.settings.maxBitrate || Infinity);
  return session.bitrates.every((_, rung) => rung > maxRung || rungs.has(rung));
}

/**
 * Restarts the segment on another rung. It skips the segment if no allowed rung has the part, or if the
 * playlist shows a gap from the segment's start that has already ended.
 */
export function markAbsent(session: JoinedSession, rung: number, position: Position): void {
  const { absence, playlist } = session;
  const sequence = getSequence(position);
  if (sequence !== absence.sequence) absence.sequenceRungs.clear();
  absence.sequence = sequence;
  absence.sequenceRungs.add(rung);
  if (hasAllAllowedRungs(session, absence.rungs.add(rung))) absence.rungs = new Set(absence.sequenceRungs);
  const { lastPart } = playlist;
  const isPastGap = findPart(playlist, getSegmentStart(position)).isGap && !lastPart.isGap && getSequence(lastPart.position) > sequence + 1;
  const isLost = isPastGap || hasAllAllowedRungs(session, absence.sequenceRungs);
  if (isLost) absence.rungs.clear();
  session.cursor = { position: isLost ? getNextSegmentStart(position) : getSegmentStart(position), rung: noRung };
  session.nextRung = isLost ? noRung : 0;
}
