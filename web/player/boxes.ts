// Reads the few fields of fragmented MP4 (ISO/IEC 14496-12) that the buffer needs. Truncated data throws an error.

const boxHeaderSize = 8;
export const timescale = 90000;
/** A tkhd box ends with the matrix and the size, and the matrix starts with the rotation's cosine and sine. */
const matrixOffsetFromEnd = 44;
const identityMatrix = [1 << 16, 0, 0, 0, 1 << 16, 0, 0, 0, 1 << 30];

/** Returns the bodies of the boxes at path, a list of nested types. */
export function findBoxes(parent: ArrayBufferView, ...path: string[]): DataView[] {
  const view = new DataView(parent.buffer, parent.byteOffset, parent.byteLength);
  if (path.length === 0) return [view];
  const boxes = [];
  for (let offset = 0; offset < view.byteLength; offset += view.getUint32(offset)) {
    const body = new DataView(view.buffer, view.byteOffset + offset + boxHeaderSize, view.getUint32(offset) - boxHeaderSize);
    const type = String.fromCharCode(...new Uint8Array(view.buffer, body.byteOffset - 4, 4));
    if (type === path[0]) boxes.push(...findBoxes(body, ...path.slice(1)));
  }
  return boxes;
}

/** Returns the size of the optional 32-bit fields that mask selects from a box's flags. */
export function measureFields(box: DataView, mask: number): number {
  return 4 * (box.getUint32(0) & mask).toString(2).replaceAll("0", "").length;
}

export function countTracks(initSection: Uint8Array): number {
  return findBoxes(initSection, "moov", "trak").length;
}

/** Identifies what browsers read only from a source's first init section: the tracks, and their rotations. */
export function readTrackLayout(initSection: Uint8Array): string {
  const readRotation = (header: DataView) => header.getBigUint64(header.byteLength - matrixOffsetFromEnd);
  return findBoxes(initSection, "moov", "trak").map((track) => `[${findBoxes(track, "tkhd").map(readRotation).join()}]`).join();
}

function findVideoMatrix(initSection: Uint8Array): DataView {
  const [header] = findBoxes(initSection, "moov", "trak", "tkhd");
  return new DataView(header.buffer, header.byteOffset + header.byteLength - matrixOffsetFromEnd);
}

/** Returns the video's clockwise rotation. */
export function readRotationDegrees(initSection: Uint8Array): number {
  const matrix = findVideoMatrix(initSection);
  return Math.round(180 / Math.PI * Math.atan2(matrix.getInt32(4), matrix.getInt32(0)));
}

/** Returns a copy of initSection whose video is not rotated. */
export function removeRotation(initSection: Uint8Array): Uint8Array<ArrayBuffer> {
  const copy = initSection.slice();
  const matrix = findVideoMatrix(copy);
  identityMatrix.forEach((value, index) => matrix.setInt32(4 * index, value));
  return copy;
}

/** In seconds. */
export interface Timing {
  decodeTime: number;
  duration: number;
}

/** Returns the timing of a part's first track, which is the video. */
export function readTiming(part: Uint8Array): Timing {
  return readTrackTiming(findBoxes(part, "moof", "traf")[0]);
}

/** Returns the timing of a part's second track, if it has one. */
export function readAudioTiming(part: Uint8Array): Timing | undefined {
  const track = findBoxes(part, "moof", "traf").at(1);
  return track && readTrackTiming(track);
}

/** Returns the seconds by which B-frames delay the presentation of a part's first picture. */
export function readCompositionOffset(part: Uint8Array): number {
  const [run] = findBoxes(part, "moof", "traf", "trun");
  return measureFields(run, 0x800) && run.getInt32(8 + measureFields(run, 0x705)) / timescale;
}

function readTrackTiming(track: DataView): Timing {
  const [[time], [run]] = [findBoxes(track, "tfdt"), findBoxes(track, "trun")];
  // The packager writes a duration for each sample, which is the first field of its entry.
  const [firstOffset, entrySize] = [8 + measureFields(run, 0x5), measureFields(run, 0xf00)];
  let duration = 0;
  for (let index = 0; index < run.getUint32(4); index++) duration += run.getUint32(firstOffset + index * entrySize);
  return { decodeTime: Number(time.getBigUint64(4)) / timescale, duration: duration / timescale };
}
