import { divideDuration, type Duration, millisecond } from "./time.js";

/** A longer lag is an outage or a queue. */
const maxLag = 250 * millisecond;

/** A held request does not measure the round-trip time, so its current value is inferred from the lag of playlists. */
export class RoundTripEstimator {
  minimum: Duration = 0;
  /** meanLag and lastLag include the server delay, because requests wait at a busy edge too. lastLinkLag does not. */
  meanLag: Duration = 0;
  lastLag: Duration = 0;
  lastLinkLag: Duration = 0;

  get current(): Duration {
    return this.minimum + 2 * this.meanLag;
  }

  /** Records the time from a request to its first byte, which is at least one round trip. */
  addResponseTime(elapsed: Duration): void {
    if (!this.minimum || elapsed < this.minimum) this.minimum = Math.max(elapsed, millisecond / 1000);
  }

  addLag(lag: Duration, linkLag: Duration): void {
    this.lastLag = lag;
    this.lastLinkLag = linkLag;
    this.meanLag += divideDuration(Math.min(lag, maxLag) - this.meanLag, 8);
  }
}
