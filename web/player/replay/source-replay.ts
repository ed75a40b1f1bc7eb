// Plays a recording through Media Source Extensions. A seek appends behind the buffer, so the picture stays until the new one is ready.

import { readCompositionOffset, readTiming, readTrackLayout } from "../boxes.js";
import { MediaBuffer } from "../media-buffer.js";
import { ignoresRotation, Rotator } from "../rotator.js";
import { ManagedMediaSource } from "../source-writer.js";
import { sleep, type RecordedRung } from "./recording.js";
import { Replay, type Step } from "./replay.js";
import { createPartSplitter, selectRung } from "./selection.js";

const maxBufferSeconds = 10;
const bufferPollIntervalMs = 100;
/** An element stops up to this far before the end of its media. */
const stallMarginSeconds = 0.5;
/** The weight of a faster download in the throughput. A slower one replaces it. */
const increaseWeight = 0.5;
/** A browser reports no frames of a hidden element, so an older report says nothing about a picture that moves. */
const maxFrameAgeMs = 250;
/** Dates are truncated to milliseconds, and a seek to the exact start of a frame can show the previous one. */
const roundingSeconds = 0.002;
const rememberedSegmentCount = 60;
/** Only WebKit has a ManagedMediaSource. */
const isWebKit = ManagedMediaSource !== undefined;
/** An element that has had media for this long without a frame needs a seek. */
const startTimeoutMs = 1000;
/** A buffered range ends with the audio, which can end this much before its part. */
const maxAudioShortfallSeconds = 0.06;
const minSeekSeconds = 0.07;

export class SourceReplay extends Replay {
  readonly progressTimeoutMs = 5000;

  #buffer;
  #throughput = 0;
  /** The position that the buffer has for the newest segment. It rises also when a seek goes back. */
  #sequence = 0;
  #discontinuityCount = 0;
  #previousRungName = "";
  #trackLayout = "";
  /** The date behind the newest part, from which a download continues after a pause, and the element's time there. */
  #end = { date: 0, time: 0 };
  /** The newest segment, and how many of its parts the buffer has. */
  #newest = { number: -1, partCount: 0 };
  /** The element's time for targetDate, once the part with that date has been added. */
  #targetTime?: number;
  #targetPart = { endTime: 0, arrivalTime: 0 };
  /** The element's time at which each recent segment's first picture is displayed. */
  #starts: { time: number; date: number; rung: RecordedRung }[] = [];
  /** When the element last had no media. */
  #emptyTime = 0;
  #presentedFrame?: { mediaTime: number; time: number };

