// Searches for a working connection while the active one is failing.

import { activateConnection, addJitter, closeConnection, refusalDelay } from "./connection.js";
import { getSource } from "./request.js";
import { type Connection, Failover, routerIndex, type Session } from "./state.js";
import { divideDuration, type Duration, millisecond, second } from "./time.js";

const maxConnectionCount = 4;
/** Every fourth attempt of a failover asks the router for other edges. */
export const routerAttemptPeriod = 4;
/** The index in a rotation of the attempt on the current edge. */
const primaryRotation = 2;
/** The primary and the backup. A further edge is in another region, and is attempted after remoteDelay and a handshake's time unless one of the two has answered. */
export const nearEdgeCount = 2;
const remoteDelay = 300 * millisecond;
/** Other connections are attempted every attemptInterval after one round trip plus silenceTimeout without a byte. */
export const silenceTimeout = 650 * millisecond;
const attemptInterval = second;
/** The time without a new part after which an edge that still answers is raced against another. */
export const staleTimeout = 900 * millisecond;
/** It applies while the channel has no media, because gap segments arrive once a second. */
const gapStaleTimeout = 2500 * millisecond;
/** It applies while the edge says that no edge has the part, and outlasts the takeover from a paused writer. */
const lateSourceTimeout = 1600 * millisecond;
/** Lets the oldest attempt survive a long round trip while newer ones replace each other. */
export const handshakeTimeout = 4 * second;
/** How long, besides its handshake, a connection to the backup stays unused. One request subscribes the backup to the channel. */
const backupDelay = 250 * millisecond;
/** Attempts of a player that is offline cost the servers nothing. The first ones are offlineSpeedUp times as frequent as usual. */
const fastAttemptCount = 300;
const offlineSpeedUp = 3;
/** The interval after an attempt that reaches a server and brings no media doubles, after one rotation, up to this many times. */
const maxDoublingCount = 3;
/** Takes the place of maxDoublingCount while the channel has no broadcast. */
const notLiveDoublingCount = 1;
/** Gives the router the same longest interval, that of a rotation, while no edge is reached. */
const maxRouterDoublingCount = 5;

/** Records that the active connection has delivered the newest part. */
export function endFailover(session: Session, now: Duration, { edgeIndex }: Connection): void {
  session.failover = { ...new Failover(), firstEdgeIndex: edgeIndex, receiveTime: now, progressTime: now, raceDelay: session.retryBudget.delay };
}

/** An edge answers every playlist request within 600 ms, so a longer silence is an outage, a retransmission backoff or a changed address. */
export function getSilenceDeadline({ failover, roundTrip }: Session): Duration {
  return failover.receiveTime + silenceTimeout + roundTrip.minimum;
}

/** Returns the time from which other connections are attempted. */
export function getFailureDeadline(session: Session): Duration {
  const { failover, playlist, roundTrip } = session;
  const timeout = playlist?.lastPart.isGap ? gapStaleTimeout : failover.isSourceLate ? lateSourceTimeout : staleTimeout;
  return Math.min(getSilenceDeadline(session), failover.progressTime + timeout + roundTrip.minimum) + failover.raceDelay;
}

/** Reports, for a failing connection, that its edge answers but has no new part. */
export function isStale(session: Session, now: Duration): boolean {
  return session.active !== undefined && now < getSilenceDeadline(session);
}

/**
 * Connects to the next server in the order backup, primary, backup, router; or backup, remote edge, primary, router.
 * Until the current edge is known to have failed, each attempt on the backup races one on the current edge.
 */
