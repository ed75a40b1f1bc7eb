// Common Media Client Data (CTA-5004) for playlist requests. A query parameter needs no CORS preflight.

import { deadlineMs } from "./cues.js";
import { requestOptions } from "./fetch-driver.js";
import type { Status } from "./status.js";

const reportIntervalMs = 1000;
/** The time after a join in which a missing picture is not yet a missed deal. */
const joinGraceMs = 2000;

export class Reporter {
  #sessionID = crypto.getRandomValues(new BigUint64Array(1))[0].toString(36);
  #reportTime = -Infinity;
  #sampleTime = 0;
  #joinTime = 0;
  /** The viewing time since the last report, and the part of it with a picture within the deadline. */
  #watchedMs = 0;
  #onTimeMs = 0;
  #hasStalled = false;

  restartJoin(): void {
    this.#joinTime = this.#sampleTime = performance.now();
  }

  addSample({ state, latencySeconds = Infinity }: Status): void {
    const now = performance.now();
    const elapsedMs = now - this.#sampleTime;
    this.#sampleTime = now;
    this.#hasStalled ||= state === "buffering";
    if (state === "live" || state === "buffering" || (state === "connecting" && now > this.#joinTime + joinGraceMs)) this.#watchedMs += elapsedMs;
    if (state === "live" && 1000 * latencySeconds <= deadlineMs) this.#onTimeMs += elapsedMs;
  }

  /** Every request to a router has a report, so that a viewer who reaches no edge is counted. */
  fetchPlaylist(url: string, status: Status, signal?: AbortSignal): Promise<Response> {
    const [now, watchedMs, onTimeMs, options] = [performance.now(), this.#watchedMs, this.#onTimeMs, { ...requestOptions, signal }];
    if (!url.includes("/index.m3u8")) {
      if (now < this.#reportTime + reportIntervalMs) return fetch(url, options);
      this.#reportTime = now;
    }
    const roundToHundred = (value: number) => 100 * Math.round(value / 100);
    const members = [
      `bl=${roundToHundred(1000 * status.bufferSeconds)}`,
      status.bitrate && `br=${Math.round(status.bitrate / 1000)}`,
      this.#hasStalled && "bs",
      `com.vaselka-ot=${Math.round(onTimeMs)}`,
      `com.vaselka-wt=${Math.round(watchedMs)}`,
      status.throughput && `mtp=${roundToHundred(status.throughput / 1000)}`,
      `sid="${this.#sessionID}"`,
      status.state === "connecting" && "su",
    ];
    [this.#watchedMs, this.#onTimeMs, this.#hasStalled] = [0, 0, false];
    const query = `${url.includes("?") ? "&" : "?"}CMCD=${encodeURIComponent(members.filter(Boolean).join())}`;
    return fetch(url + query, options).catch((error) => {
      // The report was probably lost, so the next one includes its times.
      this.#watchedMs += watchedMs;
      this.#onTimeMs += onTimeMs;
      throw error;
    });
  }
}
