import { measureService, type Sample } from "../estimator.js";
import { CongestionLimit } from "./congestion.js";
import { type FetchState, findHighestRung, predictLags, predictPeakLag, predictStartLag, predictTransferTime } from "./prediction.js";
import { Probe } from "./probe.js";
import { SizeShare } from "./size-share.js";
import { StepUpCredit } from "./step-up.js";

/** A rung is entered up to upFactor times the throughput, once it has earned a credit of about switchCost. */
const upFactor = 0.82;
const switchCost = 1.2;
/** A rung above neutralBitrate needs more headroom than upFactor, and one below it less. */
const neutralBitrate = 1.4e6;
const usableExponent = 0.86;
/** This plus two round trips bounds the predicted lag of a segment on any rung but the lowest. */
const maxLag = 0.48;
/** The share of the time to the deadline, less a round trip, that a rung's predicted lag may use. The rest is for a refetch. */
const maxLagShare = 0.4;
/** The mean time without congestion after which a rung just under the limit is left by a probe. */
const probeInterval = 20;
/** A part that lags by less is not abandoned. Most such delays are one retransmission or a short dip. */
const abandonLag = 1.1;
/** The time after which a transfer tells its own rate. */
const minMeasuredTime = 0.2;
/** Keeps the time without decisions, in an outage, from counting as experience of the link. */
const maxElapsed = 1.5;
/** How much faster than real time the buffer must fill after a change of channel. */
const catchUpSpeed = 4;
/** The predicted time to spare below which a segment is not begun. */
const skipMargin = 0.15;
/** It is relative to the lowest rung, and keeps an estimate near zero from skipping everything. */
const minSkipThroughput = 0.3;
/** A source delay shortens the buffer. From shortSourceDelay to longSourceDelay, upFactor and maxLag fall by maxBufferReduction. */
const shortSourceDelay = 0.3;
const longSourceDelay = 0.9;
const maxBufferReduction = 0.7;
/** They fall less if the lowest rung has up to maxCheapBitrate, because a refetch on that is quick. */
const minBufferReduction = 0.17;
const maxCheapBitrate = 150e3;

/** Chooses the highest rung whose parts are predicted to arrive well before their deadline, within a CongestionLimit. */
export class RungSelector {
  #getRandom;
  #limit = new CongestionLimit();
  #stepUp = new StepUpCredit();
  #probe = new Probe();
  #sizes = new SizeShare();
  #hasStarted = false;
  #decisionTime = 0;
  /** The result and the maxRung of the last decision. */
  #rung = 0;
  #maxRung = 0;

  constructor(getRandom: () => number) {
    this.#getRandom = getRandom;
  }

  observeTransfer(sample: Sample): void {
    this.#limit.addLag(sample.playlistLag);
    this.#sizes.addSample(sample);
  }

  /** Returns the bitrates that the rungs are expected to have. */
  scaleBitrates(declared: number[]): number[] {
    return this.#sizes.scaleBitrates(declared, this.#stepUp.penalty);
  }

