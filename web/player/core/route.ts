// Searches for the edges of a channel to which the viewer has changed, or probably will.

import { addQuery, locateOnEdges, recordEdges, selectEdgeIndex, swipeQuery } from "./channel.js";
import { addJitter, handshakeRoundTripCount } from "./connection.js";
import { handshakeTimeout, openConnection, reuseConnection, silenceTimeout } from "./failover.js";
import { adoptLadder } from "./ladder.js";
import type { Multivariant, Source } from "./multivariant.js";
import { formatURL } from "./request.js";
import { closeIdleConnections, findConnectionState, findOpenConnection, findServer, openIdleConnection } from "./reuse.js";
import { type IdleConnection, type PlayerState, type Route, type RouteStep, type Session } from "./state.js";
import { type Duration, second } from "./time.js";

/** Asks an edge for a multivariant playlist only if others watch that channel there. It never makes the edge subscribe. */
const watchedQuery = "swipe=if-watched";
/** Asks an edge for nothing but an open connection. */
const connectQuery = "swipe=connect";
/** A prefetch is repeated after this time, before the servers close its idle connections. */
const routeLifetime = 180 * second;
/** A prefetch that fails is repeated after minRetryDelay, and then at intervals that grow by retryFactor. */
const minRetryDelay = 2 * second;
const retryFactor = 4;

export function startRoute(session: Session, now: Duration, source: Source, isAwaited: boolean, mayStay: boolean, retryDelay = 0): void {
  const { player } = session;
  const route: Route = player.route = {
    source, isAwaited, step: "finished", stepTime: now, target: source, connection: 0, request: 0, fallbackCount: 0, isFromEdge: false,
    expiryTime: now + addJitter(session, routeLifetime), retryDelay,
  };
  const edge = mayStay ? locateOnEdges(player, source)[selectEdgeIndex(player)] : undefined;
  if (edge && findOpenConnection(player, edge.server)) startStep(session, now, route, "watched", addQuery(edge, watchedQuery));
  else askRouter(session, now, route, edge);
}

/** edge is the one on which the viewer would stay. */
function askRouter(session: Session, now: Duration, route: Route, edge?: Source): void {
  session.player.needsRouter = true;
  startStep(session, now, route, "router", addQuery(route.source, edge ? `from=${encodeURIComponent(edge.server)}` : ""));
}

function startStep({ player, source }: Session, now: Duration, route: Route, step: RouteStep, target: Source): void {
  const isSwipe = (step === "router" || step === "fallback") && (!route.isAwaited || source.query !== route.source.query);
  [route.step, route.stepTime, route.target, route.request] = [step, now, addQuery(target, isSwipe ? swipeQuery : ""), 0];
  route.connection = findOpenConnection(player, target.server) || openIdleConnection(player, target.server, step === "router");
}

function finishRoute(route: Route): void {
  [route.step, route.connection, route.request] = ["finished", 0, 0];
}

/** Follows a request without a multivariant playlist. If isFinal, its repetition would have the same answer. */
export function failStep(session: Session, now: Duration, route: Route, isFinal: boolean): void {
  const edges = locateOnEdges(session.player, route.source);
  if (route.step === "watched") return askRouter(session, now, route, edges[selectEdgeIndex(session.player)]);
  if (!isFinal && !route.isAwaited) {
    route.retryDelay = Math.min(Math.max(minRetryDelay, retryFactor * route.retryDelay), routeLifetime);
    route.expiryTime = now + addJitter(session, route.retryDelay);
  }
  if (route.step === "connect" || !route.isAwaited || isFinal || route.fallbackCount >= edges.length) return finishRoute(route);
  startStep(session, now, route, "fallback", edges[selectEdgeIndex(session.player, route.fallbackCount++)]);
}

