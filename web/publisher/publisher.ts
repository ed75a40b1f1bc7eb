import { findEndpoint } from "./regions.js";
import { addParameters, type Continuation, Session } from "./session.js";
import { Refusal, type State, type Status } from "./status.js";

export interface PublisherOptions {
  /** The channel's host page on a router, such as https://live.example.com/host/shop. */
  url: string | URL;
  streamKey: string;
}

/** What a router tells a host. */
interface Directory {
  whip_urls: string[];
  /** The region of each of whip_urls, if the cluster has regions. */
  regions?: Record<string, string>;
  viewer_count?: number;
  can_deliver?: boolean;
}

const checkIntervalMs = 50;
const reportIntervalMs = 1000;
/** It exceeds the time in which a router learns a new session's audience token, and then answers a request with it. */
const maxAudienceAgeMs = 8000;
const maxDirectoryAgeMs = 5000;
/** An attempt's timeout doubles with each round of all nodes, so that a slow link connects too. */
const attemptTimeoutMs = { first: 2500, max: 10_000 };
/** An offer shares the uplink with the session on a draining node, so it waits this long after a full node's refusal. */
const moveIntervalMs = 3000;
/** A node may hold the last picture of a lost session for 10 s, and so keep the channel from its successor. */
const handoverTimeoutMs = 15_000;
/** A host stays live for this long while it moves to a session that has not committed anything yet. */
const firstCommitTimeoutMs = 4000;
/** A node answers a request for an end within 5 s. The total is the default idle timeout, which ends the broadcast anyway. */
const endTimeoutMs = { attempt: 7000, total: 180_000 };
/** A region that is cut off, or a node that has refused an offer, is avoided for this long. */
const avoidanceMs = { region: 30_000, endpoint: 5000 };
/** Of the 3 s in which a deal must reach a viewer, the cluster and the player need half. */
const maxDelaySeconds = 1.5;

function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** Publishes a camera and a microphone to a Vaselka Live channel. It dispatches `statechange` when `state` changes. */
export class Publisher extends EventTarget {
  #directoryURL: string;
  #streamKey: string;
  #directory: Directory = { whip_urls: [] };
  #directoryTime = -Infinity;
  /** The newest directory that described the audience. time is that of its arrival, or else of the first commit since start. */
  #audience: { directory?: Directory; time?: number } = {};
  #stream = new MediaStream();
  #state: State = "idle";
  #error?: Error;
  #isUnconfirmed = false;
  /** The region of the newest session, or "". */
  #region = "";
  /** The last time at which each region, or each endpoint, refused this host. */
  #refusalTimes = new Map<string, number>();
  /** The last time at which an attempt at each endpoint failed, which may have been the uplink's fault. */
  #failureTimes = new Map<string, number>();
  /** The last time at which the state was confirmed as live. */
  #liveTime = -Infinity;
  /** Keeps an automatic reconnection from reopening a show that has been ended meanwhile, and from joining the next one. */
  #continuation: Continuation = {};
  /** The broadcast that start has named has committed nothing since. The host may have left, so no new one may replace it. */
  #isResuming = false;
  #pendingEnd?: Promise<void>;
  /** The outcome of the newest end, until that is known. */
  #unconfirmedEnd?: Promise<Error | undefined>;
  #lifetime = new AbortController();
  /** A session that has become silent is kept until its successor is connected, because most outages end first. */
  #session?: Session;
  #successor?: Session;

