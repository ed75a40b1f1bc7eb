import { findPart, type Part, type Playlist } from "./playlist.js";
import type { Position } from "./position.js";
import { type Duration, millisecond, second } from "./time.js";

/** The period after which the clock may move its offset later. */
const clockWindow = 10 * second;
/** Follows a difference of 500 ppm between the encoder's clock and the device's. */
const driftDivisor = 2000;
/** A window of at least this many playlists, each later than maxSteadyLag, shows that the source itself is slower. */
const minSteadySampleCount = 25;
const maxSteadyLag = 500 * millisecond;

/**
 * Maps program dates to the monotonic clock, using only the arrival times of playlists. The least delay ever seen
 * between a part's date and its arrival is the path without queueing, and any excess is lag.
 */
export class LiveClock {
  /** The earliest arrival time of a part minus the date of its end. */
  #offset: Duration = 0;
  /** The share of the offset that the playlist attributes to the time from capture to ingest. */
  sourceDelay: Duration = 0;
  /**
   * The share that edges have attributed to the time from the writer to themselves, and that no sample has removed. Behind a
   * CDN, successive playlists come from edges with different delays.
   */
  #upstreamShare: Duration = 0;
  /** It counts towards the latency. It is the largest recently reported delay, but at most #upstreamShare. */
  upstreamDelay: Duration = 0;
  #upstreamExpiryTime: Duration = 0;
  /** How much too late the offset may still be. The first playlist's newest part is up to one part old, and each sample halves that. */
  joinError: Duration = 0;
  /** A discontinuity may change the encoder's clock, so parts before epochStart keep previousOffset. */
  epochStart: Position = 0;
  #previousOffset: Duration = 0;
  /** The offset has taken in a lag, part of which may be a longer round trip. */
  needsRoundTrip = false;
  /** It is false while the offset rests on gaps alone, whose times are less exact. */
  #hasMediaSample = false;
  /** That of the previous sample. */
  #lastPart?: Part;
  #windowEnd: Duration = 0;
  #windowMinLag: Duration = 0;
  #windowSampleCount = 0;

  /** Records that playlist, which lists a new part, arrived at now from an edge that is reportedDelay from the writer. Returns that part's lag. */
  addSample(now: Duration, playlist: Playlist, reportedDelay: Duration): Duration {
    this.#followUpstreamDelay(now, reportedDelay);
    const last = playlist.lastPart;
    const sample = now - last.date - last.duration;
    this.joinError = this.#lastPart ? Math.trunc(this.joinError / 2) : playlist.partTarget;
    if (last.timeline !== this.#lastPart?.timeline || last.discontinuityCount !== this.#lastPart.discontinuityCount) {
      this.#startEpoch(now, sample, playlist);
    } else {
      this.#followSourceDelay(playlist);
      this.#followCorrection(sample, playlist, this.#lastPart);
    }
    this.#lastPart = last;
    if (!this.#hasMediaSample) this.#offset = last.isGap ? Math.min(this.#offset, sample) : sample;
    // A gap is published at a deadline, not when its media would have been.
    if (last.isGap) return 0;
    this.#hasMediaSample = true;
    this.#upstreamShare = Math.max(reportedDelay, this.#upstreamShare - Math.max(0, this.#offset - sample));
    this.#setUpstreamDelay(Math.min(this.upstreamDelay, this.#upstreamShare));
    this.#offset = Math.min(this.#offset, sample);
    this.#windowMinLag = Math.min(this.#windowMinLag, sample - this.#offset);
    this.#windowSampleCount++;
    if (now >= this.#windowEnd) {
      const isSourceSlower = this.#windowSampleCount >= minSteadySampleCount && this.#windowMinLag >= maxSteadyLag;
      this.needsRoundTrip ||= isSourceSlower;
      this.#offset += isSourceSlower ? this.#windowMinLag : Math.min(this.#windowMinLag, clockWindow / driftDivisor);
      this.#startWindow(now);
    }
    return sample - this.#offset;
  }

  /**
   * Moves the arrival times later by any excess of delay over #upstreamShare. Earlier ones need a sample, because the edge
   * may only have corrected an overestimate, and an offset that is too small would pass for a queue.
   */
  #followUpstreamDelay(now: Duration, delay: Duration): void {
    this.#offset += Math.max(0, delay - this.#upstreamShare);
    this.#upstreamShare = Math.max(delay, this.#upstreamShare);
    if (delay < this.upstreamDelay && now < this.#upstreamExpiryTime) return;
    this.#setUpstreamDelay(delay);
    this.#upstreamExpiryTime = now + clockWindow;
  }

  /** Leaves the capture times of the previous epoch as they are. */
  #setUpstreamDelay(delay: Duration): void {
    this.#previousOffset += delay - this.upstreamDelay;
    this.upstreamDelay = delay;
  }

  /** Returns the time at which the part's first byte arrives if it is requested in advance and meets no queue. */
  getEarliestArrival(part: Part): Duration {
    return part.date + part.duration + (part.position < this.epochStart ? this.#previousOffset : this.#offset);
  }

  /** Returns the end date of the newest media that could have arrived by now. */
  getLiveDate(now: Duration): Duration {
    return now - this.#offset;
  }

  /** Moves the arrival times with the source delay, which leaves the capture times as they are. */
  #followSourceDelay({ sourceDelay }: Playlist): void {
    this.#offset += sourceDelay - this.sourceDelay;
    this.#previousOffset += sourceDelay - this.sourceDelay;
    this.sourceDelay = sourceDelay;
  }

  /** If a date steps back without a discontinuity, the earlier dates were too recent, and the offset may be too small by as much. */
  #followCorrection(sample: Duration, playlist: Playlist, previous: Part): void {
    const next = findPart(playlist, previous.position + 1);
    const step = previous.date + previous.duration - next.date;
    if (step > 0) this.#offset = Math.min(this.#offset + step, Math.max(this.#offset, sample));
    if (step <= playlist.partTarget / 2) return;
    this.epochStart = next.position;
    this.#previousOffset = this.#offset - step;
  }

  #startEpoch(now: Duration, sample: Duration, playlist: Playlist): void {
    const last = playlist.lastPart;
    this.#previousOffset = this.#offset;
    this.#followSourceDelay(playlist);
    if (!this.#lastPart || sample - this.#offset > maxSteadyLag) [this.#offset, this.needsRoundTrip] = [sample, this.#lastPart !== undefined];
    if (this.#lastPart) this.epochStart = playlist.parts.find((part) => part.discontinuityCount === last.discontinuityCount)!.position;
    this.#startWindow(now);
  }

  #startWindow(now: Duration): void {
    this.#windowEnd = now + clockWindow;
    this.#windowMinLag = Infinity;
    this.#windowSampleCount = 0;
  }
}
