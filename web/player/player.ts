import { Core, type CoreStatus } from "./core.js";
import { selectCues, type Cue } from "./cues.js";
import { FetchDriver } from "./fetch-driver.js";
import { MediaBuffer } from "./media-buffer.js";
import { displayDelayMs, findBufferedRange, Playhead, resumeBufferMs } from "./playhead.js";
import { playPreview } from "./preview.js";
import { Reporter } from "./reporter.js";
import { MediaSourceClass } from "./source-writer.js";
import type { State, Status } from "./status.js";

export interface PlayerOptions {
  /** In bit/s, for a small screen or a data saver. */
  maxBitrate?: number;
  /** The location of core.wasm. The default is beside this module. */
  coreURL?: string | URL;
}

const updateIntervalMs = 25;
/** The mean time before a new start after an end or a failure. */
const restartDelayMs = 2000;
/** A shorter wait, such as a seek, is not shown as buffering. */
const minStallMs = 150;

function resolveURL(reference: string): string {
  const url = new URL(reference, location.href);
  if (!/^https?:\/\/.*\/live\/[^/]+\/index\.m3u8$/.test(url.origin + url.pathname)) {
    throw new TypeError(`url is "${reference}", expected http(s)://host/live/{channel}/index.m3u8`);
  }
  return url.href;
}

function isSameChannel(...playlistURLs: string[]): boolean {
  return new Set(playlistURLs.map((url) => new URL(url).pathname.split("/").at(-2))).size === 1;
}

/** Plays Vaselka Live channels in a video element. It dispatches `statechange` when `state` changes. */
export class Player extends EventTarget {
  #video;
  #options;
  #buffer;
  #playhead;
  #driver;
  #core = new Core();
  #reporter = new Reporter();
  #lifetime = new AbortController();
  #preview?: AbortController;
  #coreLoad?: Promise<void>;
  #isCoreReady = false;
  /** It is undefined until the core has first started. */
  #coreStatus?: CoreStatus;
  #url = "";
  #nextURL = "";
  #state: State = "connecting";
  /** The state to report while there is no picture. */
  #idleState: State = "connecting";
  #errorMessage = "";
  #isRunning = false;
  #updateTimer?: number;
  #restartTimer?: number;
  #progressTime?: number;
  #stallCount = 0;
  /** The date on the capture clock minus performance.now(). */
  #liveDateOffsetMs?: number;

