// Makes a media element follow the core's playhead, for which a seek and a change of rate cost nothing. In a browser
// each costs from 0 to 850 ms of picture, so the controller applies one correction at a time and measures it.
// journal/media-element.md has the figures. Times are in seconds.

/** What the controller needs of a media element. */
export type MediaElement = Pick<HTMLMediaElement, "buffered" | "currentTime" | "playbackRate" | "readyState" | "seeking">;

export interface Playhead {
  /** The element's time of the frame to display now. */
  time: number;
  rate: number;
  /** How much later the playhead could be, and still meet the deadline. */
  slackSeconds: number;
}

/** How far the picture may trail a playhead that has no slack. */
export const maxLagSeconds = 0.07;
/** What no player can observe: the way from the origin to the edge, and from the element to the screen. */
const hiddenDelaySeconds = 0.05;
/** Chromium starts, and ends a seek, only with 200 ms of audio ahead. */
const minBufferSeconds = 0.21;
/** A change of rate starts at this lag, and ends at a third of it. */
const lagToleranceSeconds = 0.045;
const [slowRate, fastRateStep] = [0.96, 0.1];
/** A correction has ended once the element has played this much media since. A change of rate may cost as much. */
const settlingSeconds = 0.1;
/** A correction that has not ended after this time has failed, unless the element is still decoding its frame. */
const correctionTimeoutSeconds = 1;
/** An element may present two more frames before a seek takes effect, and a shorter seek would go back behind them. */
const minSeekSeconds = 0.07;
/** Keeps a rounded time within its frame. In WebKit, a seek to the exact start of a buffered range may never end. */
const roundingMarginSeconds = 0.001;
/** How far ahead of the picture a decoder reads. */
const decodeAheadSeconds = 0.4;
/** The element buffers a part from its first audio sample and its first presented frame, which may be this late. */
const maxStartOffsetSeconds = 0.25;
/** Every element skips to a first frame that is at most this late. It is WebKit's limit, two frames at 24 frames/s. */
const maxSkippedStartSeconds = 0.083;
const [haveCurrentData, haveFutureData] = [2, 3];

/** Returns the buffered range that contains time, or that begins just after it. */
export function findBufferedRange({ buffered }: MediaElement, time: number): { start: number; end: number } | undefined {
  for (let index = buffered.length - 1; index >= 0; index--) {
    const [start, end] = [buffered.start(index), buffered.end(index)];
    if (start - maxStartOffsetSeconds <= time && time < end) return { start, end };
  }
}

interface Correction {
  /** The cost of a start, or of a correction that has to wait for media, says nothing about the browser. */
  kind: "seek" | "rate" | "unmeasured";
  startTime: number;
  mediaTime: number;
}

export class ElementController {
  /** The element has buffered the frame at the playhead. A browser may drop appended frames up to the next keyframe. */
  hasMedia = false;

  #element;
  #getTime;
  /** A time within the frame on the screen. After a replaced segment, that can be the next keyframe, ahead of currentTime. */
  #presentedTime = 0;
  /** The start of a segment that was replaced by another rung's. A decoder that has read from it needs a seek. */
  #replacedTime?: number;
  #correction?: Correction;
  /** When the current source first had media at the playhead. */
  #firstMediaTime?: number;
  /** The mean time for which recent seeks stopped the picture, by which the next one aims ahead. */
  #seekCostSeconds = 0.05;
  /** The number of consecutive changes of rate that stopped the picture. One can be a busy machine. */
  #costlyRateChangeCount;

  /** isRateChangeCostly spares a browser that is known to pause at each change of rate the two that would show it. */
  constructor(element: MediaElement, getTime: () => number, isRateChangeCostly: boolean) {
    this.#element = element;
    this.#getTime = getTime;
    this.#costlyRateChangeCount = isRateChangeCostly ? Infinity : 0;
  }

  /** The media that a seek needs ahead of the playhead. */
  get resumeBufferSeconds(): number {
    return minBufferSeconds + this.#seekCostSeconds;
  }

