// The captions of one media source, by the element's time. It has no I/O.

import { readTiming } from "../player/boxes.js";
import type { AppendedPart } from "../player/media-buffer.js";
import { readCaptionData } from "./caption-boxes.js";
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

  addPart({ data, timeOffset, isContinuous }: AppendedPart): void {
    if (!isContinuous) this.#addReset(readTiming(data).decodeTime + timeOffset);
    for (const { time, bytes } of readCaptionData(data)) {
      this.#addChange(time + timeOffset, () => (this.#embedded = { text: this.#decoder.decodePairs(bytes), endTime: time + timeOffset + maxIdleSeconds }));
    }
  }

  /** Returns the captions of the frame at time, oldest first. Time never goes back. */
  advanceTo(time: number): string[] {
    this.#time = Math.max(this.#time, time + roundingSeconds);
    while (this.#changes[0]?.time <= this.#time) this.#changes.shift()!.applyChange();
    const texts = [this.#embedded].filter(({ text, endTime }) => text && endTime > this.#time).map(({ text }) => text);
    this.hasCaptions ||= texts.length > 0;
    return texts;
  }

  #addReset(time: number): void {
    this.#changes = this.#changes.filter((change) => change.time < time);
    this.#addChange(time, () => ([this.#decoder, this.#embedded.text] = [new CaptionDecoder(), ""]));
  }

  #addChange(time: number, applyChange: () => void): void {
    this.#changes.splice(this.#changes.findLastIndex((change) => change.time <= time) + 1, 0, { time, applyChange });
  }
}
