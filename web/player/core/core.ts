import { findConnection, releasePrevious } from "./connection.js";
import type { Driver, Environment, Settings } from "./driver.js";
import { handleMediaRefusal, handlePlaylistRefusal, recordDisconnection, recordReceipt, type Refusal } from "./events.js";
import { describeActive, recordConnected } from "./failover.js";
import { parseBitrateCeiling, parseSendTime, parseUpstreamDelay } from "./fields.js";
import { adoptMultivariant } from "./ladder.js";
import { completeEntry, recordProgress } from "./measurement.js";
import { parseMultivariant, parseSource, type Source } from "./multivariant.js";
import { advancePlayback } from "./playback.js";
import { parseMediaPlaylist } from "./playlist-parser.js";
import { buildPlaylist } from "./playlist.js";
import { findEntry } from "./queue.js";
import { adoptPlaylist, findReload, removeReload } from "./reload.js";
import { joinQueries } from "./request.js";
import { finishEvent, maintainPrefetch, stopPrefetch, stopSession } from "./session.js";
import { PlayerState, routerIndex, Session } from "./state.js";
import { type CoreStatus, readStatus } from "./status.js";
import { type Duration, fromMilliseconds, millisecond } from "./time.js";

/** Gives a viewer who was already watching precedence over new ones at a full edge. */
const swipeQuery = "swipe=1";

/**
 * Decides what to request and what to display. It plays one channel at a time, and may prefetch another. After each
 * call, the owner reads getWakeDelay and arranges to call handleTimer then. Events for a cancelled request or a closed
 * connection are ignored.
 */
export class Core {
  #player;
  #environment;

  constructor(driver: Driver, environment: Environment) {
    this.#player = new PlayerState(driver, () => environment.getRandom());
    this.#environment = environment;
  }

  get settings(): Settings {
    return this.#player.settings;
  }

  set settings(settings: Settings) {
    this.#player.settings = settings;
  }

