// Parses the response header fields that steer playback.

import { type Duration, millisecond } from "./time.js";

/** It exceeds the upstream delay of any edge that can confirm a playlist. */
const maxUpstreamDelay = 1000 * millisecond;

export function parseTimingMetric(serverTiming: string, name: string): Duration {
  return Number(new RegExp(`(?:^|,)\\s*${name};dur=(\\d+)\\s*(?:,|$)`).exec(serverTiming)?.[1] ?? 0) * millisecond;
}

/** Returns the time from the channel's writer to the edge, which a Server-Timing field gives as "upstream;dur=N", or 0. */
export function parseUpstreamDelay(serverTiming: string): Duration {
  return Math.min(parseTimingMetric(serverTiming, "upstream"), maxUpstreamDelay);
}

/** Returns the time, on the edge's clock, that a Server-Timing field gives as "sent;dur=N" in milliseconds, or 0. */
export function parseSendTime(serverTiming: string): Duration {
  return parseTimingMetric(serverTiming, "sent");
}

/**
 * Returns the bitrate in bit/s that a CMSD-Dynamic field (CTA-5006) gives as "mb", or Infinity. Each server on the
 * path adds a member to the field, and the lowest ceiling counts.
 */
export function parseBitrateCeiling(cmsdDynamic: string): number {
  return Math.min(...Array.from(cmsdDynamic.matchAll(/;\s*mb=(\d+)\s*(?=[,;]|$)/g), ([, kbps]) => 1000 * Number(kbps)));
}
