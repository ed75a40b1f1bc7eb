// Sets the playback rate and decides when to seek. Times are in seconds.

/** The latency within which the service promises to display a frame. */
export const deadline = 3;

/**
 * The latency is underestimated by the least time that a playlist has spent in queues and on the wire. That is negligible once the
 * link has had minPreciseThroughput, within maxPreciseRoundTrip. From then on, preciseTarget replaces the other targets.
 */
const preciseTarget = 2.9;
const minPreciseThroughput = 1.5e6;
const maxPreciseRoundTrip = 0.15;
const steadyTarget = 2.45;
const unsteadyTarget = 2.8;
/** The age of the media whose segment is played first. A segment starts up to 1 s earlier. */
export const startLatency = steadyTarget - 0.7;
/** Speech tolerates these rates with pitch correction. */
const slowRate = 0.96;
const fastRate = 1.1;
/** The latency error at which a correction starts. It ends within a third of that. */
const maxError = 0.045;
/** How far within the deadline a seek lands, and the buffer that it needs there. */
const seekStep = 0.02;
/** A link is unsteady for holdTime after a part has been unsteadyLag late. */
const unsteadyLag = 0.4;
const holdTime = 180;
/** The time that the buffer takes to fill, in which a low one says nothing about the link. */
const startupTime = 3;
/** The least buffer that playback accepts while the deadline allows more. */
const minBuffer = 1.1;
/** While the newest media lags by over recoveryLag, a seek would cause the next stall. It then waits for up to maxSeekDelay. */
const recoveryLag = 1.2;
const maxSeekDelay = 3;
/** The longest gap in the source that playback crosses without waiting. */
const maxLatencyDrop = 0.7;

/** Describes playback while at least one frame is buffered. */
export interface PlaybackState {
  now: number;
  /** The age of the frame at the playhead. */
  latency: number;
  /** The age of the newest playable frame. */
  bufferEndLatency: number;
  /** The most that bufferEndLatency reaches when every part arrives at its earliest time. */
  minLatency: number;
  /** The playable media ahead of the playhead. */
  buffer: number;
  /** How much later than latency a frame may really be displayed. */
  margin: number;
  /** In bit/s. */
  throughput: number;
  minRoundTrip: number;
  /** The buffer that the renderer needs after a seek. */
  resumeBuffer: number;
  /** The source misses the deadline, and the latencies leave out its delay. */
  isSourceLate: boolean;
  /** The playhead is in the first media after a discontinuity. */
  followsSourceLoss: boolean;
  hasStarted: boolean;
  rate: number;
}

export interface Decision {
  /** 0 keeps waiting for a longer buffer. */
  rate: number;
  /** Moves the playhead forward to the frame of that age. */
  seekLatency?: number;
  /** The time after which decide must be called again. */
  delay?: number;
}

/** Skips late frames once a timely one is buffered and the link has recovered. They are displayed when there is nothing newer. */
export class LatencyController {
  #startTime = 0;
  #holdEndTime = 0;
  /** The last time at which no seek was both needed and possible. */
  #seekDelayStartTime = 0;
  #previousLatency = 0;
  #isLatencyPrecise = false;

  /** Returns how much later the playhead could be without a seek. */
  measureSlack(state: PlaybackState): number {
    return deadline - state.margin - state.latency;
  }

  decide(state: PlaybackState): Decision {
    if (!state.hasStarted) this.#startTime = state.now;
    const isPrecise = (this.#isLatencyPrecise ||= state.throughput > minPreciseThroughput && state.minRoundTrip < maxPreciseRoundTrip);
    const lag = state.bufferEndLatency - state.minLatency;
    const isLagging = lag > unsteadyLag;
    if (isLagging && state.now > this.#startTime + startupTime) this.#holdEndTime = state.now + holdTime;
    const maxLatency = deadline - state.margin;
    const isLate = state.latency > maxLatency;
    if (!isLate || state.bufferEndLatency >= maxLatency - seekStep - Math.max(seekStep, state.resumeBuffer)) {
      this.#seekDelayStartTime = state.now;
    } else if (!isPrecise || lag < recoveryLag || state.now > this.#seekDelayStartTime + maxSeekDelay) {
      return { rate: 1, seekLatency: maxLatency - seekStep };
    }
    const maxTarget = Math.max((isPrecise ? preciseTarget : unsteadyTarget) - state.margin, state.minLatency + state.resumeBuffer);
    const target = Math.min(maxTarget, Math.max(isPrecise ? preciseTarget : steadyTarget, state.minLatency + minBuffer));
    const delay = findResumeLatency(state, target, this.#previousLatency) - state.latency;
    this.#previousLatency = state.latency;
    if (delay > maxError && state.buffer < target) return { rate: 0, delay };
    // The buffer is draining.
    if (isPrecise && isLagging && (isLate || state.latency < maxLatency - seekStep)) return { rate: slowRate };
    const excess = state.latency - (state.now < this.#holdEndTime ? maxTarget : target);
    const tolerance = state.rate === 1 ? maxError : maxError / 3;
    if (excess < -tolerance) return { rate: slowRate };
    return { rate: excess > tolerance && !isLagging ? fastRate : 1 };
  }
}

/**
 * Returns the latency under which playback waits. The media that follows a gap is newer than the target, and a slow
 * rate would take a minute to restore the buffer. After a skip on the viewer's own link, waiting costs more stall time than
 * it saves.
 */
function findResumeLatency(state: PlaybackState, target: number, previousLatency: number): number {
  if (state.hasStarted && !state.followsSourceLoss && !state.isSourceLate) return -Infinity;
  if (state.hasStarted && !state.rate) return target;
  // A source that falls further behind causes fewer stalls if each empties the buffer.
  if (state.rate && state.isSourceLate) return -Infinity;
  const minLatency = Math.min(startLatency, target - 2 * maxError, state.minLatency + minBuffer);
  return state.hasStarted ? Math.max(minLatency, Math.min(previousLatency, target) - maxLatencyDrop) : minLatency;
}
