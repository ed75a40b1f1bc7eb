// Common Media Client Data (CTA-5004) for playlist requests. A query parameter needs no CORS preflight.

import { deadlineMs } from "./cues.js";
import { isCDNPath } from "./core/pathway.js";
import { type Fetch, requestOptions } from "./socket-pool.js";
import type { Status } from "./status.js";

const reportIntervalMs = 1000;
/** An edge closes a connection with `short-idle=1` that has been idle for this time. */
const idleConnectionTimeoutMs = 5000;
const maxUnreportedMs = 60000;
/** The time after a join in which a missing picture is not yet a missed deal. */
const joinGraceMs = 2000;

function addParameter(url: string, parameter: string): string {
  return `${url}${url.includes("?") ? "&" : "?"}${parameter}`;
}

/** Omits the members that are falsy. */
function addMembers(url: string, members: unknown[]): string {
  return addParameter(url, `CMCD=${encodeURIComponent(members.filter(Boolean).join())}`);
}

export class Reporter {
  #sessionID = crypto.getRandomValues(new BigUint64Array(1))[0].toString(36);
  #reportTime = -Infinity;
  #sampleTime = 0;
  #joinTime = 0;
  /** The edge that last received times, and when. */
  #lastEdgeReport = { origin: "", time: -Infinity };
  /** The unreported viewing time with a picture within the deadline, and without one. */
  #onTimeMs = 0;
  #missedMs = 0;
  #hasStalled = false;
  #answeringServer = "";
  /** The newest sample. */
  #status?: Status;

  /** Forgets the times of the previous channel. */
  clearTimes(): void {
    this.#onTimeMs = this.#missedMs = 0;
  }

  restartJoin(status: Status): void {
    this.#status = status;
    this.#joinTime = this.#sampleTime = performance.now();
  }

  addSample(status: Status): void {
    const [{ state, latencySeconds = Infinity }, now] = [status, performance.now()];
    const elapsedMs = now - this.#sampleTime;
    [this.#status, this.#sampleTime] = [status, now];
    // A browser's own client may not tell the frame's date, and then the time counts neither way.
    if (state === "live" && latencySeconds === Infinity) return;
    this.#hasStalled ||= state === "buffering";
    if (!(state === "live" || state === "buffering" || (state === "connecting" && now > this.#joinTime + joinGraceMs))) return;
    if (state === "live" && 1000 * latencySeconds <= deadlineMs) this.#onTimeMs += elapsedMs;
    else this.#missedMs = Math.min(this.#missedMs + elapsedMs, maxUnreportedMs);
  }

  /**
   * A request without an answer may still have arrived, so its times are never sent again. They go only to the server that
   * answered last, unless a request has followed, and so an outage is reported once, when it is over.
   */
  async fetchPlaylist(url: string, signal: AbortSignal, isPrefetch: boolean, isRouter: boolean, sendRequest: Fetch = fetch): Promise<Response> {
    const [{ origin }, options] = [new URL(url), { ...requestOptions, signal }];
    if (isCDNPath(url)) {
      // Any other request must equal those of the other viewers. The edge limits no time of a report, so all of it goes at once.
      return sendRequest(url.includes("&report=") ? this.#addReport(url, true, true) : url, options);
    }
    // The edge then closes an idle socket, which the browser would reuse in an outage and leave in TCP's backoff.
    if (!isRouter) url = addParameter(url, "short-idle=1");
    if (isPrefetch) return sendRequest(this.#addSessionID(url), options);
    const includesTimes = origin === this.#answeringServer;
    if (includesTimes) this.#answeringServer = "";
    const response = await sendRequest(this.#addReport(url, isRouter, includesTimes), options);
    this.#answeringServer = origin;
    return response;
  }

  /** Reports once per interval to an edge. A request that isRare always gets a report, so that a router counts viewers who reach no edge. */
  #addReport(url: string, isRare: boolean, includesTimes: boolean): string {
    const [now, status] = [performance.now(), this.#status];
    if (!status || (!isRare && now < this.#reportTime + reportIntervalMs)) return this.#addSessionID(url);
    if (!isRare) this.#reportTime = now;
    const [onTimeMs, missedMs] = includesTimes ? this.#takeTimes(new URL(url).origin, isRare, now) : [0, 0];
    const roundToHundred = (value: number) => 100 * Math.round(value / 100);
    const members = [
      `bl=${roundToHundred(1000 * status.bufferSeconds)}`,
      status.bitrate && `br=${Math.round(status.bitrate / 1000)}`,
      this.#hasStalled && "bs",
      `com.vaselka-ot=${Math.round(onTimeMs)}`,
      `com.vaselka-wt=${Math.round(onTimeMs + missedMs)}`,
      status.throughput && `mtp=${roundToHundred(status.throughput / 1000)}`,
      `sid="${this.#sessionID}"`,
      status.state === "connecting" && "su",
    ];
    this.#hasStalled = false;
    return addMembers(url, members);
  }

  /**
   * An edge counts no more time than a connection has lasted, and after an outage a player soon leaves the backup again. So a
   * report to an edge has only as much missed time as has passed since the previous one, and the rest follows in later reports.
   */
  #takeTimes(origin: string, isRare: boolean, now: number): [onTimeMs: number, missedMs: number] {
    let missedMs = this.#missedMs;
    if (!isRare) {
      const elapsedMs = now - this.#lastEdgeReport.time;
      const isSameConnection = origin === this.#lastEdgeReport.origin && elapsedMs < idleConnectionTimeoutMs;
      missedMs = isSameConnection ? Math.min(missedMs, elapsedMs) : 0;
      this.#lastEdgeReport = { origin, time: now };
    }
    const onTimeMs = this.#onTimeMs;
    [this.#onTimeMs, this.#missedMs] = [0, this.#missedMs - missedMs];
    return [onTimeMs, missedMs];
  }

  /** Without TLS a browser uses several connections, which only the session ID makes one viewer. */
  #addSessionID(url: string): string {
    return url.startsWith("http:") ? addMembers(url, [`sid="${this.#sessionID}"`]) : url;
  }
}
