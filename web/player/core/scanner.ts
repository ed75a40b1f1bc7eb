// The syntax that all playlists share. Each function throws a SyntaxError for invalid text.

import type { Duration } from "./time.js";

export type Attributes = Partial<Record<string, string>>;

export function throwSyntaxError(expected: string, found = ""): never {
  throw new SyntaxError(`playlist: expected ${expected}, found "${found.slice(0, 80)}"`);
}

/** Returns each tag with its value, and each URI line with an empty tag. */
export function scanLines(text: string): [tag: string, value: string][] {
  if (!text.startsWith("#EXTM3U")) throwSyntaxError("#EXTM3U", text);
  return Array.from(text.matchAll(/^(?=.)(#[^:\r\n]*)?:?(.*)/gm), ([, tag = "", value]) => [tag, value]);
}

export function parseAttributes(list: string): Attributes {
  const matches = list.matchAll(/([^=]*)=(?:"([^"]*)"|([^,]*)),?/gy);
  return Object.fromEntries(Array.from(matches, ([, name, quoted, unquoted]) => [name, quoted ?? unquoted]));
}

/** The limit keeps a position within the safe integers. */
export function parseCount(text = ""): number {
  return /^\d{1,11}$/.test(text) ? Number(text) : throwSyntaxError("an integer of 1 to 11 digits", text);
}

export function parseSeconds(text = ""): Duration {
  return /^\d{1,5}(\.\d*)?$/.test(text) ? 1000 * Math.round(1e6 * Number(text)) : throwSyntaxError("a duration in seconds", text);
}

/** Returns Unix milliseconds. */
export function parseDate(text = ""): number {
  const date = Date.parse(text);
  return isNaN(date) ? throwSyntaxError("an RFC 3339 date", text) : date;
}
