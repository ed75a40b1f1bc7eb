// Applies the events that report failures to a session.

import { markAbsent } from "./absence.js";
import { activateConnection, addJitter, closeConnection, refusalDelay, releaseConnection } from "./connection.js";
import { getSilenceDeadline, isStale, limitBackoff, nearEdgeCount, recordContact, recordEdgeFailure, restartBackoff, routerAttemptPeriod, scheduleRetry } from "./failover.js";
import { recordEdgeAnswer } from "./measurement.js";
import { abandonMigration, handleUnavailableEdge } from "./migration.js";
import { isOnCDN, recordCDNMediaRefusal, recordCDNRefusal, translateCDNRefusal } from "./pathway.js";
import { getSegmentStart } from "./position.js";
import { findFirstOutstanding, jumpTo, truncateQueue } from "./queue.js";
import { type Connection, type Entry, type JoinedSession, type Reload, routerIndex, type Session } from "./state.js";
import { type Duration, second } from "./time.js";

export interface Refusal {
  /** It is 0 for a response with an invalid body. */
  status: number;
  /** The Vaselka-Reason and Retry-After fields. */
  reason: string;
  retryAfter: string;
}

/**
 * Separates the attempts on other edges while the active one reports a suspension. They have the same origin, but an
 * edge that has been cut off since does not learn of the suspension's end.
 */
const suspensionCheckInterval = 20 * second;

const statusNotFound = 404;
/** It ends the stream that a playlist's URL names. The router has the next one's URL. */
const statusGone = 410;
const statusUnavailable = 503;
const defaultRetryAfterSeconds = 1;
const maxRetryAfterSeconds = 60;
/** The pause after each refusal for overload is a second longer, up to this. A refused player then sends under one request a second. */
const maxOverloadDelay = 3 * second;

/** Reports, for status 503, that the edge waits for its source, as the other edges probably do. */
function isUpstream({ reason, retryAfter }: Refusal): boolean {
  return reason === "not-ready" || reason === "unconfirmed" || !(reason || retryAfter);
}

/** The result is 0 for an edge that waits for its source, because only a held request finds the next part in time. */
function getRetryDelay(refusal: Refusal): Duration {
  if (refusal.status !== statusUnavailable || isUpstream(refusal)) return 0;
  return Math.min(/^\d+$/.test(refusal.retryAfter) ? Number(refusal.retryAfter) : defaultRetryAfterSeconds, maxRetryAfterSeconds) * second;
}

export function recordReceipt(session: Session, now: Duration, connection: Connection): void {
  const { active, failover } = session;
  recordContact(session, now, connection);
  if (connection === active) failover.receiveTime = Math.max(failover.receiveTime, now);
}

export function recordDisconnection(session: Session, now: Duration, connection: Connection): void {
  if (!connection.isReached && session.failover.contactCount < routerAttemptPeriod) session.failover.contactCount++;
  else if (connection.isReached) restartBackoff(session, "reset");
  if (connection.id === session.migration.connection) abandonMigration(session, now);
  // An edge also closes a connection whose link has been down for long.
  const isAfterSilence = connection === session.active && now >= getSilenceDeadline(session);
  if (connection.edgeIndex === session.failover.firstEdgeIndex && !isAfterSilence) recordEdgeFailure(session);
  releaseConnection(session, connection);
  scheduleRetry(session, now);
}

