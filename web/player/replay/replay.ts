// What both ways to play a recording share: the walk through its index, and the cues of the displayed frame.

import type { ListedCue } from "../core/index.js";
import type { Playback, PlaybackStatus } from "../playback.js";
import { Recording, RefusalError, sleep, type Overview, type RecordedRung, type RecordedSegment, type RecordingSource } from "./recording.js";
import { findStartIndex, hasMedia } from "./selection.js";
import { SkippedCues } from "./skipped-cues.js";

/** The interval at which the end of a recording that still grows is requested. */
const pollIntervalMs = 500;
/** The cues of that many segments cover the buffer and the frame on the screen, also across a seek. */
const rememberedSegmentCount = 120;
/** A frame's date can be behind its segment's end, by jitter or by the delay of B-frames. */
const maxDateErrorMs = 1000;

/** While the channel plays live, a router is asked again for its newest broadcast after this time. */
const recordingLifetimeMs = 5000;
const lookupTimeoutMs = 10_000;
/** A CDN keeps a window for this time. A second refusal within minRefusalIntervalMs ends the replay. */
const indexLifetimeMs = 1000;
const minRefusalIntervalMs = 3000;
/** The last date that a server accepts. */
const maxDate = Date.UTC(9999, 0);

/** A recording as a seek bar needs it. */
export interface RecordingSummary extends Overview {
  broadcastID: string;
  /** Returns the URL of a JPEG image of the frame at date. */
  getThumbnailURL(date: number): string;
}

export interface Step {
  segment: RecordedSegment;
  rungs: RecordedRung[];
}

export abstract class Replay implements Playback {
  abstract readonly progressTimeoutMs: number;
  /** The one that was given to seek. */
  recording!: Recording;
  protected video;
  protected maxBitrate = 0;
  /** The date to display first. It is undefined once the element has it. */
  protected targetDate?: number;
  /** The walk has reached the end of the recording. */
  protected isExhausted = false;
  #session?: AbortController;
  /** The viewer has lost the access, or the recording is gone. */
  #isRefused = false;
  #error?: Error;
  #found?: { key: string; recording: Recording; time: number };
  /** The newest segments with media, each with the cues of its window. */
  #listings: { segment: RecordedSegment; cues: ListedCue[] }[] = [];

  constructor(video: HTMLVideoElement) {
    this.video = video;
  }

  async findRecording(source: RecordingSource, signal: AbortSignal): Promise<Recording> {
    const { liveURL, broadcastID } = source;
    const key = `${liveURL} ${broadcastID}`;
    if (broadcastID && this.recording?.liveURL === liveURL && this.recording.broadcastID === broadcastID) return this.recording;
    if (this.#found?.key === key && performance.now() < this.#found.time + recordingLifetimeMs) return this.#found.recording;
    const recording = new Recording(source);
    await recording.open(signal);
    this.#found = { key, recording, time: performance.now() };
    return recording;
  }

  async describeRecording(source: RecordingSource, signal: AbortSignal): Promise<RecordingSummary> {
    signal.throwIfAborted();
    const lookup = new AbortController();
    signal.addEventListener("abort", () => lookup.abort(), { signal: lookup.signal });
    setTimeout(() => lookup.abort(), lookupTimeoutMs);
    const recording = await this.findRecording(source, lookup.signal);
    const overview = await recording.fetchOverview(lookup.signal);
    const { directory } = recording;
    const getThumbnailURL = (date: number) => `${recording.directory || directory}thumbnail.jpg?date=${new Date(date).toISOString()}`;
    return { ...overview, broadcastID: recording.broadcastID, getThumbnailURL };
  }

  seek(recording: Recording, date: number): void {
    this.stop();
    if (recording !== this.recording) this.#listings = [];
    [this.recording, this.targetDate] = [recording, Math.min(Math.max(date, 0), maxDate)];
  }

  load(): void {
    this.stop();
    [this.#session, this.#isRefused, this.#error, this.isExhausted] = [new AbortController(), false, undefined, false];
    const { signal } = this.#session;
    this.#playUntilRefused(signal).catch((error) => signal.aborted || (error instanceof RefusalError ? (this.#isRefused = true) : (this.#error = error)));
  }

  stop(): void {
    this.#session?.abort();
  }

  /** The next load continues at the frame that was displayed. */
  clear(): void {
    this.targetDate ??= this.getPicture().frameDate;
  }

  setMaxBitrate(bitrate: number): void {
    this.maxBitrate = bitrate;
  }

  getStatus(): PlaybackStatus {
    const picture = this.getPicture();
    const { frameDate = NaN } = picture;
    const findListing = (marginMs: number) => this.#listings.findLast(({ segment: { date, durationMs } }) => date <= frameDate && frameDate < date + durationMs + marginMs);
    const listing = findListing(0) ?? findListing(maxDateErrorMs);
    return {
      ...picture, hasEnded: picture.hasEnded || this.#isRefused, cues: listing?.cues ?? [], isSeeking: this.targetDate !== undefined,
      error: picture.error ?? this.#error, isHostAway: false, isPlaylistCurrent: picture.hasMedia || !this.recording.isUnreachable,
      sourceDelayMs: 0, server: this.recording.directory && new URL(this.recording.directory).origin,
    };
  }

  abstract update(): number;

  /** Retention can remove segments or rungs that a window has listed, so a first refusal only makes the index be read again. */
  async #playUntilRefused(signal: AbortSignal): Promise<void> {
    for (let refusalTime = -Infinity; ; refusalTime = performance.now()) {
      try {
        return await this.play(signal);
      } catch (error) {
        if (!(error instanceof RefusalError) || performance.now() < refusalTime + minRefusalIntervalMs) throw error;
      }
      await sleep(indexLifetimeMs, signal);
    }
  }

  /** Downloads until signal aborts or the recording ends. */
  protected abstract play(signal: AbortSignal): Promise<void>;

  protected abstract getPicture(): Pick<PlaybackStatus, "hasEnded" | "hasMedia" | "frameDate" | "rung" | "throughput" | "error">;

  /** Returns the segments from the keyframe before date, with gaps. There are none if the recording does not reach date. */
  protected async *listSegments(date: number, signal: AbortSignal): AsyncGenerator<Step> {
    let window = await this.recording.fetchWindowAt(date, signal);
    let startIndex = findStartIndex(window.segments, date);
    const skippedCues = new SkippedCues();
    while (startIndex < 0 && window.segments.length > 0 && !window.isLast) {
      for (const segment of window.segments) skippedCues.addSegment(segment, window.cues);
      window = await this.recording.fetchWindowAfter(window, signal);
      startIndex = findStartIndex(window.segments, date);
    }
    for (; startIndex >= 0; startIndex = 0) {
      for (const [index, segment] of window.segments.entries()) {
        const cues = skippedCues.addSegment(segment, window.cues);
        if (index < startIndex) continue;
        if (hasMedia(segment)) this.#listings = [...this.#listings.slice(-rememberedSegmentCount), { segment, cues }];
        yield { segment, rungs: window.formats[segment.formatIndex] };
      }
      if (window.isLast) break;
      if (window.segments.length === 0) await sleep(pollIntervalMs, signal);
      window = await this.recording.fetchWindowAfter(window, signal);
    }
    this.isExhausted = true;
  }
}
