// Makes a media element follow the Go player's playhead, for which a seek and a restart cost nothing.

import type { MediaBuffer } from "./media-buffer.js";

/** How far the picture may trail the Go player's playhead: one seek, and the way to the screen. */
export const displayDelayMs = 120;
/** Chromium starts, and ends a seek, only with 200 ms of audio ahead. */
export const resumeBufferMs = 260;

/** A smaller lag is made up by speed, because a seek decodes from the last keyframe and interrupts the sound. */
const minSeekLagSeconds = 0.2;
/** A change of speed starts at this lag, and ends at a third of it. */
const lagToleranceSeconds = 0.045;
const [slowRate, fastRateStep] = [0.96, 0.1];
/** How far ahead of the picture a decoder reads. */
const decodeAheadSeconds = 0.4;
/** The element buffers a part from its first audio sample and its first presented frame, which may be this late. */
const maxStartOffsetSeconds = 0.25;

/** Returns the buffered range that contains time, or that begins just after it. */
export function findBufferedRange({ buffered }: HTMLVideoElement, time: number): { start: number; end: number } | undefined {
  for (let index = buffered.length - 1; index >= 0; index--) {
    const [start, end] = [buffered.start(index), buffered.end(index)];
    if (start - maxStartOffsetSeconds <= time && time < end) return { start, end };
  }
}

export class Playhead {
  #video;
  #buffer;
  /** The mean duration of recent seeks, by which the next one aims ahead. */
  #seekSeconds = 0.05;
  #seekStartTime = 0;
  /** A time within the frame on the screen. After a replaced segment, that can be the next keyframe, ahead of currentTime. */
  #presentedTime = 0;

  constructor(video: HTMLVideoElement, buffer: MediaBuffer, signal: AbortSignal) {
    this.#video = video;
    this.#buffer = buffer;
    video.addEventListener("seeked", () => {
      this.#seekSeconds += (Math.min((performance.now() - this.#seekStartTime) / 1000, 0.5) - this.#seekSeconds) / 2;
    }, { signal });
    video.addEventListener("emptied", () => (this.#presentedTime = 0), { signal });
    const observeNextFrame = () => video.requestVideoFrameCallback?.((_, { mediaTime }) => {
      if (signal.aborted) return;
      if (video.readyState > video.HAVE_NOTHING) this.#presentedTime = mediaTime + 0.001;
      observeNextFrame();
    });
    observeNextFrame();
  }

  /** Moves the element towards time, which advances at rate. It never moves it back. */
  follow(time: number, rate: number): void {
    const video = this.#video;
    const { currentTime } = video;
    const range = findBufferedRange(video, Math.max(time, currentTime));
    if (!range) return;
    const [lag, isAcrossHole] = [time - currentTime, currentTime + lagToleranceSeconds < range.start];
    if (video.seeking && !isAcrossHole) return;
    if ((this.#buffer.replacedTime ?? 0) > currentTime + decodeAheadSeconds) this.#buffer.replacedTime = undefined;
    // Each underflow doubles the media that Chromium wants before it resumes by itself, and a seek resets that.
    const hasUnderflowed = video.readyState < video.HAVE_FUTURE_DATA && video.played.length > 0;
    const isReplaced = this.#buffer.replacedTime !== undefined;
    if (lag > minSeekLagSeconds || isAcrossHole || hasUnderflowed || isReplaced) {
      const earliest = Math.max(currentTime, this.#presentedTime, range.start);
      const target = Math.min(Math.max(time + this.#seekSeconds, earliest), range.end - resumeBufferMs / 1000);
      if (target >= earliest && target > time - minSeekLagSeconds / 2) return this.#seekTo(target);
      // This seek cannot wait for more media, because the decoder would meanwhile skip the rest of the segment.
      if (isReplaced) return this.#seekTo(Math.max(target, earliest));
    }
    const tolerance = video.playbackRate === rate ? lagToleranceSeconds : lagToleranceSeconds / 3;
    if (lag > tolerance) rate = rate < 1 ? 1 : rate + fastRateStep;
    if (lag < -tolerance) rate = rate > 1 ? 1 : slowRate;
    if (video.playbackRate !== rate) video.playbackRate = rate;
  }

  #seekTo(time: number): void {
    this.#buffer.replacedTime = undefined;
    this.#seekStartTime = performance.now();
    this.#video.currentTime = time;
  }
}