  /** How much later than the playhead a frame may be on the screen. A lag that a change of rate soon ends needs no margin of its own. */
  get displayDelaySeconds(): number {
    return maxLagSeconds + (this.#costlyRateChangeCount > 1 ? hiddenDelaySeconds : 0);
  }

  /** Reports that the element has a new source, which starts by itself. */
  handleNewSource(): void {
    [this.#presentedTime, this.#replacedTime, this.#firstMediaTime] = [0, undefined, undefined];
    this.#startCorrection("unmeasured");
  }

  /** Reports that the frames from time on have been replaced. */
  handleReplacement(time: number): void {
    this.#replacedTime = time;
  }

  /** Reports the start time of the frame on the screen. */
  handleFrame(time: number): void {
    this.#presentedTime = time + roundingMarginSeconds;
  }

  /** Moves the element towards playhead, and never back. There is no playhead while the core waits for media. */
  update(playhead?: Playhead): void {
    const element = this.#element;
    const { currentTime } = element;
    const range = playhead && findBufferedRange(element, Math.max(playhead.time, currentTime));
    this.hasMedia = range !== undefined;
    if (this.#correction && !range) this.#correction.kind = "unmeasured";
    this.#finishCorrection();
    if (!range) return;
    const isAcrossHole = this.#detectHole(range.start);
    if (isAcrossHole || (this.#replacedTime ?? 0) > currentTime + decodeAheadSeconds) this.#replacedTime = undefined;
    const earliest = Math.max(Math.max(currentTime, this.#presentedTime) + minSeekSeconds, range.start + roundingMarginSeconds);
    const target = Math.min(Math.max(playhead.time + this.#seekCostSeconds, earliest), range.end - minBufferSeconds);
    // This seek waits only for its frame, because the decoder would meanwhile skip the rest of the segment.
    if (this.#replacedTime !== undefined && earliest < range.end) return this.#seekTo(Math.max(target, earliest), "unmeasured");
    if (this.#correction && !isAcrossHole) return;
    // Each underflow doubles the media that Chromium needs before it resumes by itself, and a seek resets that.
    const needsSeek = isAcrossHole || element.readyState < haveFutureData || this.#isSeekCheaper(playhead);
    const canReachPlayhead = target >= earliest && target > playhead.time - maxLagSeconds;
    if (needsSeek && canReachPlayhead) return this.#seekTo(target, "seek");
    const rate = this.#selectRate(playhead);
    if (rate === element.playbackRate || element.readyState < haveFutureData) return;
    element.playbackRate = rate;
    this.#startCorrection(range.end - currentTime > decodeAheadSeconds ? "rate" : "unmeasured");
  }

  /** Reports whether the element needs a seek to reach rangeStart. */
  #detectHole(rangeStart: number): boolean {
    const { currentTime, readyState } = this.#element;
    this.#firstMediaTime ??= this.#getTime();
    if (currentTime > 0 || readyState >= haveCurrentData) return Math.max(currentTime + lagToleranceSeconds, maxStartOffsetSeconds) < rangeStart;
    // A seek while WebKit creates its decoders may fail or block the page, and no event reports the end of that.
    return rangeStart > maxSkippedStartSeconds && this.#getTime() > this.#firstMediaTime + correctionTimeoutSeconds;
  }

  /** After one costly change, the return to the normal rate is the second sample. */
  #canChangeRate(): boolean {
    return this.#costlyRateChangeCount < (this.#element.playbackRate === 1 ? 2 : 1);
  }

  /** Compares the frames that a seek skips with those that are late until a higher rate has made up the lag. */
  #isSeekCheaper({ time, slackSeconds }: Playhead): boolean {
    const lag = time - this.#element.currentTime;
    // A lag may last, so it gets only half of the slack.
    const lateness = lag - maxLagSeconds - Math.max(0, slackSeconds) / 2;
    return lateness > (this.#canChangeRate() ? fastRateStep : 0) * (lag + this.#seekCostSeconds);
  }

  #selectRate({ time, rate }: Playhead): number {
    const { currentTime, playbackRate } = this.#element;
    const tolerance = playbackRate === rate ? lagToleranceSeconds : lagToleranceSeconds / 3;
    if (!this.#canChangeRate()) return 1;
    if (time - currentTime > tolerance) return rate < 1 ? 1 : rate + fastRateStep;
    if (currentTime - time > tolerance) return rate > 1 ? 1 : slowRate;
    return rate;
  }

  #seekTo(time: number, kind: Correction["kind"]): void {
    this.#replacedTime = undefined;
    this.#element.currentTime = time;
    this.#startCorrection(kind);
  }

  #startCorrection(kind: Correction["kind"]): void {
    this.#correction = { kind, startTime: this.#getTime(), mediaTime: this.#element.currentTime };
  }

  /** A correction's cost is the time since it that playback does not account for. The `seeked` event comes too early. */
  #finishCorrection(): void {
    const { currentTime, playbackRate, readyState, seeking } = this.#element;
    if (!this.#correction || seeking || readyState < haveCurrentData) return;
    const { kind, startTime, mediaTime } = this.#correction;
    const [elapsedSeconds, playedSeconds] = [this.#getTime() - startTime, (currentTime - mediaTime) / playbackRate];
    if (playedSeconds < settlingSeconds && elapsedSeconds < correctionTimeoutSeconds) return;
    const costSeconds = Math.min(Math.max(0, elapsedSeconds - playedSeconds), correctionTimeoutSeconds);
    if (kind === "seek") this.#seekCostSeconds += (costSeconds - this.#seekCostSeconds) / 2;
    if (kind === "rate") this.#costlyRateChangeCount = costSeconds > settlingSeconds ? this.#costlyRateChangeCount + 1 : 0;
    this.#correction = undefined;
  }
}
