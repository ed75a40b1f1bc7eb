// Parses media playlists, as internal/media/hls does. Unknown tags are ignored.

import { type ListedCue, parseCue } from "./cue.js";
import { parseAttributes, parseCount, parseDate, parseSeconds, scanLines, throwSyntaxError } from "./scanner.js";
import { type Duration, millisecond, second } from "./time.js";

export interface ListedPart {
  duration: Duration;
  isIndependent: boolean;
  isGap: boolean;
}

export interface Segment {
  sequence: number;
  discontinuityCount: number;
  mapURI: string;
  /** Names the other rungs' init sections, in a segment from before this rung was added. */
  otherInitID?: string;
  /** The segment starts with a gap on this rung, and without a keyframe on another. */
  isOtherDependent?: boolean;
  /** In Unix milliseconds. */
  date: number;
  /** The sum of the parts so far, while the segment is in progress. */
  duration: Duration;
  isGap: boolean;
  isComplete: boolean;
  /** It is empty once the part tags have expired. */
  parts: ListedPart[];
}

export interface MediaPlaylist {
  targetDuration: Duration;
  partTarget: Duration;
  hasDeltaUpdates: boolean;
  /** The size of the channel's ladder, as the rendition reports show it. */
  rungCount: number;
  /** The newest listed segment at which the ladder changed, or 0. */
  ladderChangeSequence: number;
  hasIndependentSegments: boolean;
  segments: Segment[];
  cues: ListedCue[];
  sourceDelay: Duration;
  isSourceDelayMeasured: boolean;
  isHostAway: boolean;
  hasEnded: boolean;
}

export function parseMediaPlaylist(text: string): MediaPlaylist {
  const playlist: MediaPlaylist = {
    targetDuration: 0, partTarget: 0, hasDeltaUpdates: false, rungCount: 1, ladderChangeSequence: 0, hasIndependentSegments: false,
    segments: [], cues: [], sourceDelay: 0, isSourceDelayMeasured: false, isHostAway: false, hasEnded: false,
  };
  let segment: Segment = { sequence: 0, discontinuityCount: 0, mapURI: "", date: 0, duration: 0, isGap: false, isComplete: false, parts: [] };
  for (const [tag, value] of scanLines(text)) {
    if (tag) {
      parseSegmentTag(segment, tag, value);
      parsePlaylistTag(playlist, tag, value);
    } else {
      playlist.segments.push({ ...segment, isComplete: true });
      const date = Math.round(segment.date + segment.duration / millisecond);
      segment = { ...segment, sequence: segment.sequence + 1, date, duration: 0, isGap: false, otherInitID: undefined, isOtherDependent: false, parts: [] };
    }
  }
  if (segment.parts.length) playlist.segments.push(segment);
  if (!playlist.targetDuration || !playlist.partTarget || !(playlist.segments.length || playlist.hasEnded)) {
    throwSyntaxError("EXT-X-TARGETDURATION, EXT-X-PART-INF and a segment", text);
  }
  return playlist;
}

function parseSegmentTag(segment: Segment, tag: string, value: string): void {
  switch (tag) {
    case "#EXT-X-PART": {
      const { DURATION, INDEPENDENT, GAP } = parseAttributes(value);
      const duration = parseSeconds(DURATION) || throwSyntaxError("a part with a DURATION above 0", value);
      segment.parts.push({ duration, isIndependent: INDEPENDENT === "YES", isGap: GAP === "YES" });
      segment.duration += duration;
      break;
    }
    case "#EXTINF":
      segment.duration = parseSeconds(value.split(",")[0]);
      break;
    case "#EXT-X-PROGRAM-DATE-TIME":
      segment.date = parseDate(value);
      break;
    case "#EXT-X-MAP":
      segment.mapURI = parseAttributes(value).URI ?? "";
      break;
    case "#EXT-X-VASELKA-OTHER-INIT-ID":
      segment.otherInitID = /^[\da-f]{16}$/.test(value) ? value : throwSyntaxError("an ID of 16 hexadecimal digits", value);
      break;
    case "#EXT-X-VASELKA-OTHER-DEPENDENT":
      segment.isOtherDependent = true;
      break;
    case "#EXT-X-GAP":
      segment.isGap = true;
      break;
    case "#EXT-X-DISCONTINUITY":
      segment.discontinuityCount++;
      break;
    case "#EXT-X-DISCONTINUITY-SEQUENCE":
      segment.discontinuityCount = parseCount(value);
      break;
    case "#EXT-X-MEDIA-SEQUENCE":
      segment.sequence = parseCount(value);
      break;
    case "#EXT-X-SKIP":
      segment.sequence += parseCount(parseAttributes(value)["SKIPPED-SEGMENTS"]);
  }
}

