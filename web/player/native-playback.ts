// Plays with the browser's own HLS client, as iPhones before iOS 17.1 must. That client tells the page nothing about the
// show, so the page polls a playlist too.

import { readTrackLayout } from "./boxes.js";
import { parseMultivariant, parseShowState, parseUpstreamDelay, retainRevisions, type SegmentStart, type ShowState } from "./core/index.js";
import { millisecond } from "./core/time.js";
import { deadlineMs } from "./cues.js";
import { requestOptions } from "./socket-pool.js";
import type { Playback, PlaybackObserver, PlaybackStatus } from "./playback.js";

const pollIntervalMs = 500;
/** How much faster than the host's clock the device's may run. */
const maxDriftRatio = 0.002;
/** An edge holds a request for at most 1.8 s. */
const requestTimeoutMs = 3000;
/** Chromium's client fails on a live playlist with fewer complete segments. It starts that many from the end. */
const minSegmentCount = 3;
/** That client requests its playlist later than the page, when that segment may be one without a keyframe. */
const maxStartRetryCount = 2;
/** After the playlist's end, a picture that has stood still for this long is the last. A client need not send `ended`. */
const endTimeoutMs = 2000;

function checkStatus(response: Response): Response {
  if (!response.ok) throw new Error(`the status of ${response.url} is ${response.status}, expected 200`);
  return response;
}

export class NativePlayback implements Playback {
  /** It includes the client's own start, and its own attempt at another edge. */
  readonly progressTimeoutMs = 8000;

  #video: HTMLVideoElement & { getStartDate?(): Date };
  #observer;
  #url = "";
  /** The lowest rung's playlist on the primary edge. It is "" when the router has to name one. */
  #playlistURL = "";
  #rungCount = 0;
  /** The number of 403s in this session, which selects the edge. */
  #refusalCount = 0;
  #show?: ShowState;
  #showRequestTime = 0;
  #request?: AbortController;
  #requestTime = -Infinity;
  /** The date on the capture clock minus performance.now(). */
  #liveDateOffsetMs = -Infinity;
  /** The element has a source, and neither the session has been interrupted nor the tracks have changed since. */
  #isAttached = false;
  /** The tracks with which that source started. It can neither gain, lose nor rotate one. */
  #attachedTrackLayout = "";
  /** It is keyed by the EXT-X-MAP of the segments with which a new source would start. */
  #trackLayouts = new Map<string, string>();
  /** The element's error, once a playlist that was requested after it has shown no change of tracks. */
  #error: MediaError | null = null;
  /** The source started just before a segment without a keyframe. */
  #mayMissKeyframe = false;
  #startRetryCount = 0;
  /** The element's time, and when that last changed. */
  #progress = { mediaTime: 0, time: 0 };

  constructor(video: HTMLVideoElement, observer: PlaybackObserver) {
    this.#video = video;
    this.#observer = observer;
  }

