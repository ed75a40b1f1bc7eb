// An edge's answer that describes only the part after the player's playlist, as in internal/media/hls.

import { buildPlaylist, type Playlist } from "./playlist.js";
import { buildPosition, type Position } from "./position.js";
import { parseAttributes, parseCount, parseDate, parseSeconds, throwSyntaxError } from "./scanner.js";
import type { DateOrigin, Duration } from "./time.js";

const prefix = "#EXTM3U\n#EXT-X-VASELKA-NEXT-PART:";

export interface NextPart {
  position: Position;
  duration: Duration;
  /** The date of the segment in Unix milliseconds, if the part starts one. It is then independent. */
  date?: number;
  /** It is 0 unless the part completes its segment. */
  segmentDuration: Duration;
  /** It is 0 unless it has changed. */
  sourceDelay: Duration;
}

/** Returns undefined for a whole playlist. */
export function parseNextPart(text: string): NextPart | undefined {
  if (!text.startsWith(prefix)) return undefined;
  const { MSN, PART, DURATION, DATE = "", SEGMENT = "0", "SOURCE-DELAY": sourceDelay = "0" } = parseAttributes(text.slice(prefix.length).trim());
  const [partIndex, duration] = [parseCount(PART), parseSeconds(DURATION)];
  if (!duration) throwSyntaxError("a DURATION above 0", text);
  const date = partIndex ? undefined : parseDate(DATE);
  return { position: buildPosition(parseCount(MSN), partIndex), duration, date, segmentDuration: parseSeconds(SEGMENT), sourceDelay: parseSeconds(sourceDelay) };
}

/** Returns playlist itself if the result is invalid. */
export function appendNextPart(playlist: Playlist, { duration, date, segmentDuration, sourceDelay }: NextPart, dateOrigin: DateOrigin): Playlist {
  const segments = [...playlist.segments];
  const { sequence, discontinuityCount, mapURI } = segments.at(-1)!;
  const last = date === undefined ? segments.pop()! : { sequence: sequence + 1, discontinuityCount, mapURI, date, duration: 0, isGap: false, parts: [] };
  const parts = [...last.parts, { duration, isIndependent: date !== undefined, isGap: false }];
  const segment = { ...last, parts, duration: segmentDuration || last.duration + duration, isComplete: segmentDuration > 0 };
  try {
    return buildPlaylist({ ...playlist, segments: [...segments, segment], sourceDelay: sourceDelay || playlist.sourceDelay }, dateOrigin);
  } catch {
    return playlist;
  }
}