function parsePlaylistTag(playlist: MediaPlaylist, tag: string, value: string): void {
  switch (tag) {
    case "#EXT-X-TARGETDURATION":
      playlist.targetDuration = parseCount(value) * second;
      break;
    case "#EXT-X-PART-INF":
      playlist.partTarget = parseSeconds(parseAttributes(value)["PART-TARGET"]);
      break;
    case "#EXT-X-SERVER-CONTROL":
      playlist.hasDeltaUpdates = "CAN-SKIP-UNTIL" in parseAttributes(value);
      break;
    case "#EXT-X-RENDITION-REPORT":
      if (!value.includes('"captions.m3u8')) playlist.rungCount++;
      break;
    case "#EXT-X-VASELKA-LADDER-CHANGE":
      playlist.ladderChangeSequence = parseCount(value);
      break;
    case "#EXT-X-INDEPENDENT-SEGMENTS":
      playlist.hasIndependentSegments = true;
      break;
    case "#EXT-X-DATERANGE":
      playlist.cues.push(parseCue(value));
      break;
    case "#EXT-X-VASELKA-SOURCE-DELAY": {
      const { DURATION, MEASURED } = parseAttributes(value);
      playlist.sourceDelay = parseSeconds(DURATION);
      playlist.isSourceDelayMeasured = MEASURED === "YES";
      break;
    }
    case "#EXT-X-VASELKA-HOST-AWAY":
      playlist.isHostAway = true;
      break;
    case "#EXT-X-ENDLIST":
      playlist.hasEnded = true;
  }
}

export type SegmentStart = "keyframe" | "dependent" | "gap";

function classifySegmentStart({ isGap, parts: [first] }: Segment): SegmentStart {
  if (isGap || first?.isGap) return "gap";
  return first?.isIndependent === false ? "dependent" : "keyframe";
}

/** Returns the stream of a media playlist's last timeline, whose high 20 bits are one less, or null if it lists none. */
export function findStreamID(text: string): string | null {
  const highBits = [...text.matchAll(/^#EXT-X-MAP:URI="([\da-f]{5})/gm)].at(-1)?.[1];
  return highBits ? String(parseInt(highBits, 16) + 1) : null;
}

/** What a page needs of a media playlist while the browser plays the stream by itself. */
export interface ShowState {
  cues: ListedCue[];
  isHostAway: boolean;
  hasEnded: boolean;
  /** The end of the newest part, in Unix milliseconds, or 0 if none is listed. */
  endDate: number;
  sourceDelayMs: number;
  completeSegmentCount: number;
  /** The EXT-X-MAP of each segment, including the incomplete one. */
  mapURIs: string[];
  /** How each of those segments starts. */
  segmentStarts: SegmentStart[];
}

export function parseShowState(text: string): ShowState {
  const { cues, isHostAway, hasEnded, segments, sourceDelay } = parseMediaPlaylist(text);
  const { date = 0, duration = 0 } = segments.at(-1) ?? {};
  const completeSegmentCount = segments.filter((segment) => segment.isComplete).length;
  const mapURIs = segments.map((segment) => segment.mapURI);
  return {
    cues, isHostAway, hasEnded, completeSegmentCount, mapURIs, segmentStarts: segments.map(classifySegmentStart),
    endDate: date + duration / millisecond, sourceDelayMs: sourceDelay / millisecond,
  };
}
