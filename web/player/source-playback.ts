// Plays through Media Source Extensions: the core decides, the driver fetches, and the controller moves the element.

import { Core } from "./core/index.js";
import { ElementController } from "./element-controller.js";
import { FetchDriver } from "./fetch-driver.js";
import { MediaBuffer } from "./media-buffer.js";
import type { Playback, PlaybackObserver, PlaybackStatus } from "./playback.js";
import { ignoresRotation, Rotator } from "./rotator.js";
import { partitionCount, SocketPool } from "./socket-pool.js";
import { ManagedMediaSource } from "./source-writer.js";

/** A browser reports no frames of a hidden element, so an older report says nothing about the picture. */
const maxFrameAgeMs = 250;

export class SourcePlayback implements Playback {
  readonly progressTimeoutMs = 5000;

  #video;
  #core;
  #buffer;
  #controller;
  #presentedFrame?: { mediaTime: number; time: number };

  /** signal ends the observation of video. */
  constructor(video: HTMLVideoElement, observer: PlaybackObserver, signal: AbortSignal) {
    this.#video = video;
    // Only WebKit has a ManagedMediaSource.
    this.#controller = new ElementController(video, () => performance.now() / 1000, ManagedMediaSource !== undefined);
    this.#buffer = new MediaBuffer(video, {
      handleNewSource: () => {
        this.#presentedFrame = undefined;
        this.#controller.handleNewSource();
      },
      handleReplacement: (time) => this.#controller.handleReplacement(time),
      handleUpdate: () => this.#followPlayhead(),
    }, ignoresRotation ? new Rotator(video, signal) : undefined);
    const driver = new FetchDriver(this.#buffer, observer, new SocketPool(signal));
    this.#core = driver.core = new Core(driver, { getTime: () => performance.now(), getRandom: Math.random });
    this.#core.settings.socketsPerServer = partitionCount;
    const observeNextFrame = () => video.requestVideoFrameCallback?.((_, { mediaTime }) => {
      if (signal.aborted) return;
      if (video.readyState > video.HAVE_NOTHING) {
        this.#presentedFrame = { mediaTime, time: performance.now() };
        this.#controller.handleFrame(mediaTime);
      }
      observeNextFrame();
    });
    observeNextFrame();
  }

  load(url: string): void {
    this.#core.load(url);
  }

  prefetch(url: string): void {
    this.#core.prefetch(url);
  }

  setMaxBitrate(bitrate: number): void {
    this.#core.settings.maxBitrate = bitrate;
  }

  stop(): void {
    this.#core.stop();
  }

  clear(): void {
    this.#buffer.clear();
  }

  update(): number {
    const core = this.#core;
    const frame = this.#getRecentFrame();
    if (frame && this.#video.seeking) frame.time = performance.now();
    core.settings.displayDelayMs = 1000 * this.#controller.displayDelaySeconds;
    core.settings.resumeBufferMs = 1000 * this.#controller.resumeBufferSeconds;
    if (core.getWakeDelay() <= 0) core.handleTimer();
    this.#followPlayhead();
    return core.getWakeDelay();
  }

  getStatus(): PlaybackStatus {
    const [status, frame] = [this.#core.getStatus(), this.#buffer.findDisplayedFrame(this.#getRecentFrame()?.mediaTime)];
    return {
      ...status, hasEnded: status.state === "ended", hasMedia: this.#controller.hasMedia, error: this.#video.error ?? this.#buffer.error,
      rung: frame?.rung, frameDate: frame?.date,
    };
  }

  #getRecentFrame() {
    const frame = this.#presentedFrame;
    return frame && performance.now() - frame.time < maxFrameAgeMs ? frame : undefined;
  }

  #followPlayhead(): void {
    const status = this.#core.getStatus();
    const part = status.rate > 0 ? this.#buffer.findPart(status) : undefined;
    // After a stall, the core may wait for a longer buffer.
    this.#buffer.setSuspended(status.state === "stalled");
    this.#controller.update(part && { time: part.time + status.offsetMs / 1000, rate: status.rate, slackSeconds: status.slackMs / 1000 });
  }
}
