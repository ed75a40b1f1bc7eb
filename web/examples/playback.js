// Plays one channel with hls.js, and keeps it playing when an edge fails or the broadcast restarts.

import { EdgeList } from "./edges.js";

/** @typedef {"connecting" | "live" | "buffering" | "paused" | "offline" | "refused"} State */
/** @typedef {{id: string, startTime: number, attributes: Record<string, string>}} Cue */
/** @typedef {(config: any, callbacks: any, load: (config: any, callbacks: any) => void) => void} ManifestHandler */

/** hls.js, loaded as a classic script. */
const Hls = /** @type {any} */ (globalThis).Hls;

/** Leave backBufferLength unset: trimming makes hls.js 1.7.4 lose track of parts, and stall for 1.5 s at random. */
const settings = {
  // With its defaults, hls.js never regains time that it has lost.
  maxLiveSyncPlaybackRate: 1.1,
  liveSyncDuration: 1.5,
  liveMaxLatencyDuration: 3,
  liveSyncOnStallIncrease: 0,
  // Uses a rung again after a gap or an error.
  errorPenaltyExpireMs: 3000,
  // Lets the cluster count the viewer, and tell a network problem from its own.
  cmcd: { includeKeys: ["bl", "br", "bs", "mtp", "sid", "su"] },
};

/** A 503 means "not yet", so the request is repeated soon. */
const retryPolicy = { maxNumRetry: 1000, retryDelayMs: 100, maxRetryDelayMs: 500, backoff: "linear" };

/** A working edge sends a playlist about every 0.7 s at worst, even while the host is silent. */
const edgeTimeoutMs = 1000;
/** Without lowLatencyMode, hls.js requests one playlist per segment. */
const segmentDurationMs = 1000;
/** The time without progress after which playback starts afresh. */
const sessionTimeoutMs = 10000;
/** After the playlist's end, a picture that has stood still for this long is the last. hls.js may never cause `ended`. */
const endTimeoutMs = 1000;
const offlineRetryMs = 2000;
/** A suspension can be lifted, and a channel can become public. */
const refusedRetryMs = 10000;
/** After this time, a session starts without its router if an earlier one has saved a multivariant playlist. */
const routerTimeoutMs = 2000;
/** A jump of the playhead by this many seconds is hls.js's seek to the live edge. */
const minLiveSeekSeconds = 0.5;
/** An edge whose first byte takes at most this long is near enough for parts. */
const maxPartRoundTripMs = 100;
/** From a farther edge, parts are tried again after this time. It doubles while each attempt fails within maxFailedAttemptMs. */
const minPartRetryMs = 5000;
const maxFailedAttemptMs = 15000;
const watchdogIntervalMs = 100;
/** While its picture stands still, a browser without Media Source Extensions asks the router at this interval. */
const nativeWatchdogIntervalMs = 1000;

export class Playback {
  /** @type {State} */
  state = "connecting";
  stallCount = 0;
  /** The host of the edge that sent the newest playlist. */
  edgeHost = "";
  /** The cues of the newest playlist. @type {Cue[]} */
  cues = [];
  /** The current hls.js instance, or null between sessions. @type {any} */
  hls = null;

  #video;
  #url;
  #extraSettings;
  #edges;
  /** The router's last answer, which outlasts sessions as the edges do. @type {{url: string, data: string} | null} */
  #savedManifest = null;
  /** The number of edges tried since the last playlist. */
  #attemptCount = 0;
  #playlistLoadedAt = 0;
  #edgeSelectedAt = 0;
  #progressedAt = 0;
  #playhead = 0;
  /** The number of seeks to the live edge since the last frame. */
  #seekCount = 0;
  /** When #handleLiveSeek last changed the session's settings, or null while they are unchanged. @type {number | null} */
  #relaxedAt = null;
  #restoredAt = -Infinity;
  #partRetryMs = minPartRetryMs;
  #hasEnded = false;

