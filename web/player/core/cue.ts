import { deadline } from "./latency.js";
import { parseAttributes, parseDate, parseSeconds } from "./scanner.js";
import { millisecond } from "./time.js";

/** One revision of a cue. Dates are in Unix milliseconds. */
export interface ListedCue {
  id: string;
  /** The start of revision 1. */
  firstStartDate: number;
  startDate: number;
  plannedEndDate: number;
  /** It equals plannedEndDate unless endReason is set. */
  endDate: number;
  endReason: string;
  /** Names are in lower case. */
  attributes: Record<string, string>;
}

const defaultDuration = "20s";
const unitMilliseconds: Record<string, number> = { h: 3600e3, m: 60e3, s: 1e3, ms: 1, us: 1e-3, µs: 1e-3, μs: 1e-3, ns: 1e-6 };

/** Returns the milliseconds in a number of seconds, or in a duration with units such as "1m30s". */
function parseTotalDuration(text: string): number {
  const terms = [...text.toLowerCase().matchAll(/([\d.]+)(\p{L}+)/gu)];
  return Math.round(1000 * Number(text) || terms.reduce((sum, [, count, unit]) => sum + Number(count) * unitMilliseconds[unit], 0));
}

/** Reverses percent-encoding. Bytes that are not UTF-8 become U+FFFD, where decodeURIComponent would throw. */
function decodeText(text: string): string {
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  return text.replace(/(%[\da-f]{2})+/gi, (run) => decoder.decode(Uint8Array.from(run.slice(1).split("%"), (digits) => parseInt(digits, 16))));
}

/**
 * Returns listed, preceded by the revisions of known that the playlist has dropped and that a picture within the deadline can
 * still need. Each lasts until the next retained one, so it stands for those that no playlist has brought. knownAgeMs is the
 * media time between the two playlists, and bounds how long a missed revision goes unnoticed.
 */
export function retainRevisions(known: ListedCue[], listed: ListedCue[], knownAgeMs: number): ListedCue[] {
  if (knownAgeMs > 1000 * deadline) return listed;
  return known.reduceRight((retained, cue) => {
    const later = retained.filter(({ id, firstStartDate }) => id === cue.id && firstStartDate === cue.firstStartDate);
    const endDate = later[0]?.startDate;
    const isNeeded = endDate > cue.startDate && later.every(({ startDate }) => startDate - endDate <= 1000 * deadline);
    return isNeeded ? [{ ...cue, endDate, endReason: "updated" }, ...retained] : retained;
  }, listed);
}

/** Parses the attribute list of an EXT-X-DATERANGE tag. */
export function parseCue(list: string): ListedCue {
  const { ID: id = "", "X-END-REASON": endReason = "", ...fields } = parseAttributes(list);
  const attributes: Record<string, string> = {};
  for (const [name, value = ""] of Object.entries(fields)) {
    if (name.startsWith("X-")) attributes[name.slice(2).toLowerCase()] = decodeText(value);
  }
  const startDate = parseDate(fields["START-DATE"]);
  const plannedEndDate = startDate + parseSeconds(fields["PLANNED-DURATION"] ?? "0") / millisecond;
  return {
    id: decodeText(id.split("#")[0]),
    firstStartDate: plannedEndDate - parseTotalDuration(attributes.duration ?? defaultDuration),
    startDate,
    plannedEndDate,
    endDate: fields["END-DATE"] ? parseDate(fields["END-DATE"]) : plannedEndDate,
    endReason,
    attributes,
  };
}
