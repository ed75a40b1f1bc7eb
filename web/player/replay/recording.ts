// Fetches the resources of a recording from its edges. Dates are in Unix milliseconds.

import type { ListedCue, Rung } from "../core/index.js";
import { parseMultivariant } from "../core/multivariant.js";

/** What a seek bar shows. */
export interface Overview {
  startDate: number;
  /** It advances until isEnded. */
  endDate: number;
  isEnded: boolean;
  /** One for each cue, in ascending order. */
  markers: { date: number; title: string }[];
}

export interface RecordedRung extends Rung {
  /** In base64. */
  initSection: string;
}

export interface RecordedSegment {
  number: number;
  /** Its file name, without the extension. */
  name: string;
  date: number;
  durationMs: number;
  followsDiscontinuity?: boolean;
  /** It does not start with a keyframe. */
  isDependent?: boolean;
  formatIndex: number;
  /** In bytes, for each rung of its format. All are 0 in a gap. */
  sizes: number[];
}

/** About a minute of the recording's index. */
export interface SegmentWindow {
  segments: RecordedSegment[];
  formats: RecordedRung[][];
  cues: ListedCue[];
  nextNumber: number;
  /** The broadcast has ended before nextNumber. */
  isLast: boolean;
}

export interface RecordingSource {
  /** The channel's /live/{channel}/index.m3u8. */
  liveURL: string;
  /** Returns a URL with the newest playback token. */
  applyToken(url: string): string;
  getCredentials(url: string): RequestCredentials;
  /** The default is the newest. */
  broadcastID?: string;
  /** The origin of an edge that the browser is connected to, or "". A router prefers it, which saves a handshake. */
  server: string;
}

/** A server's answer that another attempt would not change. */
export class RefusalError extends Error {}

/** A 403 without a reason. It is final only from a router. A CDN's signature may have expired, and one edge may have a wrong clock. */
class AccessError extends RefusalError {}

/** A request fails once it has had no bytes for this time. It exceeds the 2 s for which a busy edge queues a request. */
const silenceTimeoutMs = 3000;
const minRetryDelayMs = 250;
const maxRetryDelayMs = 8000;

/** Resolves after delayMs, and then throws if signal has aborted. */
export async function sleep(delayMs: number, signal: AbortSignal): Promise<void> {
  await new Promise((resolve) => setTimeout(resolve, delayMs));
  signal.throwIfAborted();
}

/** Makes one request, and passes each piece of the body to handleChunk. */
async function fetchBody(url: string, signal: AbortSignal, handleChunk: (chunk: Uint8Array<ArrayBuffer>) => void, options: RequestInit): Promise<void> {
  const request = new AbortController();
  const abortRequest = () => request.abort();
  let timer = setTimeout(abortRequest, silenceTimeoutMs);
  signal.throwIfAborted();
  signal.addEventListener("abort", abortRequest);
  try {
    const response = await fetch(url, { ...options, referrerPolicy: "no-referrer", signal: request.signal });
    if (!response.ok) throw new (response.status === 403 && !response.headers.has("Vaselka-Reason") ? AccessError : response.status < 500 ? RefusalError : Error)((await response.text()).trim());
    for (const reader = response.body!.getReader(); ;) {
      const { value } = await reader.read();
      signal.throwIfAborted();
      if (!value) return;
      clearTimeout(timer);
      timer = setTimeout(abortRequest, silenceTimeoutMs);
      handleChunk(value);
    }
  } finally {
    clearTimeout(timer);
    signal.removeEventListener("abort", abortRequest);
    abortRequest();
  }
}

async function fetchText(url: string, signal: AbortSignal, credentials: RequestCredentials): Promise<string> {
  const decoder = new TextDecoder();
  let text = "";
  await fetchBody(url, signal, (chunk) => (text += decoder.decode(chunk, { stream: true })), { cache: "no-store", credentials });
  return text;
}

export class Recording {
  readonly liveURL: string;
  /** It is "latest" only until the router has answered. */
  broadcastID: string;
  /** Every known edge has failed since the last successful request. */
  isUnreachable = false;
  /** The recording's directory on each edge that has not failed, the one in use first. */
  #directories: string[] = [];
  /** The directory that has failed last, or "". */
  #failedDirectory = "";
  /** It is "" once the router has been asked for it. */
  #preferredServer: string;
  #applyToken: RecordingSource["applyToken"];
  #getCredentials: RecordingSource["getCredentials"];