  /** signal ends the observation of video. */
  constructor(video: HTMLVideoElement, signal: AbortSignal) {
    super(video);
    this.#buffer = new MediaBuffer(video, {
      handleNewSource: () => this.#handleNewSource(), handleReplacement: () => {}, handleUpdate: () => this.update(),
    }, ignoresRotation ? new Rotator(video, signal) : undefined);
    const observeNextFrame = () => video.requestVideoFrameCallback?.((_, { mediaTime }) => {
      this.#presentedFrame = { mediaTime, time: performance.now() };
      if (!signal.aborted) observeNextFrame();
    });
    observeNextFrame();
  }

  override clear(): void {
    super.clear();
    this.#buffer.clear();
    [this.#end.time, this.#starts] = [0, []];
  }

  update(): number {
    const { video } = this;
    const ranges = Array.from({ length: video.buffered.length }, (_, index) => ({ start: video.buffered.start(index), end: video.buffered.end(index) }));
    const isStarting = !this.#presentedFrame && video.readyState < video.HAVE_CURRENT_DATA;
    if (ranges.length === 0) this.#emptyTime = performance.now();
    // A seek while WebKit creates its decoders may fail or block the page.
    if (isWebKit && isStarting && performance.now() < this.#emptyTime + startTimeoutMs) return Infinity;
    if (this.#targetTime !== undefined) {
      const time = this.#targetTime;
      // Delayed pictures from before the seek can cover the target's time until its part has been appended.
      const hasPart = (end: number) => end > this.#targetPart.endTime - maxAudioShortfallSeconds || performance.now() > this.#targetPart.arrivalTime + startTimeoutMs;
      const range = ranges.find(({ end }) => hasPart(end) && (end > time || this.isExhausted));
      if (!range) return Infinity;
      // An element that was not held may have reached a target in its first segment by itself.
      if (!isWebKit || isStarting || time > video.currentTime + minSeekSeconds) video.currentTime = Math.max(time, range.start + roundingSeconds);
      [video.playbackRate, this.#targetTime, this.targetDate] = [1, undefined, undefined];
    } else if (this.targetDate === undefined && video.readyState < video.HAVE_FUTURE_DATA) {
      // A rung that lacks a part, or a loss of audio, leaves a hole.
      const index = ranges.findIndex(({ start }) => start > video.currentTime);
      if (index === 0 || (index > 0 && ranges[index - 1].end - video.currentTime < stallMarginSeconds)) video.currentTime = ranges[index].start + roundingSeconds;
    }
    return Infinity;
  }

  protected getPicture() {
    const { video } = this;
    const [frame, isSeeking] = [this.#findDisplayedFrame(), this.targetDate !== undefined];
    return {
      hasEnded: this.isExhausted && this.#isDrained(), hasMedia: !isSeeking && this.#measureBuffer() > 2 * stallMarginSeconds,
      frameDate: frame?.date, rung: frame?.rung, throughput: this.#throughput, error: video.error ?? this.#buffer.error,
    };
  }

  protected async play(signal: AbortSignal): Promise<void> {
    if (this.targetDate !== undefined) {
      [this.#targetTime, this.#previousRungName, this.#newest] = [undefined, "", { number: -1, partCount: 0 }];
      this.#holdPicture();
    }
    for await (const step of this.listSegments(this.targetDate ?? this.#end.date - 1, signal)) {
      if (step.segment.number < this.#newest.number) continue;
      while (this.targetDate === undefined && this.#measureBuffer() > maxBufferSeconds) await sleep(bufferPollIntervalMs, signal);
      await this.#downloadSegment(step, signal);
    }
  }

  #handleNewSource(): void {
    [this.#starts, this.#presentedFrame] = [[], undefined];
    this.#holdPicture();
  }

  #findDisplayedFrame(): { date: number; rung: RecordedRung } | undefined {
    const [{ currentTime, seeking, readyState, HAVE_CURRENT_DATA }, frame] = [this.video, this.#presentedFrame];
    if (!frame && (this.targetDate !== undefined || readyState < HAVE_CURRENT_DATA)) return undefined;
    const isFrameCurrent = frame && (seeking || Math.min(performance.now() - frame.time, 1000 * Math.abs(currentTime - frame.mediaTime)) < maxFrameAgeMs);
    const time = (isFrameCurrent ? frame.mediaTime : currentTime) + roundingSeconds;
    const start = this.#starts.findLast((start) => start.time <= time);
    return start && { date: Math.floor(start.date + 1000 * (time - start.time)), rung: start.rung };
  }

  /** WebKit plays on until the target has arrived, because a change of rate can block it. */
  #holdPicture(): void {
    if (this.targetDate !== undefined && !isWebKit) this.video.playbackRate = 0;
  }

  /** Reports that the element has nothing left to display. */
  #isDrained(): boolean {
    if (this.targetDate !== undefined) return this.#targetTime === undefined;
    return this.#measureBuffer() < stallMarginSeconds && this.video.readyState < this.video.HAVE_FUTURE_DATA;
  }

  #measureBuffer(): number {
    return this.#end.time - (this.targetDate === undefined ? this.video.currentTime : this.#targetTime ?? this.#end.time);
  }

  async #downloadSegment({ segment, rungs }: Step, signal: AbortSignal): Promise<void> {
    const [isResumed, previousRungName] = [segment.number === this.#newest.number, this.#previousRungName];
    const conditions = { throughput: this.#throughput, bufferMs: 1000 * this.#measureBuffer(), maxBitrate: this.maxBitrate, previousRungName };
    const rung = selectRung(isResumed ? { ...segment, isDependent: true } : segment, rungs, conditions);
    if (!isResumed) {
      if (segment.followsDiscontinuity || !previousRungName) this.#discontinuityCount++;
      [this.#sequence, this.#newest, this.#previousRungName] = [this.#sequence + 1, { number: segment.number, partCount: 0 }, rung?.name ?? ""];
    }
    if (!rung) return;
    const initSection = Uint8Array.from(atob(rung.initSection), (character) => character.charCodeAt(0));
    const trackLayout = readTrackLayout(initSection);
    // Other tracks need a new source, which discards the buffer.
    while (trackLayout !== this.#trackLayout && !this.#isDrained()) await sleep(bufferPollIntervalMs, signal);
    this.#trackLayout = trackLayout;
    this.#buffer.addInitSection(rung, initSection);
    const [size, startTime] = [segment.sizes[rungs.indexOf(rung)], performance.now()];
    let [partIndex, firstDecodeTime] = [0, NaN];
    await this.recording.fetchSegment(rung.name, segment.name, signal, createPartSplitter(size, (data) => {
      const { decodeTime, duration } = readTiming(data);
      if (partIndex === 0) firstDecodeTime = decodeTime;
      const part = {
        sequence: this.#sequence, partIndex, date: segment.date + 1000 * (decodeTime - firstDecodeTime), durationMs: 1000 * duration,
        discontinuityCount: this.#discontinuityCount, isIndependent: partIndex === 0 && !segment.isDependent,
      };
      if (++partIndex <= this.#newest.partCount) return;
      this.#newest.partCount = partIndex;
      this.#buffer.addPart(rung, part, data);
      const { time, endTime } = this.#buffer.findPart(part)!;
      if (partIndex === 1 || this.#starts.length === 0) this.#starts = [...this.#starts.slice(-rememberedSegmentCount), { time: time + readCompositionOffset(data), date: part.date, rung }];
      this.#end = { date: part.date + part.durationMs, time: endTime };
      if (this.targetDate === undefined || this.targetDate >= this.#end.date || this.#targetTime !== undefined) return;
      this.#targetPart = { endTime, arrivalTime: performance.now() };
      const start = this.#starts.at(-1)!;
      this.#targetTime = start.time + Math.max(this.targetDate - start.date, 0) / 1000 + roundingSeconds;
    }));
    // A segment from the browser's cache looks like a fast link, so one download raises the estimate by a bounded factor.
    const throughput = Math.min((8000 * size) / (performance.now() - startTime), 8 * (this.#throughput || rung.bitrate));
    this.#throughput = Math.min(throughput, this.#throughput ? this.#throughput + increaseWeight * (throughput - this.#throughput) : Infinity);
  }
}
