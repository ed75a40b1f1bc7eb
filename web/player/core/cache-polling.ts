// Recognizes a cache whose waiting requests look for their object again only after pollPeriod, as nginx's do.

import { type Duration, millisecond } from "./time.js";

export const pollPeriod = 500 * millisecond;
/** A CDN is slow if a playlist is this much later than the earliest ones. */
export const maxCDNLag = 250 * millisecond;
/** A cache answers its waiting viewers in turn. A playlist's lag on an idle link counts as server delay up to this. */
export const maxCacheDelay = 100 * millisecond;
/** A playlist may have waited for a poll if it took this long beyond the round trip. */
const [minPollWait, maxPollWait] = [350 * millisecond, 620 * millisecond];
/** A cache polls if over minPollShare of about the last sampleCount playlists did, and were followed by a timely one. */
const minPollShare = 0.05;
const sampleCount = 64;
/** The time without a timely playlist after which the lag is a queue on the link after all. */
const maxStandingLag = 1500 * millisecond;

export class PollDetector {
  isPolling = false;
  #share = 0;
  #lastTimelyTime: Duration = 0;
  #wasPolled = false;

  /** Takes a playlist's lag on the link, and the time for which its request waited beyond the round trip. */
  addPlaylist(now: Duration, lag: Duration, waitTime: Duration): void {
    this.#share -= this.#share / sampleCount;
    if (lag < maxCacheDelay) {
      this.#lastTimelyTime = now;
      if (this.#wasPolled) this.#share += 1 / sampleCount;
    }
    this.#wasPolled = waitTime > minPollWait && waitTime < maxPollWait && lag > maxCDNLag;
    this.isPolling = this.#share > minPollShare && now - this.#lastTimelyTime < maxStandingLag;
  }
}
