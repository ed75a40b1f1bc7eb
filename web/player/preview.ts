// Plays the lowest rung of the primary edge while a first visit downloads the core. It makes no decision: at a gap,
// a change of format or an error it stops, and the core takes over.

import { requestOptions } from "./fetch-driver.js";
import { comparePositions, type ListedPart, type MediaBuffer, type Position } from "./media-buffer.js";

/** It starts with the newest segment that leaves at least this many parts in the buffer. */
const minStartPartCount = 6;
/** With more parts than this outstanding, it leaves the link to the core's download. */
const maxPendingCount = 20;

function findAttribute(text: string, name: string): string {
  const match = text.match(`${name}=(?:"([^"]*)"|([^,\n]*))`);
  return match?.[1] ?? match?.[2] ?? "";
}

/** Returns the parts after the last gap or change of format, and their init section. An ended playlist has none. */
function parsePlaylist(text: string): { initURI: string; parts: (ListedPart & { uri: string })[] } {
  let [initURI, sequence, partIndex, date] = ["", 0, 0, 0];
  const parts = [];
  for (const line of text.split("\n")) {
    const [, tag, value] = line.match(/^([^:]*):?(.*)/)!;
    if (tag === "#EXT-X-MEDIA-SEQUENCE") sequence = Number(value);
    if (tag === "#EXT-X-PROGRAM-DATE-TIME") date = Date.parse(value);
    if (tag === "#EXTINF") [sequence, partIndex] = [sequence + 1, 0];
    if (tag === "#EXT-X-MAP") [initURI, parts.length] = [findAttribute(value, "URI"), 0];
    if (tag === "#EXT-X-ENDLIST") parts.length = 0;
    if (tag !== "#EXT-X-PART") continue;
    parts.push({ sequence, partIndex: partIndex++, date, uri: findAttribute(value, "URI") });
    date += 1000 * Number(findAttribute(value, "DURATION"));
    if (findAttribute(value, "GAP")) parts.length = 0;
  }
  return { initURI, parts };
}

export interface PreviewOptions {
  buffer: MediaBuffer;
  signal: AbortSignal;
  fetchPlaylist(url: string): Promise<Response>;
  /** Called when the buffer has reached the live edge, after which the link has room for the core. */
  onBuffered(): void;
}

/** Runs until signal aborts it or it cannot go on. */
export async function playPreview(multivariant: Response, { buffer, signal, fetchPlaylist, onBuffered }: PreviewOptions): Promise<void> {
  const [, attributes, uri, name] = (await multivariant.text()).match(/#EXT-X-STREAM-INF:(.*)\n(.*?([^/\n]+)\.m3u8.*)/)!;
  const url = new URL(uri, multivariant.url);
  const fetchMedia = async (reference: string) => {
    const response = await fetch(new URL(reference, url), { ...requestOptions, signal }).catch(() => undefined);
    const body = response?.ok ? await response.arrayBuffer().catch(() => undefined) : undefined;
    return body && new Uint8Array(body);
  };
  // Requests run in parallel, and this chain appends their bodies in order.
  let [appends, pendingCount, hasFailed] = [Promise.resolve(), 0, false];
  const enqueueMedia = (reference: string, append: (data: Uint8Array<ArrayBuffer>) => void) => {
    pendingCount++;
    appends = Promise.all([fetchMedia(reference), appends]).then(([data]) => {
      pendingCount--;
      hasFailed ||= !data || signal.aborted;
      if (!hasFailed) append(data!);
    });
  };
  let [last, firstInitURI]: [Position, string?] = [{ sequence: 0, partIndex: -1 }];
  do {
    signal.throwIfAborted();
    url.searchParams.set("_HLS_msn", String(last.sequence));
    url.searchParams.set("_HLS_part", String(last.partIndex + 1));
    const response = await fetchPlaylist(url.href);
    if (response.headers.get("Vaselka-Reason") === "not-ready" && firstInitURI) continue;
    const { initURI, parts } = parsePlaylist(await response.text());
    let firstIndex = parts.findIndex((part) => comparePositions(part, last) === 0) + 1;
    if (!firstInitURI) {
      firstIndex = parts.findLastIndex((part, index) => part.partIndex === 0 && index <= Math.max(0, parts.length - minStartPartCount));
      if (firstIndex < 0) return;
      firstInitURI = initURI;
      const [bitrate, codecs] = [Number(findAttribute(attributes, "AVERAGE-BANDWIDTH")), findAttribute(attributes, "CODECS")];
      enqueueMedia(initURI, (initSection) => buffer.addRung({ name, bitrate, codecs, initSection }));
    } else if (firstIndex === 0 || firstIndex === parts.length) {
      return;
    }
    for (const part of parts.slice(firstIndex)) enqueueMedia(part.uri, (data) => buffer.addPart(name, part, data));
    last = parts.at(-1)!;
    void appends.then(onBuffered);
  } while (!hasFailed && pendingCount <= maxPendingCount);
}
