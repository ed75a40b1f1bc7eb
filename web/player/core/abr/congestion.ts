import type { FetchState } from "./prediction.js";

/** Keeps an outage from outweighing the other samples of its segment. */
const maxSampleLag = 0.33;
/** The level starts here and rises by startIncreaseRate until the first congestion, as in TCP's slow start. */
const startLevel = 2;
const startIncreaseRate = 1;
/** Congestion is the mean lag of a segment's playlists beyond this. */
const onsetLag = 0.02;
/** Levels are in rungs, and their rates in rungs per second. */
const increaseRate = 0.055;
/** The level falls by this times the congestion at the top rung, and 2^decreaseExponent times less for each rung below. */
const decreaseGain = 4;
const decreaseExponent = 1.25;
/** How far the level must fall below the point at which the limit rose. */
const hysteresis = 0.4;

/**
 * Bounds the rung so that players who share a link converge on a fair and steady load. Each integrates the lateness of
 * playlists into a continuous level, and rounds that with its own fixed random offset.
 */
export class CongestionLimit {
  /** Uniform in [0, 1). */
  offset = 0;
  /** Describes the last segment. */
  isCongested = false;
  #level = 0;
  #limit = 0;
  #hasCongested = false;
  #lagSum = 0;
  #sampleCount = 0;

  enterSlowStart(): void {
    this.#level = Math.max(this.#level, startLevel);
    this.#hasCongested = false;
  }

  addLag(lag: number): void {
    this.#lagSum += Math.min(lag, maxSampleLag);
    this.#sampleCount++;
  }

  /** It is called once per segment, elapsed seconds after the last call. Returns the highest rung that is allowed. */
  update(state: FetchState, elapsed: number): number {
    const topLevel = state.bitrates.length - 1;
    let meanLag = this.#lagSum / Math.max(1, this.#sampleCount);
    this.#lagSum = this.#sampleCount = 0;
    // In slow start, playlists wait behind our own parts until the sender's congestion window has grown.
    if (!this.#hasCongested && this.#level < topLevel) meanLag -= state.minRoundTrip;
    const congestion = Math.max(0, meanLag - onsetLag);
    this.isCongested = congestion > 0;
    this.#hasCongested ||= this.isCongested;
    const decreaseRate = congestion * decreaseGain * 2 ** (decreaseExponent * (this.#level - topLevel));
    const rate = this.#hasCongested ? increaseRate - decreaseRate : startIncreaseRate;
    this.#level = Math.min(Math.max(this.#level + elapsed * rate, 0), topLevel);
    const rounded = this.#level + this.offset;
    return (this.#limit = Math.min(Math.max(this.#limit, Math.trunc(rounded)), Math.trunc(rounded + hysteresis)));
  }
}
