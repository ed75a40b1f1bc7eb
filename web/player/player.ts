import { AccessMonitor, cdnPathPattern, isAccessRefusal } from "./access-monitor.js";
import { Activity } from "./activity.js";
import { isCDNPath } from "./core/pathway.js";
import { findStreamID } from "./core/playlist-parser.js";
import { deadlineMs, selectCues, type Cue, type PastCue } from "./cues.js";
import { findBufferedRange } from "./element-controller.js";
import { NativePlayback } from "./native-playback.js";
import type { Playback, PlaybackObserver } from "./playback.js";
import type * as ReplayModule from "./replay/index.js";
import type { RecordingSource } from "./replay/recording.js";
import type { RecordingSummary, Replay } from "./replay/replay.js";
import { Reporter } from "./reporter.js";
import { type Fetch, requestOptions } from "./socket-pool.js";
import { SourcePlayback } from "./source-playback.js";
import { MediaSourceClass } from "./source-writer.js";
import type { State, Status } from "./status.js";

export interface PlayerOptions {
  /** In bit/s, for a small screen or a data saver. */
  maxBitrate?: number;
  /** Sends cookies to routers and edges of other origins, which need --cors-origins. A CDN's shared URLs get none. */
  withCredentials?: boolean;
}

const updateIntervalMs = 25;
const accessUpdateIntervalMs = 100;
/** The mean time before a new start after an end or a failure. */
const restartDelayMs = 2000;
/** That time grows by refusalBackoffFactor with each refusal, up to maxRestartDelayMs. */
const refusalBackoffFactor = 1.1;
const maxRestartDelayMs = 4000;
/** A shorter wait, such as a seek, is not shown as buffering. */
const minStallMs = 200;
/** It matches the last /live/{channel}/ or /replay/{channel}/ of a path, with the token before it. */
const channelPathPattern = /(?:\/t\/[^/]+)?((?:\/long-hold)?\/(?:live|replay)\/([^/?]+)\/)(?![^?]*\/(?:live|replay)\/)/;

/** It matches the query parameters that belong to one playlist request. */
const playlistParameterPattern = /^(_HLS_|CMCD=|report=)/;

/** Splits a URL below a channel's directory into its origin with any proxy's prefix, and that directory's path with the token. */
function splitChannelURL(url: string): [baseURL: string, channelPath: string] {
  const { index, 0: channelPath } = channelPathPattern.exec(url)!;
  return [url.slice(0, index), channelPath];
}

/** Returns the `authorize` resource in the directory of a CDN's playlist, with the query's signature. */
function buildCDNCheckURL(playlistURL: string): string {
  const url = new URL("authorize", playlistURL);
  url.search = new URL(playlistURL).search.slice(1).split("&").filter((parameter) => !playlistParameterPattern.test(parameter)).join("&");
  return url.href;
}

function removeToken(url: string): string {
  return url.replace(channelPathPattern, "$1");
}

function resolveURL(reference: string): string {
  const url = new URL(reference, location.href);
  if (!/^https?:\/\/.*\/live\/[^/]+\/index\.m3u8$/.test(url.origin + url.pathname)) {
    throw new TypeError(`url is "${reference}", expected http(s)://host/live/{channel}/index.m3u8`);
  }
  return url.href;
}

/** The Player, without the code that plays recordings. The watch page downloads that only when it is needed. */
export abstract class PlayerBase extends EventTarget {
  #video;
  /** It is #livePlayback or #replay. */
  #playback: Playback;
  #livePlayback: Playback;
  #replay?: Replay;
  /** It ends the wait of a seek that a later command has replaced. */
  #pendingSeek = new AbortController();
  /** It ends the calls of getRecording, at a change of the channel and at a pause. */
  #recordingLookups = new AbortController();
  #maxBitrate = 0;
  #withCredentials;
  #activity;
  #reporter = new Reporter();
  #accessMonitor;
  /** The origin and path prefix of an edge, other than a CDN, that has served the current channel, or "". */
  #edgeBaseURL = "";
  /** The newest playlist of the current channel that a CDN has served, or "". */
  #cdnPlaylistURL = "";
  #lifetime = new AbortController();
  #offerDates = new Map<string, number>();
  #url = "";
  #nextURL = "";
  /** The path prefix with the token that setToken has given the current channel, or "". */
  #tokenPrefix = "";
  #state: State = "connecting";
  /** The state to report while there is no picture. */
  #idleState: State = "connecting";
  #errorMessage = "";
  #isRunning = false;
  /** It is false while the element can only be playing what it buffered before a pause. */
  #hasSessionMedia = false;
  /** The stream of the element's media. It is undefined before the first media playlist. */
  #streamID?: string;
  /** A server has listed a broadcast, so a viewer who has no picture misses it, whatever idleState is. */
  #hasBroadcast = false;
  /** When a playlist last said that the host is away. */
  #absenceTime = -Infinity;
  /** It runs the next update of a running session, or starts a new session. */
  #timer?: number;
  #stallCount = 0;
  /** The number of refusals since the last load or the last frame. */
  #refusalCount = 0;
  /** The time of the last update, and the element's time then, both in milliseconds. */
  #lastSample = { time: 0, mediaTime: 0 };
  /** When the picture last moved. It is undefined before the first frame. */
  #progressTime?: number;
  /** When the picture last moved, or had no media to move to. */
  #healthyTime = 0;
  /** When the session started, or an edge last delivered media bytes of its channel. */
  #deliveryTime = 0;

