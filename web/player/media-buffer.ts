// Appends parts to a media element, and maps between their positions, their dates and the element's time. That time has
// no holes: after skipped or lost media, a part starts where the previous one ends, so the element needs no seek.

import { countTracks, readAudioTiming, readCompositionOffset, readRotationDegrees, readTiming, readTrackLayout, removeRotation } from "./boxes.js";
import type { DecodedPart, Rung } from "./core/index.js";
import type { Rotator } from "./rotator.js";
import { SourceWriter } from "./source-writer.js";

type Position = Pick<DecodedPart, "sequence" | "partIndex">;

interface Format {
  rung: Rung;
  initSection: Uint8Array<ArrayBuffer>;
  /** One entry for each track. */
  codecs: string[];
  trackLayout: string;
}

export interface BufferedPart extends DecodedPart {
  format: Format;
  /** The element's time at the first frame, and after the last, in seconds. */
  time: number;
  endTime: number;
  /** The element's time until which B-frames of earlier parts are on the screen. After a skip, their dates are much older. */
  displayTime: number;
  /** The element's time after the last audio sample of this or an earlier part. */
  audioEndTime?: number;
}

/** The detail of the element's event "vaselka-part", from which the watch page reads captions. */
export interface AppendedPart {
  data: Uint8Array;
  /** The element's time minus the part's own, in seconds. */
  timeOffset: number;
  /** The element's time has started again with this part. */
  startsSource: boolean;
  /** No skip, seek or discontinuity precedes the part. */
  isContinuous: boolean;
}

export interface BufferObserver {
  handleNewSource(): void;
  /** Reports a new part, and again once the element has it. */
  handleUpdate(): void;
  /** Reports that the frames from time on have been replaced, by another rung or by an overlap. */
  handleReplacement(time: number): void;
}

/** The first part starts here, so that rounding never puts its keyframe before 0. */
const firstTimeSeconds = 0.001;
/** A longer hole in the audio splits the buffered range, and the seek across it restores synchronization. */
const maxAudioHoleSeconds = 0.1;
/** In steady playback, the dates of the element's time and of a recently presented frame differ by less. */
const maxDateDifferenceMs = 400;
const backBufferSeconds = 10;
const defaultAudioCodec = "mp4a.40.2";

function comparePositions(a: Position, b: Position): number {
  return a.sequence - b.sequence || a.partIndex - b.partIndex;
}

export class MediaBuffer {
  #video;
  #observer;
  #rotator;
  #writer?: SourceWriter;
  /** The element's time minus the decode time, in the newest segment. */
  #offsetSeconds = 0;
  /** It is keyed by rung name. */
  #formats = new Map<string, Format>();
  /** In ascending order of position and of time. */
  #parts: BufferedPart[] = [];
  /** The start of the newest segment on another rung. It is appended only once it extends the buffer. */
  #repeatedData: Uint8Array<ArrayBuffer>[] = [];

  /** With a rotator, the browser gets the video without its rotation. */
  constructor(video: HTMLVideoElement, observer: BufferObserver, rotator?: Rotator) {
    this.#rotator = rotator;
    this.#video = video;
    this.#observer = observer;
  }

  /** It is set once the browser has refused an operation, as it does for an unsupported codec. */
  get error(): Error | undefined {
    return this.#writer?.error;
  }

