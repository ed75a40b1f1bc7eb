// Plays a recording with the browser's own HLS client. The element gets a clip that starts at the target's keyframe, and the index
// gives the date of each of its times.

import { sleep } from "./recording.js";
import { Replay } from "./replay.js";

const lookaheadSeconds = 10;
const pollIntervalMs = 250;

export class NativeReplay extends Replay {
  /** It includes the download of a long show's playlist. */
  readonly progressTimeoutMs = 15000;

  /** The element's time and the date at which each recent segment starts. */
  #starts: { time: number; date: number }[] = [];
  #endTime = 0;

  override clear(): void {
    super.clear();
    this.#starts = [];
  }

  update(): number {
    return Infinity;
  }

  protected getPicture() {
    const { currentTime, ended, error, readyState } = this.video;
    const start = readyState > 0 ? this.#starts.findLast(({ time }) => time <= currentTime) : undefined;
    return {
      hasEnded: this.isExhausted && (ended || this.targetDate !== undefined), error: this.targetDate === undefined ? error : null,
      hasMedia: this.targetDate === undefined && currentTime < this.#endTime - 1, frameDate: start && start.date + 1000 * (currentTime - start.time),
    };
  }

  protected async play(signal: AbortSignal): Promise<void> {
    const { video } = this;
    const date = (this.targetDate ??= this.getPicture().frameDate ?? this.#starts[0].date);
    for await (const { segment } of this.listSegments(date, signal)) {
      if (this.targetDate !== undefined) {
        const url = new URL(this.recording.playlistURL);
        // The middle of the segment selects it whatever the jitter of the dates.
        url.searchParams.set("start_date", new Date(segment.date + segment.durationMs / 2).toISOString());
        [video.src, this.#starts, this.#endTime, this.targetDate] = [`${url}#t=${Math.max(date - segment.date, 0) / 1000}`, [], 0, undefined];
      }
      this.#starts = [...this.#starts.filter(({ time }) => time > video.currentTime - lookaheadSeconds), { time: this.#endTime, date: segment.date }];
      this.#endTime += segment.durationMs / 1000;
      while (this.#endTime > video.currentTime + lookaheadSeconds) await sleep(pollIntervalMs, signal);
    }
  }
}
