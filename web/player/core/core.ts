import { addQuery, isSameSource, recordEdges, swipeQuery } from "./channel.js";
import { findConnection } from "./connection.js";
import type { Driver, Environment, Settings } from "./driver.js";
import { handleMediaRefusal, handlePlaylistRefusal, recordDisconnection, recordReceipt, type Refusal } from "./events.js";
import { getSilenceDeadline, recordConnected } from "./failover.js";
import { parseBitrateCeiling, parseSendTime, parseUpstreamDelay } from "./fields.js";
import { adoptMultivariant } from "./ladder.js";
import { completeEntry, recordProgress } from "./measurement.js";
import { parseMultivariant, parseSource } from "./multivariant.js";
import { recordCDNAdvice } from "./pathway.js";
import { parseNextPart } from "./next-part.js";
import { advancePlayback } from "./playback.js";
import { parseMediaPlaylist } from "./playlist-parser.js";
import { buildPlaylist } from "./playlist.js";
import { findEntry } from "./queue.js";
import { adoptNextPart, adoptPlaylist, findReload, removeReload } from "./reload.js";
import { closeIdleConnections, keepIdle } from "./reuse.js";
import { clearRoute, failStep, handleRouteResponse, startRoute } from "./route.js";
import { finishBroadcast, finishEvent, stopSession } from "./session.js";
import { PlayerState, routerIndex, Session } from "./state.js";
import { type CoreStatus, readStatus } from "./status.js";
import { type Duration, fromMilliseconds, millisecond } from "./time.js";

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
   * connection if that edge serves the new channel. It needs no router while the current edge works.
   */
  load(url: string): void {
    const [player, now, source] = [this.#player, this.#getTime(), parseSource(url)];
    const previous = player.current;
    if (!previous) return finishEvent((player.current = new Session(player, source)), now);
    recordEdges(player);
    // A bitrate ceiling marks a full edge, and the router may know a better one.
    const [isEdgeFull, { route }] = [previous.bitrateCeiling < Infinity, player];
    if (!isSameSource(route?.source, source) || isEdgeFull || (route?.step === "finished" && !route.multivariant)) clearRoute(player);
    if (previous.active && now < getSilenceDeadline(previous) && !previous.isRefused) keepIdle(previous, previous.active);
    stopSession(previous, now);
    const next = new Session(player, addQuery(source, player.idleConnections.some((idle) => !idle.isRouter) ? swipeQuery : ""));
    [next.strategy, next.roundTrip.minimum] = [previous.strategy, previous.roundTrip.minimum];
    if (player.route?.multivariant) next.ladderExpiryTime = now;
    [player.current, player.nextSource] = [next, undefined];
    if (player.route) player.route.isAwaited = true;
    else startRoute(next, now, source, true, !isEdgeFull);
    finishEvent(next, now);
  }

  /** Prepares a load of url: it finds that channel's edges, and connects to the first. The empty URL ends that. */
  prefetch(url: string): void {
    const player = this.#player;
    player.nextSource = url ? parseSource(url) : undefined;
    if (!player.route?.isAwaited && !isSameSource(player.route?.source, player.nextSource)) clearRoute(player);
  }

  /** Closes every connection. */
  stop(): void {
    const player = this.#player;
    clearRoute(player);
    player.nextSource = undefined;
    if (player.current) stopSession(player.current, this.#getTime());
    closeIdleConnections(player, () => true);
  }

  /** Returns the milliseconds until handleTimer is due, or Infinity. An early call is harmless. */
  getWakeDelay(): number {
    return ((this.#player.current?.wakeTime ?? Infinity) - this.#getTime()) / millisecond;
  }

  getStatus(): CoreStatus {
    return readStatus(this.#player.current, this.#getTime());
  }

  handleTimer(): void {
    if (this.#player.current) this.#runEvent(this.#player.current, () => {});
  }

  handleConnected(id: number): void {
    const { current, idleConnections } = this.#player;
    for (const idle of idleConnections) idle.isConnected ||= idle.id === id;
    const connection = current && findConnection(current, id);
    if (current) this.#runEvent(current, (now) => connection && recordConnected(current, now, connection));
  }

  /** Reports that a connection failed or was closed by the server, which ends its requests. */
  handleDisconnected(id: number): void {
    const { current, idleConnections } = this.#player;
    this.#player.idleConnections = idleConnections.filter((idle) => idle.id !== id);
    const connection = current && findConnection(current, id);
    if (current) this.#runEvent(current, (now) => connection && recordDisconnection(current, now, connection));
  }

  /** Reports a response's header. A status other than 200 ends the request. */
  handleResponse(request: number, status: number, headers: { get(name: string): string | null | undefined }): void {
    const [session, now] = [this.#player.current, this.#getTime()];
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
      if (reload.connection === session.active) recordCDNAdvice(session, getField("Server-Timing"));
    }
  }

  /** Reports the number of body bytes of an init section or a part so far. It causes no action. */
  handleProgress(request: number, byteCount: number): void {
    const [session, now] = [this.#player.current, this.#getTime()];
    if (!session || findReload(session, request)) return;
    const entry = findEntry(session, request);
    if (entry) recordProgress(session, now, entry, byteCount);
    // The rest of a cancelled response also shows that the link works.
    else session.failover.receiveTime = Math.max(session.failover.receiveTime, now);
  }

  /** Reports that an init section or a part has ended after byteCount body bytes. */
  handleComplete(request: number, byteCount: number): void {
    const session = this.#player.current;
    if (!session) return;
    const entry = findEntry(session, request);
    this.#runEvent(session, (now) => entry && completeEntry(session, now, entry, byteCount));
  }

  /** Completes a request for a playlist of either kind. url is the response's, after any redirect. */
  handlePlaylist(request: number, text: string, url: string): void {
    const { current: session, route } = this.#player;
    const reload = session && findReload(session, request);
    if (!session || (!reload && route?.request !== request)) return;
    let parsed;
    try {
      parsed = !reload || reload.isMultivariant ? parseMultivariant(text, url) : parseNextPart(text) ?? buildPlaylist(parseMediaPlaylist(text), session.dateOrigin);
    } catch {
      return this.#handleRefusal(session, request, { status: 0, reason: "", retryAfter: "" });
    }
    this.#runEvent(session, (now) => {
      if (!reload) return "rungs" in parsed && handleRouteResponse(session, now, route!, parsed);
      removeReload(session, reload);
      if ("rungs" in parsed) return adoptMultivariant(session, now, reload, parsed);
      recordReceipt(session, now, reload.connection);
      if ("position" in parsed) return adoptNextPart(session, now, reload, parsed);
      // An ended broadcast stays listed for a while, and must not be replayed as if it were live.
      if (parsed.hasEnded && !(parsed.parts.length && session.playlist)) finishBroadcast(session, now);
      else adoptPlaylist(session, now, reload, parsed);
    });
  }

  #handleRefusal(session: Session, request: number, refusal: Refusal): void {
    const [reload, entry, { route }] = [findReload(session, request), findEntry(session, request), this.#player];
    this.#runEvent(session, (now) => {
      removeReload(session, reload);
      if (reload) handlePlaylistRefusal(session, now, reload, refusal);
      else if (entry && session.hasPlaylist()) handleMediaRefusal(session, now, entry, refusal);
      else if (route?.request === request) failStep(session, now, route, [204, 403, 404].includes(refusal.status));
    });
  }

  #runEvent(session: Session, apply: (now: Duration) => void): void {
    const now = this.#getTime();
    advancePlayback(session, now);
    apply(now);
    finishEvent(session, now);
  }

  #getTime(): Duration {
    return fromMilliseconds(this.#environment.getTime());
  }
}
