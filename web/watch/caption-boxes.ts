// Reads the captions in a part. Truncated data throws an error.

import { extractCta608DataFromSample } from "@svta/cml-608";

import { findBoxes, measureFields, timescale } from "../player/boxes.js";

const [unitLengthSize, unitTypeMask, seiUnitType] = [4, 0x1f, 6];

/** An emsg box has this scheme and an empty value at schemeOffset, and then the text. */
const [schemeOffset, captionScheme] = [24, "urn:vaselka:caption\0\0"];

/** A caption from the admin API. Its times are in seconds. */
export interface TimedText {
  id: number;
  time: number;
  endTime: number;
  text: string;
}

/** Returns the captions that start in a part. A segment's first part also has those that started earlier. */
export function readTimedText(part: Uint8Array): TimedText[] {
  return findBoxes(part, "emsg").flatMap((box) => {
    const message = new TextDecoder().decode(new Uint8Array(box.buffer, box.byteOffset, box.byteLength).subarray(schemeOffset));
    if (!message.startsWith(captionScheme)) return [];
    const time = Number(box.getBigUint64(8)) / timescale;
    return { id: box.getUint32(20), time, endTime: time + box.getUint32(16) / timescale, text: message.slice(captionScheme.length) };
  });
}

/** The byte pairs of CEA-608's first field in one picture. time is the picture's presentation time, in seconds. */
export interface CaptionData {
  time: number;
  bytes: number[];
}

/** Returns the caption data of a part's pictures, in decoding order and without padding. */
export function readCaptionData(part: Uint8Array): CaptionData[] {
  const [[track], [mediaData]] = [findBoxes(part, "moof", "traf"), findBoxes(part, "mdat")];
  const [[timing], [run]] = [findBoxes(track, "tfdt"), findBoxes(track, "trun")];
  // The packager writes each sample's duration and size, and puts the video first in the media data.
  const [firstOffset, entrySize] = [8 + measureFields(run, 0x5), Math.max(measureFields(run, 0xf00), 8)];
  const pictures = [];
  let [decodeTime, unitOffset] = [Number(timing.getBigUint64(4)), 0];
  for (let index = 0; index < run.getUint32(4); index++) {
    const entryOffset = firstOffset + index * entrySize;
    const bytes = [];
    for (const endOffset = unitOffset + run.getUint32(entryOffset + 4); unitOffset < endOffset;) {
      const unitSize = unitLengthSize + mediaData.getUint32(unitOffset);
      // The library would also read an H.264 slice whose header looks like that of another codec's SEI.
      if ((mediaData.getUint8(unitOffset + unitLengthSize) & unitTypeMask) === seiUnitType) bytes.push(...extractCta608DataFromSample(mediaData, unitOffset, unitSize)[0]);
      unitOffset += unitSize;
    }
    const compositionOffset = measureFields(run, 0x800) && run.getInt32(entryOffset + measureFields(run, 0x700));
    if (bytes.length > 0) pictures.push({ time: (decodeTime + compositionOffset) / timescale, bytes });
    decodeTime += run.getUint32(entryOffset);
  }
  return pictures;
}