  constructor(video: HTMLVideoElement, options: PlayerOptions = {}) {
    super();
    const { signal } = this.#lifetime;
    this.#video = video;
    this.#options = { ...options };
    this.#buffer = new MediaBuffer(video);
    this.#playhead = new Playhead(video, this.#buffer, signal);
    this.#driver = new FetchDriver(this.#core, this.#buffer, { fetchPlaylist: this.#fetchPlaylist, handlePlaylistResponse: this.#handlePlaylistResponse });
    video.addEventListener("loadstart", () => this.#startElement(), { signal });
    for (const type of ["play", "pause", "volumechange"]) video.addEventListener(type, () => this.#updateActivity(), { signal });
    document.addEventListener("visibilitychange", () => this.#updateActivity(), { signal });
  }

  get state(): State {
    return this.#state;
  }

  /** Plays the multivariant playlist at url, in place of the current channel. */
  load(url: string): void {
    [this.#url, this.#nextURL] = [resolveURL(url), ""];
    this.#clearPicture("connecting");
    if (!MediaSourceClass) {
      // iPhones before iOS 17.1 play HLS only by themselves.
      this.#video.src = this.#url;
      this.#setState("live");
    } else if (this.#isWatched()) {
      this.#startSession();
    }
  }

  /** Keeps the start of another channel ready for load, while the link has room for it. The empty URL ends that. */
  prefetch(url: string): void {
    this.#nextURL = url && resolveURL(url);
    if (this.#coreStatus && this.#isRunning) this.#core.call("prefetch", this.#nextURL);
  }

  /** Limits the bitrate from the next segment on. 0 removes the limit. */
  setMaxBitrate(bitrate: number): void {
    this.#options.maxBitrate = bitrate;
    if (this.#coreStatus) this.#core.call("setMaxBitrate", bitrate);
  }

  /** Ends all requests, and releases the element. */
  destroy(): void {
    this.#lifetime.abort();
    this.#stopSession();
    this.#clearPicture("ended");
  }

  getStatus(): Status {
    const [{ currentTime }, part, core] = [this.#video, this.#buffer.findDisplayedPart(), this.#coreStatus];
    const [captureDate, liveDate] = [part && part.date + 1000 * (currentTime - part.time), this.#getLiveDate()];
    return {
      state: this.#state, captureDate, rungName: part?.rung.name, bitrate: part?.rung.bitrate,
      latencySeconds: captureDate && liveDate && (liveDate - captureDate) / 1000, isLatencyEstimated: !core?.isSourceDelayMeasured,
      bufferSeconds: (findBufferedRange(this.#video, currentTime)?.end ?? currentTime) - currentTime,
      stallCount: this.#stallCount, throughput: core?.throughput ?? 0, edge: core?.server ?? "", errorMessage: this.#errorMessage,
    };
  }

  /** Returns the cues to display now. A paused player has none, because it would not learn of their changes. */
  getCues(): Cue[] {
    const liveDate = this.#getLiveDate();
    return liveDate && this.#coreStatus ? selectCues(this.#coreStatus.cues, this.getStatus().captureDate ?? 0, liveDate) : [];
  }

  #getLiveDate(): number | undefined {
    return this.#liveDateOffsetMs && this.#liveDateOffsetMs + performance.now();
  }

  /** A prefetch is no viewing, and has no report. */
  #fetchPlaylist = (url: string, signal?: AbortSignal) =>
    this.#reporter.fetchPlaylist(url, isSameChannel(url, this.#url) ? this.getStatus() : undefined, signal);

  #handlePlaylistResponse = ({ url, status, headers }: Response) => {
    if (!isSameChannel(url, this.#url)) return;
    if (status === 403 || headers.get("Vaselka-Reason") === "no-such-channel") {
      this.#stopSession();
      this.#clearPicture(status === 403 ? "refused" : "missing");
    } else if (status === 404 && url.split("?")[0] === this.#url.split("?")[0]) {
      this.#restartLater(this.#progressTime || this.#idleState === "ended" ? "ended" : "offline");
    }
  };

  /** A browser may refuse sound before the first gesture, and even a silent picture when it saves power. */
  #startElement(): void {
    this.#video.play().catch((error: Error) => {
      if (error.name !== "NotAllowedError") return;
      if (this.#video.muted) return this.#updateActivity();
      this.#video.muted = true;
      this.#startElement();
    });
  }

  #isWatched(): boolean {
    const video = this.#video;
    const isPerceptible = !document.hidden || !video.muted || document.pictureInPictureElement === video;
    return isPerceptible && !(video.paused && video.src);
  }

  /** Downloads only for a viewer who sees or hears the result, and returns to live afterwards. */
  #updateActivity(): void {
    if (!this.#url || this.#idleState === "missing" || this.#idleState === "refused") return;
    if (!this.#isWatched()) {
      this.#stopSession();
      this.#setState("paused");
    } else if (!MediaSourceClass) {
      this.#setState("live");
    } else if (!this.#isRunning) {
      this.#startSession();
    }
  }

  #startSession(): void {
    clearTimeout(this.#restartTimer);
    this.#preview?.abort();
    this.#isRunning = true;
    this.#reporter.restartJoin();
    if (this.#isCoreReady) this.#startCore([]);
    else void this.#startWithoutCore();
    this.#update();
  }

  #startCore(earlyResponses: Promise<Response>[]): void {
    this.#driver.earlyResponses = earlyResponses;
    this.#core.call("start", this.#url, Math.random() * 2 ** 32, displayDelayMs, resumeBufferMs);
    this.#core.call("setMaxBitrate", this.#options.maxBitrate ?? 0);
    this.#core.call("prefetch", this.#nextURL);
    this.#coreStatus = this.#core.getStatus();
  }

  /**
   * The preview and the loading of a cached core race. A core that is ready before the first media playlist takes over
   * the requests. Otherwise the preview fills the buffer first, and only then is an uncached core downloaded.
   */
  async #startWithoutCore(): Promise<void> {
    const { signal } = (this.#preview = new AbortController());
    const responses: Promise<Response>[] = [];
    let answerCount = 0;
    const fetchPlaylist = async (url: string) => {
      const request = this.#fetchPlaylist(url);
      if (answerCount < 2) responses.push(request);
      const response = await request;
      signal.throwIfAborted();
      answerCount++;
      this.#handlePlaylistResponse(response);
      return response.clone();
    };
    const preview = new Promise<void>((onBuffered) => {
      const options = { buffer: this.#buffer, signal, fetchPlaylist, onBuffered };
      fetchPlaylist(this.#url).then((response) => playPreview(response, options)).then(onBuffered, () => onBuffered());
    });
    await this.#loadCore({ cache: "only-if-cached", mode: "same-origin" }).catch(() => {});
    try {
      if (!this.#isCoreReady || answerCount > 1) {
        await preview;
        await this.#loadCore({ priority: "low" });
        responses.length = 1;
      }
      signal.throwIfAborted();
      this.#preview.abort();
      this.#startCore(responses);
    } catch (error) {
      if (!signal.aborted) this.#restartLater("failed", (error as Error).message);
    }
  }

  /** Concurrent calls share one attempt. */
  #loadCore(options: RequestInit): Promise<void> {
    const url = this.#options.coreURL ?? new URL("./core.wasm", import.meta.url);
    this.#coreLoad ??= this.#core.instantiate(fetch(url, { ...options, signal: this.#lifetime.signal }), this.#driver).then(() => {
      this.#isCoreReady = true;
    }, (error) => {
      this.#coreLoad = undefined;
      throw error;
    });
    return this.#coreLoad;
  }

  #stopSession(): void {
    clearTimeout(this.#updateTimer);
    clearTimeout(this.#restartTimer);
    this.#preview?.abort();
    if (this.#isRunning && this.#coreStatus) this.#core.call("stop");
    [this.#isRunning, this.#liveDateOffsetMs] = [false, undefined];
  }

  #restartLater(state: State, errorMessage = ""): void {
    this.#stopSession();
    this.#clearPicture(state, errorMessage);
    // The viewers of one channel must not return at once.
    this.#restartTimer = setTimeout(() => this.#updateActivity(), restartDelayMs * (0.5 + Math.random()));
  }

  #clearPicture(state: State, errorMessage = ""): void {
    this.#buffer.clear();
    [this.#idleState, this.#errorMessage, this.#progressTime, this.#liveDateOffsetMs] = [state, errorMessage, undefined, undefined];
    this.#setState(state);
  }

  #update = (): void => {
    clearTimeout(this.#updateTimer);
    const [video, now, error] = [this.#video, performance.now(), this.#buffer.error];
    if (error) return this.#restartLater("failed", error.message);
    let delayMs = updateIntervalMs;
    if (this.#coreStatus) {
      if (this.#core.call("getWakeDelay") <= 0) this.#core.call("handleTimer");
      delayMs = Math.min(delayMs, Math.ceil(this.#core.call("getWakeDelay")));
      const status = (this.#coreStatus = this.#core.getStatus());
      if (status.state === "ended") return this.#restartLater("ended");
      if (status.state !== "starting") this.#liveDateOffsetMs = status.liveDate - now;
      const part = this.#buffer.findPart(status);
      if (part && status.rate > 0) this.#playhead.follow(part.time + status.offsetMs / 1000, status.rate);
    }
    this.#updateTimer = setTimeout(this.#update, delayMs);
    if (video.readyState >= video.HAVE_FUTURE_DATA && !video.seeking) [this.#progressTime, this.#errorMessage] = [now, ""];
    if (this.#coreStatus?.isHostAway) this.#setState("away");
    else if (this.#progressTime === undefined) this.#setState(this.#idleState);
    else this.#setState(now - this.#progressTime < minStallMs ? "live" : "buffering");
    this.#reporter.addSample(this.getStatus());
  };

  #setState(state: State): void {
    if (state === this.#state) return;
    if (state === "buffering" && this.#state === "live") this.#stallCount++;
    this.#state = state;
    // A listener may call the player, which is in the middle of a change.
    queueMicrotask(() => this.dispatchEvent(new Event("statechange")));
  }
}
