/** A media sequence number and a part index in one number, so that positions compare with the usual operators. */
export type Position = number;

const partIndexLimit = 2 ** 15;

export function buildPosition(sequence: number, partIndex = 0): Position {
  return sequence * partIndexLimit + partIndex;
}

export function getSequence(position: Position): number {
  return Math.floor(position / partIndexLimit);
}

export function getPartIndex(position: Position): number {
  return position % partIndexLimit;
}

export function getSegmentStart(position: Position): Position {
  return position - getPartIndex(position);
}

export function getNextSegmentStart(position: Position): Position {
  return getSegmentStart(position) + partIndexLimit;
}