  load(url: string): void {
    this.stop();
    this.#startRetryCount = this.#refusalCount = 0;
    [this.#url, this.#playlistURL, this.#requestTime, this.#liveDateOffsetMs] = [url, "", -Infinity, -Infinity];
  }

  stop(): void {
    this.#request?.abort();
    [this.#request, this.#show, this.#isAttached] = [undefined, undefined, false];
  }

  clear(): void {
    this.#isAttached = false;
  }

  update(): number {
    if (this.#video.currentTime !== this.#progress.mediaTime) this.#progress = { mediaTime: this.#video.currentTime, time: performance.now() };
    if (this.#show?.hasEnded) return Infinity;
    if (performance.now() >= this.#requestTime + (this.#request ? requestTimeoutMs : pollIntervalMs)) void this.#pollPlaylist();
    return Infinity;
  }

  getStatus(): PlaybackStatus {
    const [video, show] = [this.#video, this.#show];
    const isPlaylistCurrent = show !== undefined && (show.hasEnded || performance.now() < this.#showRequestTime + deadlineMs);
    const isPlaying = this.#isAttached && !video.ended && !video.error && performance.now() < this.#progress.time + endTimeoutMs;
    return {
      isHostAway: false, sourceDelayMs: 0, ...show, isPlaylistCurrent, cues: isPlaylistCurrent ? show.cues : [],
      hasEnded: Boolean(show?.hasEnded) && !isPlaying,
      hasMedia: Boolean(this.#isAttached && this.#playlistURL && show && !show.isHostAway),
      error: this.#isAttached ? this.#error : null,
      server: this.#playlistURL && new URL(this.#playlistURL).origin,
      liveDate: show && this.#liveDateOffsetMs + performance.now(),
      // Only WebKit has getStartDate, whose date is invalid before the first playlist.
      frameDate: Number(video.getStartDate?.()) + 1000 * video.currentTime || undefined,
    };
  }

  async #pollPlaylist(): Promise<void> {
    if (this.#request) this.#playlistURL = "";
    this.#request?.abort();
    const { signal } = (this.#request = new AbortController());
    const { error } = this.#video;
    if (error && this.#isAttached && this.#mayMissKeyframe && this.#startRetryCount++ < maxStartRetryCount) this.#isAttached = false;
    this.#requestTime = performance.now();
    try {
      this.#playlistURL ||= await this.#findPlaylistURL(signal);
      const response = await this.#fetchPlaylist(this.#playlistURL, signal);
      const show = parseShowState(await response.text());
      this.#adoptShowState(show, parseUpstreamDelay(response.headers.get("Server-Timing") ?? "") / millisecond);
      const startIndex = show.completeSegmentCount - minSegmentCount;
      if (!show.hasEnded && startIndex >= 0) await this.#updateSource(show.mapURIs.slice(startIndex), show.segmentStarts.slice(startIndex), signal);
      this.#error = error && this.#video.error;
    } catch {
      if (signal.aborted) return;
      this.#playlistURL = "";
    }
    this.#request = undefined;
  }

  async #fetchPlaylist(url: string, signal: AbortSignal): Promise<Response> {
    const response = await this.#observer.fetchPlaylist(url, signal);
    if (response.status === 403) this.#refusalCount++;
    return checkStatus(response);
  }

  async #fetchTrackLayout(mapURI: string, signal: AbortSignal): Promise<string> {
    const response = checkStatus(await fetch(this.#resolveSignedURL(mapURI), { ...requestOptions, signal, credentials: this.#observer.getCredentials(this.#playlistURL) }));
    return readTrackLayout(new Uint8Array(await response.arrayBuffer()));
  }

  /** Attaches a source if there is none, or if the track layout has changed. It waits until all of mapURIs agree on that. */
  async #updateSource(mapURIs: string[], segmentStarts: SegmentStart[], signal: AbortSignal): Promise<void> {
    const trackLayouts = new Map<string, string>();
    for (const mapURI of new Set(mapURIs)) trackLayouts.set(mapURI, this.#trackLayouts.get(mapURI) ?? await this.#fetchTrackLayout(mapURI, signal));
    signal.throwIfAborted();
    this.#trackLayouts = trackLayouts;
    const [trackLayout, ...otherLayouts] = new Set(trackLayouts.values());
    this.#isAttached &&= otherLayouts.length === 0 && trackLayout === this.#attachedTrackLayout;
    const url = this.#selectSourceURL(segmentStarts);
    if (this.#isAttached || otherLayouts.length > 0 || !url) return;
    [this.#video.src, this.#isAttached, this.#attachedTrackLayout] = [url, true, trackLayout];
    this.#mayMissKeyframe = !this.#video.getStartDate && segmentStarts[1] === "dependent";
  }

  /**
   * Returns nothing while the client cannot start. Chromium's does not look for a keyframe when it starts or
   * changes variants, and it fails on a start among gaps. A media playlist leaves it no variant to change to.
   */
  #selectSourceURL(segmentStarts: SegmentStart[]): string | undefined {
    if (this.#video.getStartDate) return this.#url;
    if (segmentStarts[0] !== "keyframe" || segmentStarts.includes("gap")) return undefined;
    return this.#rungCount === 1 && segmentStarts.includes("dependent") ? this.#playlistURL.replace(/.?_HLS_skip=YES$/, "") : this.#url;
  }

  async #findPlaylistURL(signal: AbortSignal): Promise<string> {
    const response = await this.#fetchPlaylist(this.#url, signal);
    const { rungs, edges } = parseMultivariant(await response.text(), response.url);
    this.#rungCount = rungs.length;
    const { server, directory, query } = edges[this.#refusalCount % edges.length];
    return `${server}${directory}${rungs[0].name}.m3u8?${query && `${query}&`}_HLS_skip=YES`;
  }

  /** A CDN's signature may be in the playlist's query, whose parameters a URI then names as variables (EXT-X-DEFINE:QUERYPARAM). */
  #resolveSignedURL(uri: string): string {
    const { searchParams } = new URL(this.#playlistURL);
    return new URL(uri.replace(/\{\$([\w-]+)\}/g, (_, name) => searchParams.get(name) ?? ""), this.#playlistURL).href;
  }

  #adoptShowState(show: ShowState, upstreamDelayMs: number): void {
    const video = this.#video;
    if (this.#show) show.cues = retainRevisions(this.#show.cues, show.cues, show.endDate - this.#show.endDate);
    [this.#show, this.#showRequestTime] = [show, this.#requestTime];
    const liveDate = show.endDate + show.sourceDelayMs + upstreamDelayMs;
    // The playlist that waited least gives the best estimate.
    this.#liveDateOffsetMs = Math.max(this.#liveDateOffsetMs - maxDriftRatio * pollIntervalMs, liveDate - performance.now());
    // After a stall, the client resumes where it stopped.
    const liveTime = video.seekable.length > 0 ? video.seekable.end(video.seekable.length - 1) : 0;
    const isBehind = Number.isFinite(liveTime) && 1000 * (liveTime - video.currentTime) > deadlineMs;
    if (isBehind && !video.seeking && video.readyState >= video.HAVE_FUTURE_DATA) video.currentTime = liveTime;
  }
}