  constructor(options: PublisherOptions) {
    super();
    const url = new URL(options.url, location.href);
    if (!/\/host\/[^/]+$/.test(url.pathname)) throw new TypeError(`url has the path "${url.pathname}", expected /host/{channel}`);
    this.#directoryURL = `${url.origin}${url.pathname}/ingest.json`;
    this.#streamKey = options.streamKey.trim();
    if (!/^[!-~]+$/.test(this.#streamKey)) throw new TypeError("streamKey is empty or has characters that no key has");
    // The router's region may fail before start, and the directory names the nodes of the others.
    this.#updateDirectory().catch(() => {});
  }

  get state(): State {
    return this.#state;
  }

  /**
   * Publishes the stream's first video track and its first audio track, if it has one, until stop is called. It connects
   * only after a pending stop has finished. With `broadcastID`, it continues that broadcast or none.
   */
  start(stream: MediaStream, { broadcastID }: { broadcastID?: string } = {}): void {
    if (stream.getVideoTracks().length === 0) throw new TypeError("stream has no video track");
    this.#releaseSession()?.close();
    this.#stream = new MediaStream([...stream.getVideoTracks().slice(0, 1), ...stream.getAudioTracks().slice(0, 1)]);
    const { signal } = this.#lifetime = new AbortController();
    [this.#continuation, this.#isResuming] = [broadcastID ? { broadcast_id: broadcastID } : {}, Boolean(broadcastID)];
    if (broadcastID) this.#liveTime = performance.now(); // The session of a previous page may still hold the channel.
    this.#audience = {};
    this.#setState("connecting");
    void this.#pollReports(signal);
    this.#maintainSession(signal).catch((error: Error) => {
      if (signal.aborted) return;
      this.#releaseSession()?.close();
      this.#setState(error instanceof Refusal && ["ended", "timed_out"].includes(error.reason) ? "ended" : "refused", error);
    });
  }

  /** Replaces the track of the same kind without an interruption, as for a change of camera. */
  async replaceTrack(track: MediaStreamTrack): Promise<void> {
    this.#stream = new MediaStream(this.#stream.getTracks().map((current) => (current.kind === track.kind ? track : current)));
    await Promise.all([this.#session?.replaceTrack(track), this.#successor?.replaceTrack(track)]);
  }

  /**
   * Ends the broadcast. With `keepsBroadcast`, viewers wait for the host's return instead. The tracks keep running.
   * The state is `ended` when the promise resolves, or `refused` if the broadcast may still be open. A publisher that is not
   * publishing keeps its state.
   */
  async stop({ keepsBroadcast = false } = {}): Promise<void> {
    if (!this.#isPublishing()) return this.#pendingEnd;
    const session = this.#releaseSession();
    if (keepsBroadcast && !this.#unconfirmedEnd) {
      session?.close();
      return this.#setState("ended");
    }
    const { signal } = this.#lifetime = new AbortController();
    const end = this.#unconfirmedEnd = keepsBroadcast && this.#unconfirmedEnd || this.#endBroadcast(session);
    this.#pendingEnd = end.then((error) => {
      if (this.#unconfirmedEnd === end) this.#unconfirmedEnd = undefined;
      if (!signal.aborted) this.#setState(error ? "refused" : "ended", error);
    });
    this.#setState("ending");
    return this.#pendingEnd;
  }

  getStatus(): Status {
    const session = this.#state === "live" ? this.#session : undefined;
    const delaySeconds = session?.report?.delay_seconds;
    const isAudienceCurrent = performance.now() - (this.#audience.time ?? Infinity) < maxAudienceAgeMs;
    const directory = session && isAudienceCurrent ? this.#audience.directory : undefined;
    return {
      state: this.#state,
      isUnconfirmed: this.#state === "reconnecting" && this.#isUnconfirmed,
      isStandby: this.#state === "reconnecting" && Boolean(this.#session?.report?.standby && this.#session.isReportCurrent),
      broadcastID: this.#isPublishing() ? this.#continuation.broadcast_id : undefined,
      delaySeconds,
      isLate: session?.isReportOverdue || (delaySeconds ?? 0) > maxDelaySeconds,
      viewerCount: directory?.viewer_count,
      canDeliver: directory?.can_deliver,
      isDeliveryUnknown: Boolean(session) && !isAudienceCurrent,
      isServiceReachable: performance.now() - this.#directoryTime < maxDirectoryAgeMs,
      errorReason: this.#error instanceof Refusal ? this.#error.reason : this.#error ? "unavailable" : "",
      errorMessage: this.#error?.message ?? "",
    };
  }

  #isPublishing(): boolean {
    return ["connecting", "live", "reconnecting"].includes(this.#state);
  }

  #setState(state: State, error?: Error): void {
    const isChanged = state !== this.#state;
    [this.#state, this.#error] = [state, error];
    if (isChanged) this.dispatchEvent(new Event("statechange"));
  }

  /** Stops all attempts to connect. The caller closes the returned session. */
  #releaseSession(): Session | undefined {
    const session = this.#session;
    this.#session = undefined;
    this.#lifetime.abort();
    return session;
  }

  /** Returns the last error unless the cluster confirms the end. Only the first attempt needs a session, whose last frames it publishes. */
  async #endBroadcast(session: Session | undefined): Promise<Error | undefined> {
    const [startTime, continuation, previousEnd] = [performance.now(), this.#continuation, this.#pendingEnd];
    if (await session?.endBroadcast().then(() => true, () => false)) return;
    await previousEnd;
    for (let failureCount = 0; ; failureCount++) {
      try {
        if (this.#directory.whip_urls.length === 0) await this.#updateDirectory();
        const response = await fetch(addParameters(this.#selectEndpoint(failureCount, session), { ...continuation, end_broadcast: "true" }), {
          method: "DELETE", headers: { Authorization: `Bearer ${this.#streamKey}` }, keepalive: true, signal: AbortSignal.timeout(endTimeoutMs.attempt),
        });
        if (response.ok) return;
        throw new Refusal(await response.text());
      } catch (error) {
        if (error instanceof Refusal && this.#isFinal(error) || performance.now() - startTime > endTimeoutMs.total) return error as Error;
        this.#updateDirectory().catch(() => {}); // The previous one stays in use.
        await sleep(reportIntervalMs / 2);
      }
    }
  }

  /** The encoder that makes the channel busy may be this publisher's own lost session. */
  #isFinal(refusal: Refusal): boolean {
    if (refusal.reason === "timed_out") return this.#isResuming;
    return refusal.isFinal && !(refusal.reason === "busy" && performance.now() - this.#liveTime < handoverTimeoutMs);
  }

  /** Rejects with a final refusal, or when signal is aborted. */
  async #maintainSession(signal: AbortSignal): Promise<never> {
    await this.#pendingEnd; // A session would otherwise join the broadcast that is being ended.
    for (let failureCount = 0, nextMoveTime = 0; ;) {
      const canStay = await this.#checkSession(signal);
      if (canStay || this.#state === "live" && performance.now() < nextMoveTime) {
        if (canStay && this.#state === "live") failureCount = 0;
        await sleep(2 * checkIntervalMs);
        continue;
      }
      try {
        await this.#replaceSession(failureCount++, signal);
      } catch (error) {
        if (signal.aborted || error instanceof Refusal && error.isFinal) throw error;
        if (this.#state !== "live") this.#error = error as Error;
        else if (error instanceof Refusal && error.reason === "at_capacity") nextMoveTime = performance.now() + moveIntervalMs;
      }
    }
  }

  /** Updates the state, and reports whether the session can stay. */
  async #checkSession(signal: AbortSignal): Promise<boolean> {
    const session = this.#session;
    const isConnected = await session?.checkConnection();
    if (session?.isClosedByNode && !session.report?.refusal) await session.updateReport();
    signal.throwIfAborted();
    const refusal = session?.report?.refusal ? new Refusal(session.report.refusal) : undefined;
    if (refusal && this.#isFinal(refusal)) throw refusal;
    this.#error ??= refusal;
    if (refusal?.reason === "isolated") this.#refusalTimes.set(this.#region, performance.now());
    if (refusal?.reason === "timed_out") this.#continuation = {};
    const broadcastID = session?.report?.broadcast_id;
    if (broadcastID) [this.#continuation, this.#isResuming] = [{ broadcast_id: broadcastID }, false];
    this.#isUnconfirmed = Boolean(isConnected && !session?.isReportCurrent);
    if (isConnected && session?.report?.live && session.isReportCurrent) {
      this.#liveTime = performance.now();
      this.#audience.time ??= this.#liveTime;
      this.#setState("live");
    } else if (this.#state === "live" && (!isConnected || broadcastID || performance.now() - this.#liveTime > firstCommitTimeoutMs)) {
      this.#setState("reconnecting", refusal);
      void session?.updateReport(); // The packet with which the node closed the session may have been lost.
    }
    return Boolean(isConnected && !session?.report?.draining);
  }

  /** Makes one attempt at a new session. It gives up if the current one recovers first. */
  async #replaceSession(failureCount: number, signal: AbortSignal): Promise<void> {
    const roundCount = failureCount / Math.max(this.#directory.whip_urls.length, 1);
    if (roundCount > 0 && Number.isInteger(roundCount)) await sleep(reportIntervalMs * (0.5 + Math.random()));
    if (this.#directory.whip_urls.length === 0) await this.#updateDirectory();
    let endpointURL: string | undefined;
    let isSearching = Boolean(this.#directory.regions);
    const search = isSearching && this.#findEndpointInAnyRegion().then((url) => { [endpointURL, isSearching] = [url, false]; });
    do {
      if (isSearching) await Promise.race([search, sleep(checkIntervalMs)]);
      if (await this.#checkSession(signal)) return;
    } while (isSearching);

    const successor = this.#successor = new Session(endpointURL ?? this.#selectEndpoint(failureCount, this.#session), this.#streamKey);
    const attempt = new AbortController();
    const timeoutMs = Math.min(attemptTimeoutMs.first * 2 ** Math.floor(roundCount), attemptTimeoutMs.max);
    setTimeout(() => attempt.abort(new Error(`no connection to ${successor.endpointURL} within ${timeoutMs} ms`)), timeoutMs);
    // Viewers would see the pictures twice that two sessions send, so the successor's video waits for the end of the current one.
    successor.negotiate(this.#stream, this.#continuation, attempt.signal)
      .then(() => this.#session ?? successor.startVideo(), (error) => attempt.abort(error));
    let unused: Session | undefined = successor;
    try {
      while (!await successor.checkConnection()) {
        await sleep(checkIntervalMs);
        attempt.signal.throwIfAborted();
        if (await this.#checkSession(signal)) return;
      }
      signal.throwIfAborted();
      [unused, this.#session] = [this.#session, successor];
      this.#region = this.#listEndpoints().find(({ url }) => url === successor.endpointURL)?.region ?? "";
    } catch (error) {
      this.#failureTimes.set(successor.endpointURL, performance.now());
      if (error instanceof Refusal) this.#refusalTimes.set(successor.endpointURL, performance.now());
      throw error;
    } finally {
      attempt.abort();
      unused?.close();
      if (this.#session === successor) successor.startVideo();
      if (this.#successor === successor) this.#successor = undefined;
    }
  }

  /** Returns the nodes in the router's order, with that of lastSession last. */
  #listEndpoints(lastSession?: Session): { url: string; region: string }[] {
    const getRank = (url: string) => Number(url === lastSession?.endpointURL);
    return this.#directory.whip_urls.map((url) => ({
      // A router behind a proxy that ends TLS cannot tell that the page uses it.
      url: this.#directoryURL.startsWith("https:") ? url.replace(/^http:/, "https:") : url,
      region: this.#directory.regions?.[url] ?? "",
    })).sort((first, second) => getRank(first.url) - getRank(second.url));
  }

  #selectEndpoint(failureCount: number, lastSession?: Session): string {
    const endpoints = this.#listEndpoints(lastSession);
    if (endpoints.length === 0) throw new Error("the cluster has no ingest node");
    return endpoints[failureCount % endpoints.length].url;
  }

  /** Stays in the region of the last session while any of its nodes accepts hosts. It never rejects, and returns undefined if no node is left. */
  async #findEndpointInAnyRegion(): Promise<string | undefined> {
    const isAvoided = (name: string, durationMs: number) => performance.now() - (this.#refusalTimes.get(name) ?? -Infinity) < durationMs;
    const endpoints = this.#listEndpoints(this.#session)
      .filter(({ url, region }) => !isAvoided(url, avoidanceMs.endpoint) && !isAvoided(region, avoidanceMs.region));
    const getFailureTime = (url: string) => this.#failureTimes.get(url) ?? 0;
    if (endpoints.length === 0) return;
    const homeRegion = this.#region || endpoints[0].region;
    const listURLs = (name: string) => endpoints.filter(({ region }) => region === name).map(({ url }) => url)
      .sort((first, second) => getFailureTime(first) - getFailureTime(second));
    const otherRegions = [...new Set(endpoints.map(({ region }) => region))].filter((region) => region !== homeRegion);
    return findEndpoint(listURLs(homeRegion), otherRegions.map(listURLs)).catch(() => listURLs(homeRegion).at(0));
  }

  async #updateDirectory(): Promise<void> {
    const url = `${this.#directoryURL}?audience_token=${this.#session?.report?.audience_token ?? ""}`;
    const response = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(attemptTimeoutMs.max) });
    if (!response.ok) throw new Refusal(await response.text());
    [this.#directory, this.#directoryTime] = [await response.json(), performance.now()];
    if (this.#directory.can_deliver !== undefined) this.#audience = { directory: this.#directory, time: this.#directoryTime };
  }

  /** Keeps the directory current too, so that a reconnection does not wait for it. */
  async #pollReports(signal: AbortSignal): Promise<void> {
    const repeatTask = async (intervalMs: number, runTask: () => Promise<void> | undefined) => {
      for (await sleep(intervalMs); !signal.aborted; await sleep(intervalMs)) await runTask();
    };
    await Promise.all([
      repeatTask(reportIntervalMs, () => this.#session?.updateReport()),
      repeatTask(2 * reportIntervalMs, () => this.#updateDirectory().catch(() => {})), // The previous one stays in use.
    ]);
  }
}