  constructor({ liveURL, applyToken, getCredentials, broadcastID = "latest", server }: RecordingSource) {
    [this.liveURL, this.broadcastID, this.#preferredServer, this.#applyToken] = [liveURL, broadcastID, server, applyToken];
    this.#getCredentials = getCredentials;
  }

  /** index.m3u8 on a router. */
  get playlistURL(): string {
    return this.#applyToken(this.liveURL).replace(/\/live\/([^/?]+)\/index\.m3u8/, (_, channel) => `/replay/${channel}/${encodeURIComponent(this.broadcastID)}/index.m3u8`);
  }

  /** It is "" until the router has answered. */
  get directory(): string {
    return this.#applyToken(this.#directories[0] ?? "");
  }

  /** The edges that can check the access, the one in use first. One stays after all have failed, because that may have been a refusal. */
  get knownDirectories(): string[] {
    return [...this.#directories, this.#failedDirectory].filter(Boolean);
  }

  /** Asks the router for the edges. */
  open(signal: AbortSignal): Promise<void> {
    return this.#tryEdges(signal, async () => {});
  }

  fetchOverview(signal: AbortSignal): Promise<Overview> {
    return this.#fetchDocument("recording.json", signal);
  }

  /** The window starts at a keyframe up to 10 s before date, so that caches share it. It is empty if the recording ends before that. */
  fetchWindowAt(date: number, signal: AbortSignal): Promise<SegmentWindow> {
    return this.#fetchDocument(`segments.json?date=${new Date(date - (date % 10_000)).toISOString()}`, signal);
  }

  fetchWindowAfter(previous: SegmentWindow, signal: AbortSignal): Promise<SegmentWindow> {
    return this.#fetchDocument(`segments.json?number=${previous.nextNumber}`, signal);
  }

  /** handleChunk gets each byte once, also if the segment is requested again from another edge. */
  fetchSegment(rungName: string, name: string, signal: AbortSignal, handleChunk: (chunk: Uint8Array<ArrayBuffer>) => void): Promise<void> {
    let deliveredSize = 0;
    return this.#tryEdges(signal, (directory) => {
      let receivedSize = 0;
      return fetchBody(`${directory}${rungName}/${name}.m4s`, signal, (chunk) => {
        receivedSize += chunk.length;
        const newSize = receivedSize - deliveredSize;
        if (newSize <= 0) return;
        deliveredSize = receivedSize;
        handleChunk(chunk.subarray(-newSize));
      }, { credentials: this.#getCredentials(directory) });
    });
  }

  #fetchDocument<Document>(name: string, signal: AbortSignal): Promise<Document> {
    return this.#tryEdges(signal, async (directory) => JSON.parse(await fetchText(directory + name, signal, this.#getCredentials(directory))));
  }

  /** Moves to the next edge after each failure, and then asks the router again. It fails only with signal or a RefusalError. */
  async #tryEdges<Result>(signal: AbortSignal, makeRequest: (directory: string) => Promise<Result>): Promise<Result> {
    for (let delayMs = minRetryDelayMs; ;) {
      let directory = this.directory;
      try {
        const result = await makeRequest((directory ||= await this.#findEdges(signal)));
        this.isUnreachable = false;
        return result;
      } catch (error) {
        if (signal.aborted || (error instanceof RefusalError && !(directory && error instanceof AccessError))) throw error;
        if (directory === this.directory) this.#failedDirectory = this.#directories.shift() ?? this.#failedDirectory;
      }
      if (this.directory) continue;
      this.isUnreachable = true;
      await sleep(delayMs * (0.5 + Math.random()), signal);
      delayMs = Math.min(2 * delayMs, maxRetryDelayMs);
    }
  }

  async #findEdges(signal: AbortSignal): Promise<string> {
    const url = new URL(this.playlistURL);
    if (this.#preferredServer) url.searchParams.set("from", this.#preferredServer);
    this.#preferredServer = "";
    const { edges } = parseMultivariant(await fetchText(url.href, signal, this.#getCredentials(url.href)), url.href);
    this.#directories = edges.map(({ server, directory }) => server + directory);
    this.broadcastID = this.directory.split("/").at(-2)!;
    return this.directory;
  }
}