  /**
   * @param {HTMLVideoElement} video
   * @param {string} url The multivariant playlist on a router.
   * @param {object} extraSettings Further settings of hls.js, which override those of the recipe.
   */
  constructor(video, url, extraSettings = {}) {
    this.#extraSettings = extraSettings;
    this.#video = video;
    this.#url = url;
    this.#edges = new EdgeList(url);
    if (!Hls.isSupported()) {
      // iPhones before iOS 17.1 have no Media Source API, and play HLS themselves.
      this.#startNativePlayback();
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

  #startNativePlayback() {
    const video = this.#video;
    const load = () => {
      this.#progressedAt = performance.now();
      video.src = this.#url;
    };
    const retry = (state = /** @type {State} */ ("offline"), meanDelayMs = offlineRetryMs) => {
      if (!video.src) return;
      this.state = state;
      video.removeAttribute("src");
      video.load();
      setTimeout(load, meanDelayMs * (0.5 + Math.random()));
    };
    for (const type of ["error", "ended"]) video.addEventListener(type, () => retry());
    video.addEventListener("loadedmetadata", () => {
      // A finite duration is that of an ended broadcast; see #handlePlaylist.
      if (Number.isFinite(video.duration)) retry();
      else this.state = "live";
    });
    // The browser's own client may keep its last picture without an error, after a takedown too.
    setInterval(async () => {
      const hasProgressed = video.currentTime !== this.#playhead;
      this.#playhead = video.currentTime;
      if (hasProgressed || (video.paused && this.state === "live")) this.#progressedAt = performance.now();
      if (hasProgressed || !video.src) return;
      if (performance.now() - this.#progressedAt > sessionTimeoutMs) retry("connecting", 0);
      else if (this.state === "live" && !document.hidden && await detectRefusal(this.#url)) retry("refused", refusedRetryMs);
    }, nativeWatchdogIntervalMs);
    load();
  }

  #startSession() {
    const hls = new Hls({ ...settings, ...this.#extraSettings, ...this.#buildLoaderSettings(this.#edges) });
    this.hls = hls;
    this.#playlistLoadedAt = this.#seekCount = 0;
    this.#hasEnded = false;
    this.#relaxedAt = null;
    this.#edgeSelectedAt = this.#progressedAt = performance.now();
    this.#attemptCount = 1;
    hls.on(Hls.Events.MANIFEST_LOADED, () => (this.#edgeSelectedAt = performance.now()));
    hls.on(Hls.Events.LEVEL_LOADED, (/** @type {string} */ _, /** @type {any} */ event) => this.#handlePlaylist(event.details));
    const { lowLatencyMode, liveMaxLatencyDuration } = hls.config;
    hls.on(Hls.Events.FRAG_LOADED, (/** @type {string} */ _, /** @type {any} */ event) => {
      // This undoes #handleLiveSeek.
      if (this.#relaxedAt === null || this.state !== "live") return;
      const { start, first } = (event.part ?? event.frag).stats.loading;
      const isRetryDue = first - this.#relaxedAt > this.#partRetryMs;
      if (first - start > (isRetryDue ? 1000 * hls.latestLevelDetails.partTarget : maxPartRoundTripMs)) return;
      Object.assign(hls.config, { lowLatencyMode, liveMaxLatencyDuration });
      this.#relaxedAt = null;
      this.#restoredAt = first;
    });
    hls.on(Hls.Events.ERROR, (/** @type {string} */ _, /** @type {any} */ error) => this.#handleError(error));
    hls.attachMedia(this.#video);
    hls.loadSource(this.#url);
  }

  /**
   * Sends every request to the current edge, and repeats one that could not connect. hls.js's own failover is not
   * used: it stays with an edge that is silent or answers 503, and works once in five minutes.
   * @param {EdgeList} edges
   */
  #buildLoaderSettings(edges) {
    /** @type {(policy: any, retryCount: number, isTimeout: boolean, response: any, isRetried: boolean) => boolean} */
    const shouldRetry = (policy, retryCount, _, response, isRetried) => isRetried || (response?.code === 0 && retryCount < policy.maxNumRetry);
    const errorRetry = { ...retryPolicy, shouldRetry };
    const timeoutRetry = { ...retryPolicy, retryDelayMs: 0, maxRetryDelayMs: 0 };
    const partPolicy = Hls.DefaultConfig.fragLoadPolicy.default;
    return {
      pLoader: createPlaylistLoader((config, callbacks, load) => this.#loadManifest(config, callbacks, load)),
      playlistLoadPolicy: { default: { maxTimeToFirstByteMs: 2000, maxLoadTimeMs: 5000, errorRetry, timeoutRetry } },
      fragLoadPolicy: { default: { ...partPolicy, errorRetry: { ...errorRetry, maxNumRetry: partPolicy.errorRetry.maxNumRetry } } },
      /** @type {(request: XMLHttpRequest, url: string) => void} */
      xhrSetup: (request, url) => {
        if (url.includes("/index.m3u8")) return;
        const host = edges.getHost();
        request.open("GET", edges.resolveURL(url));
        request.addEventListener("error", () => {
          if (host === edges.getHost()) this.#switchEdge();
        });
      },
    };
  }

  /**
   * Asks the router for the multivariant playlist, and uses the saved one if it fails. A router can be lost with its region.
   * @type {ManifestHandler}
   */
  #loadManifest(config, callbacks, load) {
    const saved = this.#savedManifest;
    /** @type {(response: any, ...rest: any[]) => void} */
    const onSuccess = (response, ...rest) => {
      this.#savedManifest = { url: response.url, data: response.data };
      this.#edges.replaceEdges(response.data);
      callbacks.onSuccess(response, ...rest);
    };
    if (!saved) {
      load(config, { ...callbacks, onSuccess });
      return;
    }
    /** @type {(stats: any, context: any) => void} */
    const useSaved = (stats, context) => callbacks.onSuccess({ ...saved }, stats, context, null);
    /** @type {(error: any, context: any, details: any, stats: any) => void} */
    const onError = (error, context, details, stats) =>
      error.code >= 400 && error.code < 500 ? callbacks.onError(error, context, details, stats) : useSaved(stats, context);
    const loadPolicy = { maxTimeToFirstByteMs: routerTimeoutMs, maxLoadTimeMs: 2 * routerTimeoutMs, timeoutRetry: null, errorRetry: null };
    load({ ...config, loadPolicy }, { ...callbacks, onSuccess, onError, onTimeout: useSaved });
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
    setTimeout(() => this.#startSession(), meanDelayMs * (0.5 + Math.random()));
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
    this.#attemptCount = 0;
    this.edgeHost = new URL(details.url).host;
    this.cues = Object.values(details.dateRanges).map(parseCue);
  }

  /** @param {any} error hls.js's ErrorData. */
  #handleError(error) {
    const statusCode = error.response?.code;
    const reason = error.networkDetails?.getResponseHeader?.("Vaselka-Reason");
    // After a takedown, hls.js would keep its picture and try the other rungs. A 403 without a reason may be one edge's fault.
    if (!error.fatal && !(statusCode === 403 && reason)) {
      const isShed = error.details === Hls.ErrorDetails.LEVEL_LOAD_ERROR && reason === "rung-shed";
      if (isShed && this.hls) this.#leaveShedRung(error.context.level);
      return;
    }
    if (statusCode === 401 || statusCode === 403) this.#restartSession("refused", refusedRetryMs);
    else if (statusCode === 404) this.#restartSession("offline", offlineRetryMs);
    else this.#restartSession("connecting", offlineRetryMs / 4);
  }

  /**
   * Keeps the session below a rung that the edge has shed. hls.js would retry its playlist instead.
   * @param {number} level The rung's index. The lowest is never shed.
   */
  #leaveShedRung(level) {
    this.#edgeSelectedAt = performance.now();
    this.hls.stopLoad();
    this.hls.autoLevelCapping = level - 1;
    this.hls.nextLoadLevel = level - 1;
    this.hls.startLoad();
  }

  /**
   * hls.js loads one part per round trip, from the start of a segment. From a distant edge, that does not reach the playhead before
   * the latency causes the next seek, and so on without a picture. The session then continues with whole segments and more time.
   */
  #handleLiveSeek() {
    const isSkippingGaps = this.hls.latestLevelDetails?.fragments.some((/** @type {any} */ fragment) => fragment.gap);
    if (isSkippingGaps || ++this.#seekCount < 2) return;
    const now = performance.now();
    if (this.#relaxedAt === null) this.#partRetryMs = now - this.#restoredAt < maxFailedAttemptMs ? 2 * this.#partRetryMs : minPartRetryMs;
    this.#relaxedAt = now;
    this.hls.lowLatencyMode = false;
    this.hls.config.liveMaxLatencyDuration += 1;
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
      this.#seekCount = 0;
    } else if (this.state === "live" && !hasData && !this.#hasEnded) {
      this.state = "buffering";
      this.stallCount++;
    }
    if (!hasData && video.currentTime - this.#playhead > minLiveSeekSeconds) this.#handleLiveSeek();
    this.#playhead = video.currentTime;

    const playlistTimeoutMs = edgeTimeoutMs + (this.hls.lowLatencyMode ? 0 : segmentDurationMs);
    // A silent host stops the picture but not the playlists, and a new session would not help.
    const isHostSilent = now - this.#playlistLoadedAt < playlistTimeoutMs && this.hls.latestLevelDetails?.fragments.at(-1)?.gap;
    if (isHostSilent) this.#progressedAt = now;
    // The timeout grows, because on a slow link each new connection costs several round trips.
    const isEdgeSilent = now - this.#edgeSelectedAt > playlistTimeoutMs + edgeTimeoutMs * Math.min(this.#attemptCount, 3);
    if (this.#hasEnded && now - this.#progressedAt > endTimeoutMs && this.hls.inFlightFragments.main.state !== "FRAG_LOADING") {
      this.#restartSession("offline", offlineRetryMs);
    } else if (now - this.#progressedAt > sessionTimeoutMs) {
      this.#restartSession("connecting", 0);
    } else if (isEdgeSilent && this.hls.levels.length > 0 && !this.#hasEnded && this.#switchEdge()) {
      // Requests to a silent edge never fail, so they are canceled. The buffer is kept.
      this.hls.stopLoad();
      this.hls.startLoad();
    }
  }

  /** @returns {boolean} Whether there was another edge. */
  #switchEdge() {
    this.#edgeSelectedAt = performance.now();
    this.#attemptCount++;
    return this.#edges.advance();
  }
}

/**
 * @param {string} url The multivariant playlist on a router.
 * @returns {Promise<boolean>} Whether the router refuses the access.
 */
async function detectRefusal(url) {
  const response = await fetch(url.replace("/index.m3u8", "/authorize"), { cache: "no-store", signal: AbortSignal.timeout(routerTimeoutMs) }).catch(() => null);
  return response?.status === 403;
}

/**
 * @param {ManifestHandler} handleManifest Receives the requests for the multivariant playlist.
 * @returns {any} A class for hls.js's pLoader.
 */
function createPlaylistLoader(handleManifest) {
  return class extends Hls.DefaultConfig.loader {
    /** @type {(context: any, config: any, callbacks: any) => void} */
    load(context, config, callbacks) {
      if (context.type === "manifest") handleManifest(config, callbacks, (...rest) => super.load(context, ...rest));
      else super.load(context, config, callbacks);
    }
  };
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
