// Appends parts to a media element, and maps between their positions, their dates and the element's time.

import { SourceWriter } from "./source-writer.js";

export interface Rung {
  name: string;
  bitrate: number;
  codecs: string;
  initSection: Uint8Array<ArrayBuffer>;
}

export interface Position {
  sequence: number;
  partIndex: number;
}

export interface ListedPart extends Position {
  /** The capture date of the first frame, in Unix milliseconds. */
  date: number;
}

export interface BufferedPart extends ListedPart {
  rung: Rung;
  /** The element's time at the first frame, in seconds. */
  time: number;
}

const timescale = 90000;
/** The first part starts here, so that rounding never puts its keyframe before 0. */
const firstTimeSeconds = 0.001;
const backBufferSeconds = 10;

export function comparePositions(a: Position, b: Position): number {
  return a.sequence - b.sequence || a.partIndex - b.partIndex;
}

/** Returns the seconds in the tfdt box of a fragment's first track. */
function readDecodeTime(data: Uint8Array): number {
  const view = new DataView(data.buffer, data.byteOffset, data.length);
  let offset = 0;
  for (const type of ["moof", "traf", "tfdt"]) {
    while (String.fromCharCode(...data.subarray(offset + 4, offset + 8)) !== type) offset += Math.max(8, view.getUint32(offset));
    offset += 8;
  }
  return Number(view.getBigUint64(offset + 4)) / timescale;
}

function countTracks(rung: Rung): number {
  return rung.codecs.split(",").length;
}

export class MediaBuffer {
  /** The start of a segment that was replaced by another rung's. A decoder that has read from it needs a seek. */
  replacedTime?: number;

  #video;
  #writer?: SourceWriter;
  #offsetSeconds = 0;
  #rungs = new Map<string, Rung>();
  /** In ascending order of position and of time. */
  #parts: BufferedPart[] = [];
  /** The start of the newest segment on another rung. It is appended only once it extends the buffer. */
  #repeatedData: Uint8Array<ArrayBuffer>[] = [];

  constructor(video: HTMLVideoElement) {
    this.#video = video;
  }

  get error(): { message: string } | undefined {
    return this.#writer && (this.#video.error ?? this.#writer.error);
  }

  /** Removes the picture and all media. */
  clear(): void {
    this.#rungs.clear();
    this.#parts = [];
    this.#writer = undefined;
    this.#video.removeAttribute("src");
    this.#video.load();
  }

  addRung(rung: Rung): void {
    const known = this.#rungs.get(rung.name)?.initSection;
    if (!known?.every((byte, index) => byte === rung.initSection[index])) this.#rungs.set(rung.name, rung);
  }

  /** Parts come in decoding order. After a refetch, the positions of one or more segments repeat. */
  addPart(rungName: string, listed: ListedPart, data: Uint8Array<ArrayBuffer>): void {
    const [rung, decodeTime] = [this.#rungs.get(rungName)!, readDecodeTime(data)];
    let last = this.#parts.at(-1);
    if (listed.partIndex === 0) this.#repeatedData = [];
    if (last && comparePositions(listed, last) <= 0) {
      this.#repeatedData.push(data);
      return;
    }
    // A source can neither gain nor lose a track, and a new timeline may start at an earlier time.
    if (!this.#writer || !last || countTracks(rung) !== countTracks(last.rung) || decodeTime + this.#offsetSeconds <= last.time) {
      this.#offsetSeconds = firstTimeSeconds - decodeTime;
      this.#writer = new SourceWriter(this.#video, rung.codecs, this.#offsetSeconds);
      [this.#parts, last] = [[], undefined];
    }
    if (rung !== last?.rung) {
      this.#writer.appendData(rung.initSection);
      if (listed.sequence === last?.sequence) this.#replaceSegment(this.#writer, listed.sequence, rung);
    }
    this.#writer.appendData(data);
    this.#parts.push({ ...listed, rung, time: decodeTime + this.#offsetSeconds });
    this.#trimBackBuffer(this.#writer);
  }

  findPart(position: Position): BufferedPart | undefined {
    return this.#parts.findLast((part) => comparePositions(part, position) === 0);
  }

  findDisplayedPart(): BufferedPart | undefined {
    return this.#parts.findLast((part) => part.time <= this.#video.currentTime + firstTimeSeconds);
  }

  #replaceSegment(writer: SourceWriter, sequence: number, rung: Rung): void {
    const replaced = this.#parts.filter((part) => part.sequence === sequence);
    for (const data of this.#repeatedData.splice(0)) writer.appendData(data);
    for (const part of replaced) part.rung = rung;
    this.replacedTime = replaced[0].time;
  }

  /** A removal extends to the next keyframe, so it ends just before one that has been displayed. */
  #trimBackBuffer(writer: SourceWriter): void {
    const index = this.#parts.findLastIndex((part) => part.partIndex === 0 && part.time < this.#video.currentTime - backBufferSeconds);
    if (index < 1 || this.#parts[index].time - this.#parts[0].time < backBufferSeconds) return;
    writer.removeBefore(this.#parts[index - 1].time);
    this.#parts.splice(0, index);
  }
}