export function handlePlaylistRefusal(session: Session, now: Duration, { connection, requestTime, rung }: Reload, refusal: Refusal): void {
  const { failover } = session;
  connection.retryTime = requestTime + 2 * refusalDelay;
  if (isOnCDN(session, connection)) {
    refusal = translateCDNRefusal(refusal);
    recordCDNRefusal(session, now, connection, requestTime);
  }
  recordContact(session, now, connection);
  if (refusal.reason === "rung-shed" && rung) {
    // The lowest rung's playlist has the edge's bitrate ceiling.
    session.hasShedRung = true;
    session.bitrateCeiling = 1;
    connection.retryTime = 0;
    const outstanding = findFirstOutstanding(session);
    if (outstanding && outstanding.rung >= rung) jumpTo(session, getSegmentStart(outstanding.part.position));
    return;
  }
  session.refusalStatus = refusal.status;
  if (refusal.status === statusUnavailable && isUpstream(refusal) && isOutsideSilentRegion(session, now, connection)) {
    // That region may have had the channel's writer too. A held request finds the next writer's first part, and a rotation would back off.
    activateConnection(session, now, connection);
    failover.firstEdgeIndex = connection.edgeIndex;
  }
  const isSuspended = refusal.status === statusUnavailable && refusal.reason === "suspended";
  if (isSuspended && (connection !== session.active || failover.suspensionCheckTime === 0)) {
    failover.suspensionCheckTime = now + addJitter(session, suspensionCheckInterval);
  }
  if (refusal.status === statusUnavailable && connection === session.active) {
    recordEdgeAnswer(session, now, now, requestTime);
    failover.isSourceLate = refusal.reason === "not-ready";
    const overloadDelay = refusal.reason === "overloaded" ? Math.min(++failover.overloadCount * second, maxOverloadDelay) : 0;
    const resumeTime = now + Math.max(getRetryDelay(refusal), overloadDelay);
    pauseRequests(session, connection, resumeTime);
    if (isSuspended) {
      failover.progressTime = Math.max(failover.progressTime, Math.min(resumeTime, failover.suspensionCheckTime));
    } else if (refusal.reason === "busy" && !failover.hasPaused) {
      // The edge has asked for a pause, and a connection would cost more than that saves.
      failover.hasPaused = true;
      failover.progressTime = Math.max(failover.progressTime, resumeTime);
    } else if (!isUpstream(refusal)) {
      handleUnavailableEdge(session, now, connection, refusal.reason);
    }
    return;
  }
  if (connection.edgeIndex === failover.firstEdgeIndex) recordEdgeFailure(session);
  if (refusal.status === statusNotFound || refusal.status === statusGone) {
    failover.rotation = routerAttemptPeriod - 1; // The ladder or the stream may have changed.
    restartBackoff(session, "not-found");
  }
  if (refusal.reason === "not-live" || refusal.status === statusGone) limitBackoff(session, now);
  closeConnection(session, connection);
  scheduleRetry(session, now);
  if (connection.edgeIndex !== routerIndex) {
    failover.isBackupFull ||= refusal.reason === "overloaded" || refusal.reason === "busy";
  } else if (!session.multivariant.edges.length) {
    failover.nextAttemptTime += getRetryDelay(refusal);
  } else {
    // The known edges may return before the router lists them, so its refusal causes no backoff.
    failover.rotation = 0;
    failover.contactCount = Math.max(0, failover.contactCount - 1);
    failover.nextAttemptTime = now;
  }
}

/** Reports whether the current edge is silent or disconnected, and connection is an attempt on an edge of another region. */
function isOutsideSilentRegion(session: Session, now: Duration, connection: Connection): boolean {
  return session.playlist !== undefined && connection.edgeIndex !== routerIndex && connection !== session.active && !isStale(session, now) &&
    connection.edgeIndex >= nearEdgeCount !== session.failover.firstEdgeIndex >= nearEdgeCount;
}

export function handleMediaRefusal(session: JoinedSession, now: Duration, entry: Entry, refusal: Refusal): void {
  if (isOnCDN(session, session.active!)) {
    refusal = translateCDNRefusal(refusal);
    recordCDNMediaRefusal(session, now, refusal);
  }
  session.failover.receiveTime = Math.max(session.failover.receiveTime, now);
  entry.request = 0;
  truncateQueue(session, entry);
  if (refusal.status === statusNotFound && entry.isListed) return markAbsent(session, entry.rung, entry.part.position);
  // The prediction was wrong or the edge has a problem. The next playlist tells which.
  session.canPredict = false;
  session.fetchResumeTime = now + Math.max(refusalDelay, getRetryDelay(refusal));
}

/** Leaves the active connection idle until endTime, which does not count as silence. */
function pauseRequests(session: Session, active: Connection, endTime: Duration): void {
  active.retryTime = Math.max(active.retryTime, endTime);
  session.fetchResumeTime = Math.max(session.fetchResumeTime, endTime);
  session.failover.receiveTime = Math.max(session.failover.receiveTime, endTime);
  session.canPredict = false;
}
