// Common Media Client Data (CTA-5004) for media playlist requests. A query parameter needs no CORS preflight.

import { deadlineMs } from "./cues.js";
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

  /** Returns url, with a report if one is due. */
  addReport(url: string, status: Status): string {
    const now = performance.now();
    if (now < this.#reportTime + reportIntervalMs) return url;
    const roundToHundred = (value: number) => 100 * Math.round(value / 100);
    const members = [
      `bl=${roundToHundred(1000 * status.bufferSeconds)}`,
      status.bitrate && `br=${Math.round(status.bitrate / 1000)}`,
      this.#hasStalled && "bs",
      `com.vaselka-ot=${Math.round(this.#onTimeMs)}`,
      `com.vaselka-wt=${Math.round(this.#watchedMs)}`,
      status.throughput && `mtp=${roundToHundred(status.throughput / 1000)}`,
      `sid="${this.#sessionID}"`,
      status.state === "connecting" && "su",
    ];
    [this.#reportTime, this.#watchedMs, this.#onTimeMs, this.#hasStalled] = [now, 0, 0, false];
    return `${url}${url.includes("?") ? "&" : "?"}CMCD=${encodeURIComponent(members.filter(Boolean).join())}`;
  }
}
