import { type Attributes, parseAttributes, parseCount, scanLines, throwSyntaxError } from "./scanner.js";

/** Locates a channel on one server. A playlist's URL is server + directory + name + ".m3u8?" + query. */
export interface Source {
  /** A URL's origin. */
  server: string;
  /** It begins and ends with a slash. */
  directory: string;
  query: string;
}

export interface Rung {
  name: string;
  /** The nominal mean rate in bit/s. */
  bitrate: number;
  /** The RFC 6381 list, such as "avc1.42c01f,mp4a.40.2". */
  codecs: string;
}

export interface Multivariant {
  /** In ascending order of bitrate. */
  rungs: Rung[];
  /** The primary comes first. */
  edges: Source[];
}

export const maxRungCount = 8;

/** Throws a TypeError unless reference names a playlist. */
export function parseSource(reference: string, baseURL?: string): Source & { name: string } {
  const { origin, pathname, search } = new URL(reference, baseURL);
  const match = /^https?:/.test(origin) && /^(.*\/)(.*)\.m3u8$/.exec(pathname);
  if (!match) throw new TypeError(`playlist URL is "${reference}", expected http(s)://host/live/{channel}/{name}.m3u8`);
  return { server: origin, directory: match[1], name: match[2], query: search.slice(1) };
}

/** Parses the multivariant playlist that was fetched from url. */
export function parseMultivariant(text: string, url: string): Multivariant {
  const rungs: Rung[] = [];
  const edges: Source[] = [];
  let attributes: Attributes = {};
  for (const [tag, value] of scanLines(text)) {
    if (tag === "#EXT-X-STREAM-INF") attributes = parseAttributes(value);
    if (tag) continue;
    const { name, ...edge } = parseSource(value, url);
    const bitrate = parseCount(attributes["AVERAGE-BANDWIDTH"] ?? attributes.BANDWIDTH) || throwSyntaxError("a BANDWIDTH above 0", value);
    if (!rungs.some((rung) => rung.name === name)) rungs.push({ name, bitrate, codecs: attributes.CODECS ?? "" });
    if (name === rungs[0].name) edges.push(edge);
    if (rungs.length > maxRungCount) break;
    attributes = {};
  }
  if (!rungs.length || rungs.length > maxRungCount) throwSyntaxError(`1 to ${maxRungCount} rungs`, text);
  return { rungs: rungs.sort((a, b) => a.bitrate - b.bitrate), edges };
}