  /**
   * Plays the multivariant playlist at url in place of the current channel. It keeps the estimates of the link, and the
   * connection if that edge serves the new channel. Prefetched media is decoded during the call.
   */
  load(url: string): void {
    const [player, now, source] = [this.#player, this.#getTime(), parseSource(url)];
    const { current, prefetch } = player;
    const kept = current && !current.isRefused && describeActive(current, now);
    if (kept) {
      releasePrevious(player);
      player.previous = kept;
    }
    if (current) stopSession(current, now);
    let next = isSameSource(source, prefetch?.source) ? prefetch?.session : undefined;
    if (!next || next.isRefused || next.state === "ended") {
      stopPrefetch(player, now);
      next = new Session(player, { ...source, query: joinQueries(source.query, player.previous ? swipeQuery : "") }, false);
    }
    next.isPrefetching = false;
    if (current) next.strategy = current.strategy;
    player.current = next;
    player.prefetch = undefined;
    finishEvent(next, now);
  }

  /** Keeps the newest media of another channel on its lowest rung, so that load displays it at once. The empty URL ends that. */
  prefetch(url: string): void {
    const [player, now, source] = [this.#player, this.#getTime(), url ? parseSource(url) : undefined];
    if (source && isSameSource(source, player.prefetch?.source)) return;
    stopPrefetch(player, now);
    player.prefetch = source && { source, resumeTime: 0 };
    maintainPrefetch(player, now);
  }

  /** Closes every connection. */
  stop(): void {
    this.prefetch("");
    if (this.#player.current) stopSession(this.#player.current, this.#getTime());
    releasePrevious(this.#player);
  }

  /** Returns the milliseconds until handleTimer is due, or Infinity. An early call is harmless. */
  getWakeDelay(): number {
    return (Math.min(...Array.from(this.#player.listSessions(), (session) => session.wakeTime)) - this.#getTime()) / millisecond;
  }

  getStatus(): CoreStatus {
    return readStatus(this.#player.current, this.#getTime());
  }

  handleTimer(): void {
    for (const session of this.#player.listSessions()) this.#runEvent(session, () => {});
  }

  handleConnected(id: number): void {
    for (const session of this.#player.listSessions()) {
      const connection = findConnection(session, id);
      this.#runEvent(session, (now) => connection && recordConnected(session, now, connection));
    }
  }

  /** Reports that a connection failed or was closed by the server, which ends its requests. */
  handleDisconnected(id: number): void {
    if (id === this.#player.previous?.id) this.#player.previous = undefined;
    // Both sessions forget the connection before either acts, because one may stop the other.
    for (const session of this.#player.listSessions()) {
      const connection = findConnection(session, id);
      if (connection) recordDisconnection(session, this.#getTime(), connection);
    }
    this.handleTimer();
  }

  /** Reports a response's header. A status other than 200 ends the request. */
  handleResponse(request: number, status: number, headers: { get(name: string): string | null | undefined }): void {
    const [session, now] = [this.#findSession(request), this.#getTime()];
    if (!session) return;
    const getField = (name: string) => headers.get(name) ?? "";
    if (status !== 200) {
      return this.#handleRefusal(session, request, { status, reason: getField("Vaselka-Reason"), retryAfter: getField("Retry-After") });
    }
    const [reload, entry] = [findReload(session, request), findEntry(session, request)];
    const requestTime = (reload ?? entry)?.requestTime;
    if (requestTime !== undefined) session.roundTrip.addResponseTime(now - requestTime, reload?.connection.edgeIndex !== routerIndex);
    if (entry) recordProgress(session, now, entry, 0);
    if (reload) {
      recordReceipt(session, now, reload.connection);
      reload.sendTime = parseSendTime(getField("Server-Timing"));
      reload.upstreamDelay = parseUpstreamDelay(getField("Server-Timing"));
      reload.bitrateCeiling = parseBitrateCeiling(getField("CMSD-Dynamic"));
    }
  }

  /** Reports the number of body bytes of an init section or a part so far. It causes no action. */
  handleProgress(request: number, byteCount: number): void {
    const [session, now] = [this.#findSession(request), this.#getTime()];
    if (!session || findReload(session, request)) return;
    const entry = findEntry(session, request);
    if (entry) recordProgress(session, now, entry, byteCount);
    // The rest of a cancelled response also shows that the link works.
    else session.failover.receiveTime = Math.max(session.failover.receiveTime, now);
  }

  /** Reports that an init section or a part has ended after byteCount body bytes. */
  handleComplete(request: number, byteCount: number): void {
    const session = this.#findSession(request);
    if (!session) return;
    const entry = findEntry(session, request);
    this.#runEvent(session, (now) => entry && completeEntry(session, now, entry, byteCount));
  }

  /** Completes a request for a playlist of either kind. url is the response's, after any redirect. */
  handlePlaylist(request: number, text: string, url: string): void {
    const session = this.#findSession(request);
    const reload = session && findReload(session, request);
    if (!reload) return;
    let parsed;
    try {
      parsed = reload.isMultivariant ? parseMultivariant(text, url) : buildPlaylist(parseMediaPlaylist(text), session.dateOrigin);
    } catch {
      return this.#handleRefusal(session, request, { status: 0, reason: "", retryAfter: "" });
    }
    this.#runEvent(session, (now) => {
      removeReload(session, reload);
      if ("rungs" in parsed) return adoptMultivariant(session, now, reload, parsed);
      recordReceipt(session, now, reload.connection);
      // An ended broadcast stays listed for a while, and must not be replayed as if it were live.
      if (parsed.hasEnded && !(parsed.parts.length && session.playlist)) stopSession(session, now);
      else adoptPlaylist(session, now, reload, parsed);
    });
  }

  #handleRefusal(session: Session, request: number, refusal: Refusal): void {
    const [reload, entry] = [findReload(session, request), findEntry(session, request)];
    this.#runEvent(session, (now) => {
      removeReload(session, reload);
      if (reload) handlePlaylistRefusal(session, now, reload, refusal);
      else if (entry && session.hasPlaylist()) handleMediaRefusal(session, now, entry, refusal);
    });
  }

  #runEvent(session: Session, apply: (now: Duration) => void): void {
    const now = this.#getTime();
    advancePlayback(session, now);
    apply(now);
    finishEvent(session, now);
  }

  /** Returns the session that awaits request. The current one ignores a request that neither awaits. */
  #findSession(request: number): Session | undefined {
    const next = this.#player.prefetch?.session;
    return next && (findReload(next, request) ?? findEntry(next, request)) ? next : this.#player.current;
  }

  #getTime(): Duration {
    return fromMilliseconds(this.#environment.getTime());
  }
}

function isSameSource(a: Source, b?: Source): boolean {
  return a.server === b?.server && a.directory === b.directory && a.query === b.query;
}
