// Plays one channel with hls.js, and keeps it playing when an edge fails or the broadcast restarts.

/** @typedef {"connecting" | "live" | "buffering" | "paused" | "offline" | "refused"} State */
/** @typedef {{id: string, startTime: number, attributes: Record<string, string>}} Cue */

/** hls.js, loaded as a classic script. */
const Hls = /** @type {any} */ (globalThis).Hls;

const retryPolicy = { maxNumRetry: 1000, retryDelayMs: 100, maxRetryDelayMs: 500, backoff: "linear" };

/** docs/watch-page.md gives the reason for each setting. */
const settings = {
  maxLiveSyncPlaybackRate: 1.1,
  liveSyncDuration: 1.5,
  liveMaxLatencyDuration: 3,
  liveSyncOnStallIncrease: 0,
  errorPenaltyExpireMs: 3000,
  backBufferLength: 10,
  playlistLoadPolicy: {
    default: {
      maxTimeToFirstByteMs: 2000,
      maxLoadTimeMs: 5000,
      errorRetry: retryPolicy,
      timeoutRetry: { ...retryPolicy, retryDelayMs: 0, maxRetryDelayMs: 0 },
    },
  },
  cmcd: { includeKeys: ["bl", "br", "bs", "mtp", "su"] },
};

/** A working edge sends a playlist at least once a second, even while the host is silent. */
const edgeTimeoutMs = 1200;
/** The time without progress after which the router is asked for other edges. */
const sessionTimeoutMs = 5000;
const offlineRetryMs = 2000;
const watchdogIntervalMs = 100;

export class Playback {
  /** @type {State} */
  state = "connecting";
  stallCount = 0;
  failoverCount = 0;
  /** The host of the edge that sent the newest playlist. */
  edgeHost = "";
  /** The cues of the newest playlist. @type {Cue[]} */
  cues = [];
  /** The current hls.js instance, or null between sessions. @type {any} */
  hls = null;

  #video;
  #url;
  #playlistLoadedAt = 0;
  #edgeSelectedAt = 0;
  #progressedAt = 0;
  #playhead = 0;
  #hasEnded = false;

