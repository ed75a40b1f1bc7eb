/** The ratio of usable throughput to bitrate above which a rung is no more likely to last. */
const maxHeadroom = 2;
/** Each segment with a lag over outageLag adds outagePenalty, up to maxPenalty, which decays with the time constant penaltyTime. */
const outageLag = 1.7;
const outagePenalty = 2.4;
const maxPenalty = 8;
const penaltyTime = 60;

/**
 * Postpones a step up until it has paid for its switch. Each rung that the link could carry earns credit for the
 * quality, the square root of the bitrate, that the viewer goes without. The credit is weighted by the rung's headroom,
 * and is lost when the link could not carry the rung.
 */
export class StepUpCredit {
  /** The credit that the next step needs. */
  cost = 0;
  #credits: number[] = [];
  /** Credit is earned 1 + penalty times more slowly. */
  penalty = 0;

  /** It is called once per segment, elapsed seconds after the last call. */
  updatePenalty(lag: number, elapsed: number): void {
    this.penalty *= Math.exp(-elapsed / penaltyTime);
    if (lag > outageLag) this.penalty = Math.min(this.penalty + outagePenalty, maxPenalty);
  }

  /** Adds elapsed seconds on rung, in which the link could have carried safeRung. Reports whether to step up to that. */
  update(bitrates: number[], rung: number, safeRung: number, usableThroughput: number, elapsed: number): boolean {
    let isDue = false;
    this.#credits = bitrates.map((bitrate, candidate) => {
      if (candidate <= rung || candidate > safeRung) return 0;
      const gain = (Math.sqrt(bitrate) - Math.sqrt(bitrates[rung])) / Math.sqrt(bitrates[bitrates.length - 1]);
      const credit = (this.#credits[candidate] ?? 0) + (elapsed * gain * Math.min(maxHeadroom, usableThroughput / bitrate) ** 3) / (1 + this.penalty);
      isDue ||= credit >= this.cost;
      return credit;
    });
    return isDue;
  }
}
