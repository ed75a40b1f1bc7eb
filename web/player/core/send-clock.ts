import { divideDuration, type Duration, millisecond } from "./time.js";

/** A longer server delay counts as congestion, because a full socket buffer delays the edge's send time too. */
export const maxServerDelay = 300 * millisecond;
/** The number of playlists over which the mean server delay decays. */
const meanSampleCount = 16;
/** It is applied at each playlist, and halves the peak server delay in 14 s. */
const peakDelayDecay = 0.99;
/** A playlist that arrives this soon after a media byte has waited behind that byte. */
export const maxBackToBackTime = 10 * millisecond;

/**
 * Divides a playlist's lag into the server delay, before the edge sent it, and the lag on the viewer's link. Only the
 * second can be a queue that a lower bitrate would shorten.
 */
export class SendClock {
  #connection = 0;
  /** The arrival time minus the send time of a playlist that meets no queue. */
  #offset: Duration = 0;
  /** The least such difference on the connection. Unlike the offset it owes nothing to the live clock, which it can therefore correct. */
  #minSample: Duration = 0;
  /** That of the newest playlist. */
  serverDelay: Duration = 0;
  peakServerDelay: Duration = 0;
  meanServerDelay: Duration = 0;

  /** Returns the time at which a playlist that arrived at now would have arrived on an idle link. */
  removeQueueingDelay(now: Duration, connection: number, sendTime: Duration): Duration {
    return sendTime && connection === this.#connection ? Math.min(now, sendTime + this.#minSample) : now;
  }

  /** Returns the share of lag that is due to the link, for a playlist that arrived at now, idleTime after a media byte. */
  measureLinkLag(now: Duration, connection: number, sendTime: Duration, lag: Duration, idleTime: Duration): Duration {
    let linkLag = lag;
    if (sendTime) {
      const sample = now - sendTime;
      // Another edge has another clock.
      if (connection !== this.#connection) [this.#offset, this.#minSample] = [sample - lag, sample];
      this.#minSample = Math.min(this.#minSample, sample);
      this.#connection = connection;
      // linkLag is between 0 and lag. Keeping it there also follows the drift and the steps of either clock.
      this.#offset = Math.min(Math.max(this.#offset, sample - lag), sample);
      linkLag = Math.max(sample - this.#offset, lag - maxServerDelay);
    }
    const previousDelay = this.serverDelay;
    this.serverDelay = lag - linkLag;
    this.peakServerDelay = Math.max(this.serverDelay, Math.trunc(peakDelayDecay * this.peakServerDelay));
    this.meanServerDelay += divideDuration(this.serverDelay - this.meanServerDelay, meanSampleCount);
    if (idleTime > maxBackToBackTime || previousDelay <= this.serverDelay) return linkLag;
    // The previous part left the edge later, so it occupied the link for that much longer.
    return Math.max(0, linkLag - (previousDelay - this.serverDelay));
  }
}