  /** Returns the rung of the segment that is about to be requested. */
  selectRung(state: FetchState): number {
    const elapsed = Math.min(state.now - this.#decisionTime, maxElapsed);
    if (state.maxRung > this.#maxRung) {
      // Playback starts, or a ceiling has risen. Any congestion so far was probably the edge's, which has ended.
      this.#limit.enterSlowStart();
      this.#stepUp.cost = 0;
    }
    this.#decisionTime = state.now;
    this.#maxRung = state.maxRung;
    if (!this.#hasStarted) {
      this.#hasStarted = true;
      this.#limit.offset = this.#getRandom();
      // The first frame comes soonest on the lowest rung, and the backlog measures the link.
      return 0;
    }
    if (state.precedesJoin && state.lag < state.allowedLag) {
      // After a change of channel the link is known, and this lag is no queue.
      return (this.#rung = Math.min(this.#rung, findHighestRung(state.bitrates, state.throughput / catchUpSpeed)));
    }
    const limit = Math.min(this.#limit.update(state, elapsed), state.maxRung);
    const usableThroughput = Math.min(state.throughput, neutralBitrate * ((upFactor * getBufferFactor(state) * state.throughput) / neutralBitrate) ** usableExponent);
    const rung = findTimelyRung(state, Math.min(limit, state.rung));
    const safeRung = findTimelyRung(state, Math.min(limit, findHighestRung(state.bitrates, usableThroughput)));
    // The cost is random, so that a crowd that stepped down together does not return together.
    if (rung < this.#rung) this.#stepUp.cost = switchCost * (0.5 + this.#getRandom());
    this.#stepUp.updatePenalty(Math.max(state.oldestLag, state.lag), elapsed);
    this.#rung = this.#stepUp.update(state.bitrates, rung, safeRung, usableThroughput, elapsed) ? safeRung : rung;
    const distance = this.#rung !== state.rung || this.#limit.isCongested ? 0 : limit - rung;
    if (this.#probe.update(state, distance, elapsed, probeInterval * (1.5 - this.#limit.offset))) this.#rung++;
    return this.#rung;
  }
}

function getBufferFactor({ maxSourceDelay, bitrates }: FetchState): number {
  const reduction = bitrates[0] <= maxCheapBitrate ? minBufferReduction : maxBufferReduction;
  return 1 - reduction * Math.min(Math.max((maxSourceDelay - shortSourceDelay) / (longSourceDelay - shortSourceDelay), 0), 1);
}

/** Returns the highest rung up to rung whose predicted lag is within maxLag, or the lowest. */
function findTimelyRung(state: FetchState, rung: number): number {
  const { throughput, minRoundTrip, serverDelay } = state;
  // The edge may not have sent the outstanding parts yet.
  const startLag = Math.max(0, state.oldestLag - minRoundTrip - serverDelay, predictStartLag(state, throughput) - serverDelay);
  // A keyframe that exceeds the congestion window waits for round trips, however fast the link is.
  const lagLimit = Math.min(maxLag * getBufferFactor(state) + 2 * minRoundTrip, maxLagShare * (state.allowedLag - minRoundTrip));
  while (rung > 0 && predictPeakLag(state, rung, startLag, throughput) > lagLimit) rung--;
  return rung;
}

/**
 * Reports whether to leave out the rest of the segment, from an overdue part. A segment is begun only if all of it can
 * be on time, because its keyframe costs the most. It is continued while any part can.
 */
export function shouldSkip(state: FetchState): boolean {
  const throughput = Math.max(state.throughput, state.recentThroughput, minSkipThroughput * state.bitrates[0]);
  const [first, last] = predictLags(state, 0, Math.max(predictStartLag(state, throughput), state.lag + state.roundTrip), throughput);
  return state.partIndex === 0 ? last > state.allowedLag - skipMargin : Math.min(first, last) > state.allowedLag;
}

/** Returns the rung on which to finish an overdue part's segment. transfer is its response so far, if it has been requested. */
export function reviseRung(state: FetchState, transfer?: Sample): number {
  if (state.lag < abandonLag) return state.rung;
  let { throughput } = state;
  let startLag = state.lag + state.roundTrip;
  if (transfer) {
    const [bitCount, busyTime] = measureService(transfer);
    if (busyTime > minMeasuredTime) throughput = Math.min(throughput, Math.max(bitCount / busyTime, state.bitrates[0]));
    startLag = state.lag - (8 * transfer.byteCount) / throughput;
  }
  const continuedLag = predictPeakLag(state, state.rung, startLag, throughput);
  if (continuedLag - state.serverDelay < maxLag) return state.rung; // The lag is the edge's, and the link catches up.
  // The parts before this one are needed again, as references.
  const refetchLag = state.lag + state.roundTrip + predictTransferTime(state, 0, 0, state.partIndex, throughput);
  return predictPeakLag(state, 0, refetchLag, throughput) < continuedLag ? 0 : state.rung;
}
