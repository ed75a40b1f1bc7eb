import type { Sample } from "../estimator.js";

/** The weights of one part in the two moving averages. A scene counts as calm after ten seconds, and as busy after one. */
const slowShareWeight = 0.02;
const fastShareWeight = 0.15;
/** A rung is taken to need shareHeadroom times its recent bitrate, and at least minShare of the declared one. */
const shareHeadroom = 1.3;
const minShare = 0.4;

/** Follows the share of their declared bitrates that the rungs use. One scene gives all but the lowest about the same share. */
export class SizeShare {
  #slowUnused = 0;
  #fastUnused = 0;

  addSample(sample: Sample): void {
    if (!sample.declaredByteCount) return;
    const unused = 1 - sample.byteCount / sample.declaredByteCount;
    this.#slowUnused += slowShareWeight * (unused - this.#slowUnused);
    this.#fastUnused += fastShareWeight * (unused - this.#fastUnused);
  }

  /** Returns the expected bitrates. A link with recent outages, and so with a penalty, keeps the unused share as its margin. */
  scaleBitrates(declared: number[], penalty: number): number[] {
    const share = Math.min(Math.max(shareHeadroom * (1 - Math.min(this.#slowUnused, this.#fastUnused)), minShare) + penalty, 1);
    return declared.map((bitrate) => Math.max(share * bitrate, declared[0]));
  }
}