export function startAttempt(session: Session, now: Duration): void {
  const { failover, multivariant: { edges } } = session;
  failover.attemptCount++;
  failover.unreachedCount++;
  failover.rotation = (failover.rotation + 1) % routerAttemptPeriod;
  if (isStale(session, now) || failover.contactCount >= routerAttemptPeriod) recordEdgeFailure(session);
  const hasRemoteEdge = edges.length > nearEdgeCount;
  // The other edges are no better than the primary, which still answers.
  if (failover.rotation > (hasRemoteEdge && !failover.isSourceLate ? nearEdgeCount : 1) && isStale(session, now)) failover.rotation = 0;
  if (failover.isEdgeUnreached && now < failover.routerRetryTime) {
    failover.unreachedCount = 0;
    failover.rotation ||= hasRemoteEdge ? 1 : primaryRotation;
  }
  const edgeIndex = selectAttemptedEdge(failover, edges.length);
  if (failover.attemptCount === 1 && reuseConnection(session, now, edgeIndex)) return;
  if (isDelayedBackup(session, edgeIndex) && edgeIndex < nearEdgeCount && !isDuplicate(session, now, failover.firstEdgeIndex)) {
    openConnection(session, now, failover.firstEdgeIndex);
  }
  if (isDuplicate(session, now, edgeIndex)) scheduleAttempt(session, now, attemptInterval);
  else openConnection(session, now, edgeIndex);
  if (hasRemoteEdge && failover.attemptCount === 1 && !isStale(session, now)) {
    failover.nextAttemptTime = Math.min(failover.nextAttemptTime, now + remoteDelay + 2 * session.roundTrip.minimum);
  }
}

/** Returns the index of the server whose turn it is in the rotation. */
function selectAttemptedEdge({ rotation, firstEdgeIndex }: Failover, edgeCount: number): number {
  if (!edgeCount || !rotation) return routerIndex;
  if (edgeCount <= nearEdgeCount) return (firstEdgeIndex + rotation) % edgeCount;
  return rotation > nearEdgeCount ? firstEdgeIndex : rotation <= firstEdgeIndex ? rotation - 1 : rotation;
}

/**
 * Reports whether the browser would give an attempt a socket on which a request is already waiting. Its success would
 * cancel media that is arriving on that socket. Without a backup, or offline, only a new request can find a new socket.
 */
function isDuplicate(session: Session, now: Duration, edgeIndex: number): boolean {
  if (!session.playlist || session.multivariant.edges.length === 1 || isOffline(session, now)) return false;
  return session.connections.filter((connection) => connection.edgeIndex === edgeIndex).length >= (session.player.settings.socketsPerServer ?? 1);
}

/** Reports whether a new connection to edgeIndex must wait for backupDelay. */
function isDelayedBackup({ failover }: Session, edgeIndex: number): boolean {
  return !failover.hasEdgeFailed && edgeIndex !== routerIndex && edgeIndex !== failover.firstEdgeIndex;
}

/** Ends the preference for the current edge, and the delay of any connection to the backup. */
export function recordEdgeFailure(session: Session): void {
  for (const connection of session.connections) {
    if (isDelayedBackup(session, connection.edgeIndex)) connection.retryTime = 0;
  }
  session.failover.hasEdgeFailed = true;
}

/**
 * At maxConnectionCount, it first closes the second-oldest attempt, or the oldest after handshakeTimeout. It skips one that has reached
 * the remote edge, which may be the only server that answers.
 */
export function openConnection(session: Session, now: Duration, edgeIndex: number): void {
  const { player } = session;
  if (session.connections.length === maxConnectionCount) {
    const [oldest, secondOldest, thirdOldest] = session.connections.filter((connection) => connection !== session.active);
    const isRemoteReached = secondOldest.edgeIndex >= nearEdgeCount && secondOldest.isReached;
    closeConnection(session, now - oldest.openTime >= handshakeTimeout ? oldest : isRemoteReached ? thirdOldest : secondOldest);
  }
  if (edgeIndex !== routerIndex) session.failover.isEdgeUnreached = !isStale(session, now);
  session.connections.push({ id: ++player.lastConnectionID, edgeIndex, isConnected: false, openTime: now, retryTime: 0 });
  player.driver.openConnection(player.lastConnectionID, getSource(session, edgeIndex).server);
  scheduleAttempt(session, now, Math.max(isOffline(session, now) ? 0 : attemptInterval, 2 * session.roundTrip.minimum));
}

export function recordConnected(session: Session, now: Duration, connection: Connection): void {
  connection.isConnected = true;
  // The rest of a slow handshake was spent at a busy backup, and says nothing about the current edge.
  const handshakeTime = Math.min(now - connection.openTime, 3 * session.roundTrip.minimum);
  if (isDelayedBackup(session, connection.edgeIndex)) connection.retryTime = now + handshakeTime + backupDelay;
  else if (connection.edgeIndex !== routerIndex && !session.active) activateConnection(session, now, connection);
}

