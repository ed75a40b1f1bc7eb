// The captions of one media source, by the element's time. It has no I/O.

import { readTiming } from "../player/boxes.js";
import type { AppendedPart } from "../player/media-buffer.js";
import { readCaptionData, readTimedText, type TimedText } from "./caption-boxes.js";
import { CaptionDecoder } from "./caption-decoder.js";

/** An embedded caption that nothing changes or erases disappears after this time. */
const maxIdleSeconds = 16;
/** Browsers round a frame's time. */
const roundingSeconds = 0.001;

export class CaptionTrack {
  /** The source has had a caption. */
  hasCaptions = false;

  /** What is still to happen, in order of time. CEA-608 is a stream of commands, so it is decoded as its pictures are displayed. */
  #changes: { time: number; applyChange: () => void }[] = [];
  #time = -Infinity;
  #decoder = new CaptionDecoder();
  #embedded = { text: "", endTime: 0 };
  /** It is keyed by ID, in the order of the starts. */
  #timedText = new Map<number, Pick<TimedText, "text" | "endTime">>();

  addPart({ data, timeOffset, isContinuous }: AppendedPart): void {
    const { decodeTime } = readTiming(data);
    if (!isContinuous) this.#addReset(decodeTime + timeOffset);
    for (const { id, time, endTime, text } of readTimedText(data)) {
      this.#addChange(Math.max(time, decodeTime) + timeOffset, () => this.#timedText.set(id, { text, endTime: endTime + timeOffset }));
    }
    for (const { time, bytes } of readCaptionData(data)) {
      this.#addChange(time + timeOffset, () => (this.#embedded = { text: this.#decoder.decodePairs(bytes), endTime: time + timeOffset + maxIdleSeconds }));
    }
  }

  /** Returns the captions of the frame at time, oldest first. Time never goes back. */
  advanceTo(time: number): string[] {
    this.#time = Math.max(this.#time, time + roundingSeconds);
    while (this.#changes[0]?.time <= this.#time) this.#changes.shift()!.applyChange();
    for (const [id, { endTime }] of this.#timedText) if (endTime <= this.#time) this.#timedText.delete(id);
    const texts = [this.#embedded, ...this.#timedText.values()].filter(({ text, endTime }) => text && endTime > this.#time).map(({ text }) => text);
    this.hasCaptions ||= texts.length > 0;
    return texts;
  }

  #addReset(time: number): void {
    this.#changes = this.#changes.filter((change) => change.time < time);
    this.#addChange(time, () => ([this.#decoder, this.#embedded.text, this.#timedText] = [new CaptionDecoder(), "", new Map()]));
  }

  #addChange(time: number, applyChange: () => void): void {
    this.#changes.splice(this.#changes.findLastIndex((change) => change.time <= time) + 1, 0, { time, applyChange });
  }
}