  /** Forgets all media. The next part attaches a new source. */
  clear(): void {
    this.#formats.clear();
    this.#rotator?.setRotation(0);
    [this.#parts, this.#writer] = [[], undefined];
  }

  addInitSection(rung: Rung, initSection: Uint8Array<ArrayBuffer>): void {
    if (this.#formats.get(rung.name)?.initSection.every((byte, index) => byte === initSection[index])) return;
    // A host may have added or removed audio since the multivariant playlist listed the codecs.
    const codecs = [...rung.codecs.split(","), defaultAudioCodec].slice(0, countTracks(initSection));
    this.#formats.set(rung.name, { rung, initSection, codecs, trackLayout: readTrackLayout(initSection) });
  }

  /** Parts come in decoding order. After a refetch, the positions of one or more segments repeat. */
  addPart(rung: Rung, part: DecodedPart, data: Uint8Array<ArrayBuffer>): void {
    const [format, { decodeTime, duration }] = [this.#formats.get(rung.name)!, readTiming(data)];
    format.rung = rung; // Its bitrate may have changed.
    let last = this.#parts.at(-1);
    if (part.partIndex === 0) this.#repeatedData = [];
    if (last && comparePositions(part, last) <= 0) {
      this.#repeatedData.push(data);
      return;
    }
    // A source can neither gain, lose nor rotate a track.
    if (!this.#writer || format.trackLayout !== last?.format.trackLayout) {
      [this.#writer, this.#parts, last] = [new SourceWriter(this.#video, format.codecs, this.#observer.handleUpdate), [], undefined];
      this.#observer.handleNewSource();
      this.#rotator?.setRotation(readRotationDegrees(format.initSection));
    }
    const offsetSeconds = (last?.endTime ?? firstTimeSeconds) - decodeTime;
    const audio = readAudioTiming(data);
    let overlapSeconds = 0;
    const followsJump = part.sequence !== last?.sequence && Math.abs(offsetSeconds - this.#offsetSeconds) > firstTimeSeconds;
    const isContinuous = !followsJump && part.discontinuityCount === last?.discontinuityCount;
    if (!isContinuous) {
      // Chromium trims overlapping audio but fills no hole, by which the sound would stay ahead of the picture.
      const audioHoleSeconds = audio && last?.audioEndTime ? audio.decodeTime + offsetSeconds - last.audioEndTime : 0;
      if (audioHoleSeconds > firstTimeSeconds && audioHoleSeconds < maxAudioHoleSeconds) overlapSeconds = audioHoleSeconds;
      const mayAudioJump = audio ? Math.abs(audioHoleSeconds - overlapSeconds) > firstTimeSeconds : last?.audioEndTime !== undefined;
      if (last && mayAudioJump && part.isIndependent) this.#writer.resetParser(this.#prepareInitSection(last.format));
      this.#offsetSeconds = offsetSeconds - overlapSeconds;
      this.#writer.setTimestampOffset(this.#offsetSeconds);
    }
    if (format !== last?.format) this.#writer.appendData(this.#prepareInitSection(format));
    if (format !== last?.format && part.sequence === last?.sequence) this.#replaceSegment(this.#writer, part.sequence, format, data);
    else this.#writer.appendData(data);
    const time = decodeTime + this.#offsetSeconds;
    if (overlapSeconds > 0) this.#writer.runAfterAppends(() => this.#observer.handleReplacement(time));
    const audioEndTime = audio ? audio.decodeTime + audio.duration + this.#offsetSeconds : last?.audioEndTime;
    const displayTime = time + (last && part.isIndependent ? readCompositionOffset(data) : 0);
    this.#parts.push({ ...part, format, time, endTime: time + duration, displayTime, audioEndTime });
    this.#trimBackBuffer(this.#writer);
    queueMicrotask(this.#observer.handleUpdate);
    const detail: AppendedPart = { data, timeOffset: this.#offsetSeconds, startsSource: !last, isContinuous };
    this.#video.dispatchEvent(new CustomEvent("vaselka-part", { detail }));
  }

  /** Keeps new parts from the element, which would play them at once. */
  setSuspended(isSuspended: boolean): void {
    this.#writer?.setSuspended(isSuspended);
  }

  findPart(position: Position): BufferedPart | undefined {
    return this.#parts.findLast((part) => comparePositions(part, position) === 0);
  }

  /**
   * presentedTime is that of a frame that the browser has just presented. It is coarser than the element's time, but that is
   * ahead of the picture in a seek, and can be on the wrong side of a skip.
   */
  findDisplayedFrame(presentedTime = this.#video.currentTime): { rung: Rung; date: number } | undefined {
    const [current, presented] = [this.#video.currentTime, presentedTime].map((time) => {
      const part = this.#parts.findLast((part) => part.displayTime <= time + firstTimeSeconds);
      return part && { rung: part.format.rung, date: part.date + 1000 * (time - part.time) };
    });
    return current && presented && Math.abs(current.date - presented.date) > maxDateDifferenceMs ? presented : current;
  }

  #prepareInitSection({ initSection }: Format): Uint8Array<ArrayBuffer> {
    return this.#rotator ? removeRotation(initSection) : initSection;
  }

  #replaceSegment(writer: SourceWriter, sequence: number, format: Format, newData: Uint8Array<ArrayBuffer>): void {
    const replaced = this.#parts.filter((part) => part.sequence === sequence);
    for (const data of [...this.#repeatedData.splice(0), newData]) writer.appendData(data);
    for (const part of replaced) part.format = format;
    writer.runAfterAppends(() => this.#observer.handleReplacement(replaced[0].time));
  }

  /** A removal extends to the next keyframe, so it ends just before one that has been displayed. */
  #trimBackBuffer(writer: SourceWriter): void {
    const { currentTime } = this.#video;
    const index = this.#parts.findLastIndex((part) => part.isIndependent && part.time < currentTime - backBufferSeconds);
    if (index < 1 || this.#parts[index].time - this.#parts[0].time < backBufferSeconds) return;
    writer.removeBefore(this.#parts[index - 1].time);
    this.#parts.splice(0, index);
  }
}
