// The core counts whole nanoseconds, as Go does, so that both players round alike and take the same decisions.

/** Whole nanoseconds: a time on the monotonic clock, a date after the date origin, or the difference of two. */
export type Duration = number;

export const millisecond: Duration = 1e6;
export const second: Duration = 1e9;

export function toSeconds(duration: Duration): number {
  return Math.trunc(duration / second) + (duration % second) / second;
}

export function fromSeconds(seconds: number): Duration {
  return Math.trunc(seconds * second);
}

export function fromMilliseconds(milliseconds: number): Duration {
  return Math.round(milliseconds * millisecond);
}

export function divideDuration(duration: Duration, divisor: number): Duration {
  return Math.trunc(duration / divisor);
}

/** Nanoseconds since 1970 exceed a safe integer, so dates count from the first one that a session has seen. */
export class DateOrigin {
  #originMs?: number;

  fromUnixMilliseconds(dateMs: number): Duration {
    return (dateMs - (this.#originMs ??= dateMs)) * millisecond;
  }

  toUnixMilliseconds(date: Duration): number {
    return (this.#originMs ?? 0) + date / millisecond;
  }
}