  constructor(video: HTMLVideoElement, options: PlayerOptions = {}) {
    super();
    const { signal } = this.#lifetime;
    this.#withCredentials = Boolean(options.withCredentials);
    const observer: PlaybackObserver = {
      getCredentials: this.#getCredentials,
      fetchPlaylist: this.#fetchPlaylist, applyToken: this.#applyToken, handleDelivery: () => (this.#deliveryTime = performance.now()),
    };
    this.#video = video;
    this.#playback = this.#livePlayback = MediaSourceClass ? new SourcePlayback(video, observer, signal) : new NativePlayback(video, observer);
    this.#activity = new Activity(video, this.#updateActivity, signal);
    this.#accessMonitor = new AccessMonitor({
      listCheckURLs: () => this.#listCheckURLs(),
      hasToken: () => this.#url !== removeToken(this.#url),
      sendCheck: (url, signal) => fetch(url, { ...requestOptions, cache: "no-store", signal, credentials: this.#getCredentials(url) }),
      handleRefusal: (status, message) => this.#handleRefusal(status, message),
    });
    const accessTimer = setInterval(() => {
      const isPictureVisible = this.#activity.isVisible && (video.src || (video.poster && this.#idleState === "connecting"));
      if (this.#url && (this.#isRunning || isPictureVisible)) this.#accessMonitor.update();
    }, accessUpdateIntervalMs);
    signal.addEventListener("abort", () => clearInterval(accessTimer));
    this.setMaxBitrate(options.maxBitrate ?? 0);
    addEventListener("online", () => this.#isReconnecting() && this.#startSession(), { signal });
  }

  get state(): State {
    return this.#state;
  }

  /** Plays the multivariant playlist at url, in place of the current channel. */
  load(url: string): void {
    [this.#url, this.#nextURL, this.#tokenPrefix, this.#edgeBaseURL, this.#cdnPlaylistURL, this.#refusalCount] = [resolveURL(url), "", "", "", "", 0];
    this.#pendingSeek.abort();
    this.#abortRecordingLookups();
    this.#clearPicture("connecting");
    this.#selectPlayback(this.#livePlayback);
    this.#reporter.clearTimes();
    this.#activity.clearPause();
    if (this.#activity.isWatched) this.#startSession();
  }

  /** Prepares the load of another channel: it finds its edge and connects to it. The empty URL ends that. */
  prefetch(url: string): void {
    this.#nextURL = url && resolveURL(url);
    if (this.#isRunning) this.#playback.prefetch?.(this.#nextURL);
  }

  /**
   * Plays the channel's recording from date, or from its start if that is later. The player returns to live at the recording's end.
   * broadcastID defaults to the one that is being replayed, or else the newest. Without such a recording, the promise
   * rejects and playback continues.
   */
  async seek(date: Date | number | string, broadcastID?: string): Promise<void> {
    const time = new Date(date).getTime();
    if (Number.isNaN(time)) throw new TypeError(`date is "${date}", expected a Date, Unix milliseconds or an ISO 8601 text`);
    this.#pendingSeek.abort();
    const { signal } = (this.#pendingSeek = new AbortController());
    const replay = await this.#loadReplay();
    const recording = await replay.findRecording(this.#describeRecordingSource(broadcastID), signal).catch((error) => {
      if (!signal.aborted) throw error;
    });
    if (!recording || signal.aborted) return;
    if (!this.#isReplay()) this.#clearPicture("connecting");
    this.#selectPlayback(replay);
    replay.seek(recording, time);
    this.#stopSession();
    this.setPaused(false);
  }

  /** Ends a replay. */
  returnToLive(): void {
    this.#pendingSeek.abort();
    if (!this.#isReplay()) return;
    const nextURL = this.#nextURL;
    this.load(this.#url);
    this.prefetch(nextURL);
  }

  /** Describes the recording that seek would play. The promise rejects if there is none, after 10 s, and at a pause or a load. */
  async getRecording(broadcastID?: string): Promise<RecordingSummary> {
    const { signal } = this.#recordingLookups;
    return (await this.#loadReplay()).describeRecording(this.#describeRecordingSource(broadcastID), signal);
  }

  /** Replaces the playback token of the current channel, live and in a replay. Playback continues, or resumes if it was refused. */
  setToken(token: string): void {
    if (!/^[\w.-]+$/.test(token ?? "")) throw new TypeError("token is not a JSON Web Token");
    this.#tokenPrefix = `/t/${token}`;
    this.#url = this.#applyToken(this.#url);
    this.#accessMonitor.discardChecks();
    // A browser's own HLS client keeps the URLs that it has.
    if (!MediaSourceClass || !this.#isRunning) this.#stopSession();
    if (!this.#lifetime.signal.aborted) this.#updateActivity();
  }

  /** Limits the bitrate from the next segment on. 0 removes the limit. */
  setMaxBitrate(bitrate: number): void {
    this.#playback.setMaxBitrate?.((this.#maxBitrate = bitrate));
  }

  /** Pauses or resumes as the element's own controls do, but also while there is no picture. */
  setPaused(isPaused: boolean): void {
    this.#activity.setPaused(isPaused);
  }

  /** Ends all requests, and releases the element. */
  destroy(): void {
    this.#lifetime.abort();
    this.#recordingLookups.abort();
    this.#pendingSeek.abort();
    this.#stopSession();
    this.#clearPicture("ended");
  }

  getStatus(): Status {
    const [{ currentTime }, status] = [this.#video, this.#playback.getStatus()];
    const { frameDate, liveDate, rung } = status;
    return {
      state: this.#state, isReplay: this.#isReplay(), isSeeking: Boolean(status.isSeeking), captureDate: frameDate, rungName: rung?.name, bitrate: rung?.bitrate,
      latencySeconds: frameDate && liveDate && (liveDate - frameDate) / 1000, isLatencyEstimated: !status.isSourceDelayMeasured,
      sourceDelaySeconds: status.sourceDelayMs / 1000, isReconnecting: this.#isReconnecting(),
      bufferSeconds: (findBufferedRange(this.#video, currentTime)?.end ?? currentTime) - currentTime,
      stallCount: this.#stallCount, throughput: status.throughput ?? 0, edge: status.server, errorMessage: this.#errorMessage,
    };
  }

  /** Returns the cues to display now. There are none without a current playlist, because they may have changed. */
  getCues(): Cue[] {
    const { cues, frameDate = 0, liveDate } = this.#playback.getStatus();
    return liveDate && this.#isRunning ? selectCues(cues, frameDate, liveDate, this.#offerDates) : [];
  }

  /** Returns the cues that the recorded frame on the screen had. getCues has none during a replay, because these are not on offer. */
  getPastCues(): PastCue[] {
    if (!this.#isReplay()) return [];
    const { cues, frameDate = 0 } = this.#playback.getStatus();
    return selectCues(cues, frameDate, frameDate + deadlineMs).map(({ id, attributes, isSoldOut }) => ({ id, attributes, isSoldOut }));
  }

  protected abstract importReplay(): Promise<typeof ReplayModule>;

  #isReplay(): boolean {
    return this.#playback !== this.#livePlayback;
  }

  #describeRecordingSource(broadcastID = this.#isReplay() ? this.#replay!.recording.broadcastID : undefined): RecordingSource {
    const liveURL = this.#url;
    // A recording can outlive its channel's playback, and the next channel may have the same name at another service.
    const applyToken = (url: string) => (removeToken(liveURL) === removeToken(this.#url) ? this.#applyToken(url) : url);
    return { liveURL, applyToken, getCredentials: this.#getCredentials, broadcastID, server: this.#playback.getStatus().server };
  }

  #abortRecordingLookups(): void {
    this.#recordingLookups.abort();
    this.#recordingLookups = new AbortController();
  }

  /** A moderator's token is accepted only below /replay/. */
  #listCheckURLs(): string[] {
    const [routerBaseURL, channelPath] = splitChannelURL(this.#url);
    const directories = this.#isReplay() ? this.#replay!.recording.knownDirectories : [];
    const edgeDirectory = directories.find((directory) => !cdnPathPattern.test(directory));
    const cdnDirectory = directories.find((directory) => cdnPathPattern.test(directory));
    const edgeBaseURL = edgeDirectory ? splitChannelURL(edgeDirectory)[0] : this.#edgeBaseURL;
    // A recording's directory is one level below its channel's.
    const cdnURL = cdnDirectory ? new URL("../authorize", cdnDirectory).href : this.#cdnPlaylistURL && buildCDNCheckURL(this.#cdnPlaylistURL);
    const path = this.#isReplay() ? channelPath.replace(/\/live(\/[^/]+\/)$/, "/replay$1") : channelPath;
    return [`${routerBaseURL}${path}authorize`, edgeBaseURL && `${edgeBaseURL}${path}authorize`, cdnURL].filter(Boolean);
  }

  /** Removes everything of the show, and keeps asking, because a channel may be restored or become public. */
  #handleRefusal(status: number, message: string): void {
    const delayMs = Math.min(restartDelayMs * refusalBackoffFactor ** this.#refusalCount++, maxRestartDelayMs);
    this.#restartLater(status === 403 ? "refused" : "missing", message, delayMs);
    this.#playback = this.#livePlayback;
    this.setMaxBitrate(this.#maxBitrate);
    this.#activity.clearPause();
  }

  async #loadReplay(): Promise<Replay> {
    if (!this.#url) throw new Error("the player has no channel: call load first");
    const { createReplayPlayback } = await this.importReplay();
    return (this.#replay ??= createReplayPlayback(this.#video, this.#lifetime.signal));
  }

  #selectPlayback(playback: Playback): void {
    if (playback === this.#playback) return;
    this.#stopSession();
    (this.#playback = playback).setMaxBitrate?.(this.#maxBitrate);
  }

  #getReportedStatus(): Status {
    return { ...this.getStatus(), state: this.#hasBroadcast && this.#state === this.#idleState ? "connecting" : this.#state };
  }

  #isReconnecting(): boolean {
    return this.#isRunning && performance.now() > this.#deliveryTime + deadlineMs && !this.#playback.getStatus().isPlaylistCurrent;
  }

  /** Gives the newest token to a URL of the current channel. A CDN's URL has a signature instead, which a router renews when it is refused. */
  #applyToken = (url: string): string => this.#tokenPrefix && url.replace(channelPathPattern, (path, channelPath, name) =>
    (this.#url.includes(`/live/${name}/index.m3u8`) && !cdnPathPattern.test(url) ? this.#tokenPrefix + channelPath : path)) || url;

  /** A CDN's responses allow any origin, which a browser accepts only without credentials. */
  #getCredentials = (url: string): RequestCredentials => (this.#withCredentials && !cdnPathPattern.test(url) ? "include" : "same-origin");

  /** A prefetch is no viewing: it has its own token and no report, and its refusal changes no state. */
  #fetchPlaylist = async (url: string, signal: AbortSignal, isPrefetch = false, sendRequest: Fetch = fetch): Promise<Response> => {
    if (!isPrefetch) url = this.#applyToken(url);
    const isRouter = url.split("?")[0] === this.#url.split("?")[0];
    const request = this.#reporter.fetchPlaylist(url, signal, isPrefetch, isRouter,
      (reportURL, options) => sendRequest(reportURL, { ...options, credentials: this.#getCredentials(url) }));
    if (isPrefetch) return request;
    const response = await this.#accessMonitor.observePlaylist(request, signal);
    if (response.status === 200) this.#hasBroadcast = true;
    if (!signal.aborted && !url.includes("/index.m3u8")) {
      if (response.ok && isCDNPath(url)) this.#cdnPlaylistURL = url;
      else if (response.ok) [this.#edgeBaseURL] = splitChannelURL(url);
      let streamID = new URL(url).searchParams.get("stream");
      if (!streamID && !this.#streamID && response.ok) streamID = findStreamID(await response.clone().text());
      if (streamID && !signal.aborted) this.#followStream(streamID);
    }
    // A 403 without a reason may come from one edge's wrong clock or missing key. The core then tries the backup, and the access monitor the router.
    const isFinal = isRouter ? response.status === 403 || response.status === 404 : response.status === 403 && response.headers.has("Vaselka-Reason");
    // The refusal of a token that has been replaced meanwhile is one failed request.
    if (!isFinal || isCDNPath(url) || url !== this.#applyToken(url)) return response;
    const message = (await response.text()).trim();
    signal.throwIfAborted();
    if (isAccessRefusal(response)) {
      this.#handleRefusal(response.status, message);
    } else {
      // A router that saw the end dates it. One that started since then cannot.
      const hasEnded = response.headers.has("Last-Modified") || this.#progressTime || this.#idleState === "ended" || this.#state === "away";
      this.#restartLater(hasEnded ? "ended" : "offline");
    }
    return response;
  };

  /** Another stream may have lower numbers, which the session would take for a stale edge's. */
  #followStream(streamID: string): void {
    this.#streamID ??= streamID;
    if (streamID === this.#streamID) return;
    this.#clearPicture("connecting");
    this.#startSession();
  }

  /** Downloads only for a viewer who sees or hears the result, and returns to live afterwards. */
  #updateActivity = (): void => {
    if (!this.#url) return;
    if (!this.#activity.isWatched) {
      this.#stopSession();
      if (this.#state !== "paused") this.#abortRecordingLookups();
      this.#setState("paused");
    } else if (!this.#isRunning) {
      this.#startSession();
    }
  };

  #startSession(): void {
    [this.#isRunning, this.#hasSessionMedia] = [true, false];
    this.#deliveryTime = this.#healthyTime = performance.now();
    this.#reporter.restartJoin(this.#getReportedStatus());
    this.#playback.load(this.#url);
    this.#playback.prefetch?.(this.#nextURL);
    this.#update();
  }

  #stopSession(): void {
    clearTimeout(this.#timer);
    this.#playback.stop();
    this.#isRunning = false;
  }

  #restartLater(state: State, errorMessage = "", delayMs = restartDelayMs): void {
    this.#stopSession();
    this.#clearPicture(state, errorMessage);
    // The viewers of one channel must not return at once.
    this.#timer = setTimeout(this.#updateActivity, delayMs * (0.5 + Math.random()));
  }

  #clearPicture(state: State, errorMessage = ""): void {
    this.#playback.clear();
    this.#accessMonitor.discardChecks();
    this.#offerDates.clear();
    this.#video.removeAttribute("src");
    this.#video.load();
    [this.#idleState, this.#errorMessage, this.#progressTime, this.#streamID] = [state, errorMessage, undefined, undefined];
    this.#hasBroadcast &&= state === "failed";
    this.#setState(state);
  }

  #update = (): void => {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(this.#update, Math.min(updateIntervalMs, Math.ceil(this.#playback.update())));
    const [now, { hasEnded, hasMedia, isHostAway, error }] = [performance.now(), this.#playback.getStatus()];
    this.#hasSessionMedia ||= hasMedia;
    if (this.#detectProgress(now) && this.#hasSessionMedia) [this.#progressTime, this.#errorMessage, this.#refusalCount] = [now, "", 0];
    if (this.#progressTime === now || !hasMedia) this.#healthyTime = now;
    if (hasEnded) return this.#isReplay() ? this.returnToLive() : this.#restartLater("ended");
    if (error || now > this.#healthyTime + this.#playback.progressTimeoutMs) {
      return this.#restartLater("failed", error?.message || "the browser does not play the media");
    }
    const isMoving = now - (this.#progressTime ?? -Infinity) < minStallMs;
    if (isHostAway) this.#absenceTime = now;
    // For the viewer, an absence lasts until the picture moves again, or is overdue.
    const isResuming = this.#state === "away" && !isMoving && now < this.#absenceTime + deadlineMs;
    if ((isHostAway || isResuming) && !this.#isReconnecting()) this.#setState("away");
    else if (this.#progressTime === undefined) this.#setState(this.#idleState);
    else this.#setState(!isMoving ? "buffering" : this.#isReplay() ? "replay" : "live");
    // A viewer who has left live misses no deal.
    if (!this.#isReplay()) this.#reporter.addSample(this.#getReportedStatus());
  };

  /** readyState does not tell: WebKit keeps it while a change of rate stops the picture. A seek is no progress. */
  #detectProgress(now: number): boolean {
    const previous = this.#lastSample;
    this.#lastSample = { time: now, mediaTime: 1000 * this.#video.currentTime };
    const advanceMs = this.#lastSample.mediaTime - previous.mediaTime;
    return advanceMs > 0 && advanceMs < 2 * (now - previous.time) + minStallMs && !this.#video.seeking;
  }

  #setState(state: State): void {
    if (state === this.#state) return;
    if (state === "buffering" && this.#state === "live") this.#stallCount++;
    this.#state = state;
    // A listener may call the player, which is in the middle of a change.
    queueMicrotask(() => this.dispatchEvent(new Event("statechange")));
  }
}