/** Follows each response to a playlist request. */
export function recordContact(session: Session, now: Duration, connection: Connection): void {
  const { active, failover, migration } = session;
  if (connection.isReached) return;
  const isOnlyRemoteReached = isDelayedBackup(session, connection.edgeIndex) && connection.edgeIndex >= nearEdgeCount && failover.unreachedCount > 1;
  connection.isReached = true;
  failover.unreachedCount = 0;
  if (connection.edgeIndex !== routerIndex) failover.isEdgeUnreached = false;
  else failover.routerRetryTime = now + attemptInterval * 2 ** Math.min(failover.routerContactCount++, maxRouterDoublingCount);
  // A pair of attempts counts once.
  if (!isDelayedBackup(session, connection.edgeIndex)) {
    failover.contactCount++;
    if (active && connection !== active && connection.id !== migration.connection) session.retryBudget.spend();
  }
  // When the remote edge answers, the viewer's link may just have returned, so the current edge gets another attempt first.
  scheduleAttempt(session, now, isOnlyRemoteReached ? 0 : silenceTimeout + session.roundTrip.minimum);
}

/** Reports that a whole rotation of attempts has reached no server. */
function isOffline(session: Session, now: Duration): boolean {
  return session.failover.unreachedCount > routerAttemptPeriod && !isStale(session, now);
}

/** Sets the time of the next attempt, which is after delay or after the backoff. */
function scheduleAttempt(session: Session, now: Duration, delay: Duration): void {
  const { failover } = session;
  const excessCount = failover.contactCount - routerAttemptPeriod;
  // Attempts on unreached edges alternate between two of them.
  let backoff = excessCount < 0 ? 0 : attemptInterval * (failover.isEdgeUnreached ? 1 / 2 : 2 ** Math.min(excessCount, maxDoublingCount));
  if (isOffline(session, now)) {
    backoff = divideDuration(attemptInterval, failover.unreachedCount > fastAttemptCount ? 1 : offlineSpeedUp);
    failover.contactCount = 0;
  }
  failover.nextAttemptTime = now + addJitter(session, Math.max(delay, backoff));
}

/**
 * Follows a kind of failure that marks a restart of the service, and acts once for each cause. The time that the outage has
 * lasted says nothing about how long this phase of it will.
 */
export function restartBackoff({ failover }: Session, cause: "reset" | "not-found"): void {
  if (failover.backoffRestartCauses.has(cause)) return;
  failover.backoffRestartCauses.add(cause);
  failover.contactCount = Math.min(failover.contactCount, routerAttemptPeriod - 1);
  failover.routerContactCount = failover.routerRetryTime = 0;
}

/** Follows each answer that the channel has no broadcast. Its server works, and one can start at any time. */
export function limitBackoff({ failover }: Session, now: Duration): void {
  failover.contactCount = Math.min(failover.contactCount, routerAttemptPeriod + notLiveDoublingCount);
  failover.routerRetryTime = Math.min(failover.routerRetryTime, now + attemptInterval * 2 ** notLiveDoublingCount);
}

/** Follows an explicit refusal. Another server is tried at once, and the only one after a delay. */
export function scheduleRetry(session: Session, now: Duration): void {
  scheduleAttempt(session, now, session.multivariant.edges.length ? 0 : 2 * refusalDelay);
}

/** Gives a session that has no playlist yet the idle connection to the server with edgeIndex, and reports whether there was one. */
export function reuseConnection(session: Session, now: Duration, edgeIndex: number): boolean {
  const { idleConnections } = session.player;
  const index = idleConnections.findIndex((idle) => idle.server === getSource(session, edgeIndex).server);
  if (session.playlist || index < 0) return false;
  const [{ id, isConnected }] = idleConnections.splice(index, 1);
  const connection = { id, edgeIndex, isConnected, isReached: isConnected, openTime: now, retryTime: 0 };
  session.connections.push(connection);
  scheduleAttempt(session, now, silenceTimeout + session.roundTrip.minimum);
  if (edgeIndex !== routerIndex && isConnected) activateConnection(session, now, connection);
  return true;
}