export function handleRouteResponse(session: Session, now: Duration, route: Route, multivariant: Multivariant): void {
  if (route.step !== "connect") [route.multivariant, route.isFromEdge] = [multivariant, route.step !== "router"];
  const [primary] = multivariant.edges;
  if (route.step !== "router" || route.isAwaited || primary.server === findServer(session)) finishRoute(route);
  else startStep(session, now, route, "connect", { ...primary, query: connectQuery });
}

/** It allows for the handshakes. A prefetch has more time, because it waits behind the current channel's media. */
export function getStepDeadline({ roundTrip }: Session, { isAwaited, stepTime }: Route): Duration {
  return stepTime + (isAwaited ? silenceTimeout + (handshakeRoundTripCount + 1) * roundTrip.minimum : handshakeTimeout);
}

/** Runs at every event. */
export function maintainRoute(session: Session, now: Duration): void {
  const { player } = session;
  const isDue = !player.route || (!player.route.isAwaited && now >= player.route.expiryTime);
  if (isDue && mayPrefetch(session) && session.playlist) {
    const retryDelay = player.route?.retryDelay;
    clearRoute(player);
    recordEdges(player);
    startRoute(session, now, player.nextSource!, false, true, retryDelay);
  }
  const { route } = player;
  if (route) runSteps(session, now, route);
  if (route?.isAwaited && (route.multivariant || route.step === "finished")) adoptRoute(session, now, route);
  closeIdleConnections(player, (idle) => !isNeeded(session, idle));
}

function runSteps(session: Session, now: Duration, route: Route): void {
  const { player } = session;
  while (route.connection && !(route.isAwaited && route.multivariant)) {
    const state = findConnectionState(player, route.connection);
    if (state && now < getStepDeadline(session, route)) {
      if (!state.isConnected || route.request) return;
      const url = formatURL(route.target, "index.m3u8");
      route.request = ++player.lastRequestID;
      return player.driver.sendRequest({ id: route.request, connection: route.connection, kind: "multivariant", url, isPrefetch: !route.isAwaited });
    }
    closeIdleConnections(player, (idle) => idle.id === route.connection);
    cancelStep(player);
    failStep(session, now, route, false);
  }
}

/** Spares a full edge and its neighbours the handshakes. */
function mayPrefetch({ player, bitrateCeiling }: Session): boolean {
  return Boolean(player.nextSource) && bitrateCeiling === Infinity;
}

/** Keeps every idle connection until the next channel's edge is known, and then the one to that edge. */
function isNeeded(session: Session, idle: IdleConnection): boolean {
  const { route, needsRouter } = session.player;
  if ((idle.isRouter && needsRouter) || (route ? route.step !== "connect" && route.step !== "finished" : mayPrefetch(session))) return true;
  return !route?.isFromEdge && idle.server === route?.multivariant?.edges[0].server;
}

/** Starts the current session. Without a multivariant playlist, that asks the router as after a join. */
function adoptRoute(session: Session, now: Duration, { source, multivariant, isFromEdge, fallbackCount }: Route): void {
  clearRoute(session.player);
  if (!multivariant) return;
  adoptLadder(session, multivariant);
  const edges = isFromEdge ? locateOnEdges(session.player, source) : [];
  // The edge that has answered becomes the primary, unless it is remote. The player then has to return from it.
  let edgeIndex = edges.length && selectEdgeIndex(session.player, Math.max(0, fallbackCount - 1));
  if (edgeIndex === 1) [edges[0], edges[1], edgeIndex] = [edges[1], edges[0], 0];
  session.failover.firstEdgeIndex = edgeIndex;
  const { query } = multivariant.edges[0];
  session.multivariant = edges.length ? { ...multivariant, edges: edges.map((edge) => ({ ...edge, query })) } : multivariant;
  if (!reuseConnection(session, now, edgeIndex)) openConnection(session, now, edgeIndex);
}

function cancelStep(player: PlayerState): void {
  if (player.route?.request && findConnectionState(player, player.route.connection)) player.driver.cancelRequest(player.route.request);
}

export function clearRoute(player: PlayerState): void {
  cancelStep(player);
  player.route = undefined;
}
