import { type Duration, fromSeconds } from "./time.js";

/** This many connections may race an open one without delay. Each further one waits a second longer. */
const freeRaceCount = 3;
const maxRaceCount = 5;
/** Each new part refills a share of a connection: one per minute, or one per two parts after minTimelyPartCount timely parts. */
const slowRefill = 1 / 300;
const fastRefill = 1 / 2;
const minTimelyPartCount = 10;

/**
 * Limits the connections that reach a server while the active one is still open. An overloaded edge is intermittently
 * silent for all of its viewers, and their handshakes would keep it overloaded.
 */
export class RetryBudget {
  #spentCount = 0;
  #timelyPartCount = 0;

  get isFull(): boolean {
    return this.#spentCount === 0;
  }

  /** The time by which the next race is postponed. */
  get delay(): Duration {
    return fromSeconds(Math.max(0, this.#spentCount + 1 - freeRaceCount));
  }

  spend(): void {
    this.#spentCount = Math.min(this.#spentCount + 1, maxRaceCount);
  }

  /** Follows a refusal, a silence or a slow answer of the active edge. */
  recordFailure(): void {
    this.#timelyPartCount = 0;
  }

  recordPart(): void {
    this.#timelyPartCount++;
    this.#spentCount = Math.max(0, this.#spentCount - (this.#timelyPartCount > minTimelyPartCount ? fastRefill : slowRefill));
  }
}
