// The decisions of a replay, without I/O.

import type { RecordedRung, RecordedSegment } from "./recording.js";

/** A segment's download may take this share of the buffer, but no less than minDownloadMs, and no more than maxDurationShare of the segment. */
const bufferShare = 0.4;
const minDownloadMs = 250;
const maxDurationShare = 0.8;

export function hasMedia(segment: RecordedSegment): boolean {
  return segment.sizes.some(Boolean);
}

/** Returns the index of the keyframe's segment from which date, or the first media after it, is decoded. It is -1 if there is none. */
export function findStartIndex(segments: RecordedSegment[], date: number): number {
  const index = segments.findIndex((segment) => hasMedia(segment) && segment.date + segment.durationMs > date);
  const keyframeIndex = segments.findLastIndex((segment, other) => other <= index && hasMedia(segment) && !segment.isDependent);
  return keyframeIndex < 0 ? index : keyframeIndex;
}

export interface Conditions {
  /** In bit/s, over whole requests, or 0 if it is not known. */
  throughput: number;
  bufferMs: number;
  /** In bit/s, or 0 for no limit. */
  maxBitrate: number;
  /** The rung of the previous segment, or "" if that was skipped. */
  previousRungName: string;
}

/** Returns the highest rung that arrives in time, or else the lowest. It returns nothing if no rung can be decoded. */
export function selectRung(segment: RecordedSegment, rungs: RecordedRung[], conditions: Conditions): RecordedRung | undefined {
  const { throughput, bufferMs, maxBitrate, previousRungName } = conditions;
  const downloadMs = Math.min(Math.max(bufferShare * bufferMs, minDownloadMs), maxDurationShare * segment.durationMs);
  const usable = rungs.filter((rung, index) => segment.sizes[index] > 0 && (!segment.isDependent || rung.name === previousRungName));
  const isAffordable = (rung: RecordedRung) => 8000 * segment.sizes[rungs.indexOf(rung)] <= throughput * downloadMs && rung.bitrate <= (maxBitrate || Infinity);
  return usable.findLast(isAffordable) ?? usable[0];
}

/** Returns a function that takes the chunks of a segment, and passes on each part, which ends with an mdat box, once it is complete. */
export function createPartSplitter(size: number, handlePart: (part: Uint8Array<ArrayBuffer>) => void): (chunk: Uint8Array) => void {
  const [data, boxHeaderSize, mediaDataType] = [new Uint8Array(size), 8, 0x6d646174];
  const view = new DataView(data.buffer);
  let [start, boxStart, end] = [0, 0, 0];
  const findBoxEnd = (offset: number) => (offset + boxHeaderSize <= end ? offset + Math.max(view.getUint32(offset), boxHeaderSize) : Infinity);
  return (chunk) => {
    data.set(chunk, end);
    end += chunk.length;
    for (let boxEnd; (boxEnd = findBoxEnd(boxStart)) <= end; boxStart = boxEnd) {
      if (view.getUint32(boxStart + 4) === mediaDataType) handlePart(data.subarray(start, (start = boxEnd)));
    }
  };
}
