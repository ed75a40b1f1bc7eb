import { divideDuration, type Duration, millisecond } from "./time.js";

/** A longer lag is an outage or a queue. */
const maxLag = 250 * millisecond;

/** A held request does not measure the round-trip time, so its current value is inferred from the lag of playlists. */
export class RoundTripEstimator {
  minimum: Duration = 0;
  /** It is false while minimum is the router's, which may be much nearer than the edge. */
  #hasEdgeSample = false;
  /** meanLag and lastLag include the server delay, because requests wait at a busy edge too. lastLinkLag does not. */
  meanLag: Duration = 0;
  lastLag: Duration = 0;
  lastLinkLag: Duration = 0;

  get current(): Duration {
    return this.minimum + 2 * this.meanLag;
  }

  /** Records the time from a request to its first byte, which is at least one round trip. */
  addResponseTime(elapsed: Duration, isFromEdge: boolean): void {
    if (this.#hasEdgeSample && !(isFromEdge && elapsed < this.minimum)) return;
    this.minimum = elapsed;
    this.#hasEdgeSample = isFromEdge;
  }

  addLag(lag: Duration, linkLag: Duration): void {
    this.lastLag = lag;
    this.lastLinkLag = linkLag;
    this.meanLag += divideDuration(Math.min(lag, maxLag) - this.meanLag, 8);
  }
}