  /**
   * @param {HTMLVideoElement} video
   * @param {string} url The multivariant playlist on a router.
   */
  constructor(video, url) {
    this.#video = video;
    this.#url = url;
    if (!Hls.isSupported()) {
      // iPhones before iOS 17.1 have no Media Source API, and play HLS themselves.
      video.src = url;
      this.state = "live";
      return;
    }
    video.addEventListener("ended", () => this.#restartSession("offline", offlineRetryMs));
    setInterval(() => this.#checkProgress(), watchdogIntervalMs);
    this.#startSession();
  }

  /** @returns {number | undefined} The capture time of the frame on the screen, in Unix milliseconds. */
  getCaptureTime() {
    return this.hls?.playingDate?.getTime();
  }

  /** @returns {string | undefined} The name of the rung on the screen. */
  getRungName() {
    return this.hls?.levels[this.hls.currentLevel]?.uri.match(/([^/]+)\.m3u8/)[1];
  }

  /** @returns {number | undefined} */
  getBufferSeconds() {
    return this.hls?.mainForwardBufferInfo?.len;
  }

  #startSession() {
    const hls = new Hls(settings);
    this.hls = hls;
    this.#playlistLoadedAt = 0;
    this.#hasEnded = false;
    this.#edgeSelectedAt = this.#progressedAt = performance.now();
    hls.on(Hls.Events.LEVEL_LOADED, (/** @type {string} */ _, /** @type {any} */ event) => this.#handlePlaylist(event.details));
    hls.on(Hls.Events.ERROR, (/** @type {string} */ _, /** @type {any} */ error) => this.#handleError(error));
    hls.attachMedia(this.#video);
    hls.loadSource(this.#url);
  }

  /**
   * @param {State} state What to show until the next session plays.
   * @param {number} meanDelayMs It is randomized, so that the viewers of a failed edge do not return at once.
   */
  #restartSession(state, meanDelayMs) {
    const hls = this.hls;
    if (!hls) return;
    this.hls = null;
    this.state = state;
    this.cues = [];
    // hls.js may be in the middle of the event that led here.
    queueMicrotask(() => hls.destroy());
    if (state !== "refused") setTimeout(() => this.#startSession(), meanDelayMs * (0.5 + Math.random()));
  }

  /** @param {any} details hls.js's LevelDetails. */
  #handlePlaylist(details) {
    if (!details.live && !this.#playlistLoadedAt) {
      // An ended broadcast stays listed for one window, and must not be replayed as if it were live.
      this.#restartSession("offline", offlineRetryMs);
      return;
    }
    this.#playlistLoadedAt = this.#edgeSelectedAt = performance.now();
    this.#hasEnded = !details.live;
    this.edgeHost = new URL(details.url).host;
    this.cues = Object.values(details.dateRanges).map(parseCue);
  }

  /** @param {any} error hls.js's ErrorData. */
  #handleError(error) {
    if (!error.fatal) return;
    const statusCode = error.response?.code;
    if (statusCode === 401 || statusCode === 403) this.#restartSession("refused", 0);
    else if (statusCode === 404) this.#restartSession("offline", offlineRetryMs);
    else this.#restartSession("connecting", offlineRetryMs / 4);
  }

  #checkProgress() {
    if (!this.hls) return;
    const now = performance.now();
    const video = this.#video;
    const hasData = video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA;
    if (video.paused && hasData) {
      this.state = "paused";
      this.#progressedAt = now;
    } else if (hasData && video.currentTime !== this.#playhead) {
      this.state = "live";
      this.#progressedAt = now;
    } else if (this.state === "live" && !hasData && !this.#hasEnded) {
      this.state = "buffering";
      this.stallCount++;
    }
    this.#playhead = video.currentTime;

    // A silent host stops the picture but not the playlists, and a new session would not help.
    const isHostSilent = now - this.#playlistLoadedAt < edgeTimeoutMs && this.hls.latestLevelDetails?.fragments.at(-1)?.gap;
    if (isHostSilent) this.#progressedAt = now;
    // The first session of a slow link needs longer than the failover of an established one.
    if (now - this.#progressedAt > (video.played.length ? 1 : 3) * sessionTimeoutMs) {
      this.#restartSession(this.#hasEnded ? "offline" : "connecting", 0);
    } else if (!this.#hasEnded && now - this.#edgeSelectedAt > (this.#playlistLoadedAt ? 1 : 2) * edgeTimeoutMs) {
      this.#switchEdge(now);
    }
  }

  /**
   * Moves to the other edge of the multivariant playlist, and keeps the buffer. hls.js does so by itself after a
   * refused connection, but keeps retrying an edge that is silent or answers 503.
   * @param {number} now
   */
  #switchEdge(now) {
    this.#edgeSelectedAt = now;
    const current = this.hls.levels[0]?.pathwayId;
    const others = this.hls.pathways.filter((/** @type {string} */ pathway) => pathway !== current);
    if (others.length === 0) return;
    this.failoverCount++;
    this.hls.pathwayPriority = [...others, current];
  }
}

/**
 * @param {any} range hls.js's DateRange.
 * @returns {Cue} Attribute names are in lower case, without "X-".
 */
function parseCue(range) {
  const attributes = Object.entries(range.attr)
    .filter(([name]) => name.startsWith("X-"))
    .map(([name, value]) => [name.slice(2).toLowerCase(), decodeText(value)]);
  return { id: decodeText(range.id), startTime: range.startDate.getTime(), attributes: Object.fromEntries(attributes) };
}

/**
 * Reverses the playlist's percent-encoding. An encoder's cue may hold bytes that are not UTF-8.
 * @param {string} text
 */
function decodeText(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}
