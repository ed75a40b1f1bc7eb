// Applies the events that report failures to a session.

import { markAbsent } from "./absence.js";
import { closeConnection, refusalDelay, releaseConnection } from "./connection.js";
import { getSilenceDeadline, recordEdgeFailure, routerAttemptPeriod, scheduleRetry } from "./failover.js";
import { abandonMigration, handleUnavailableEdge } from "./migration.js";
import { truncateQueue } from "./queue.js";
import { type Connection, type Entry, type JoinedSession, type Reload, routerIndex, type Session } from "./state.js";
import type { Duration } from "./time.js";

export interface Refusal {
  /** It is 0 for a response with an invalid body. */
  status: number;
  /** The Vaselka-Reason field. */
  reason: string;
}

const statusNotFound = 404;
const statusUnavailable = 503;

export function recordReceipt({ active, failover }: Session, now: Duration, connection: number): void {
  if (connection === active?.id) failover.receiveTime = Math.max(failover.receiveTime, now);
}

export function recordDisconnection(session: Session, now: Duration, connection: Connection): void {
  if (!connection.isConnected) session.failover.contactCount++;
  if (connection.id === session.migration.connection) abandonMigration(session);
  // An edge also closes a connection whose link has been down for long.
  const isAfterSilence = connection === session.active && now >= getSilenceDeadline(session);
  if (connection.edgeIndex === session.failover.firstEdgeIndex && !isAfterSilence) recordEdgeFailure(session);
  releaseConnection(session, connection);
  scheduleRetry(session, now);
}

export function handlePlaylistRefusal(session: Session, now: Duration, connection: Connection, reload: Reload, { status, reason }: Refusal): void {
  const { failover } = session;
  connection.retryTime = reload.requestTime + 2 * refusalDelay;
  session.refusalStatus = status;
  if (status === statusUnavailable && connection === session.active) {
    recordReceipt(session, now, connection.id);
    session.canPredict = false;
    return handleUnavailableEdge(session, now, connection, reason);
  }
  if (connection.edgeIndex === failover.firstEdgeIndex) recordEdgeFailure(session);
  // The ladder may have changed.
  if (status === statusNotFound) failover.rotation = routerAttemptPeriod - 1;
  closeConnection(session, connection);
  scheduleRetry(session, now);
  if (connection.edgeIndex === routerIndex && session.multivariant.edges.length) {
    // The known edges may return before the router lists them, so its turn does not use up a backoff.
    failover.rotation = 0;
    failover.nextAttemptTime = now;
  } else if (reason === "overloaded") {
    failover.isBackupFull = true;
  }
}

export function handleMediaRefusal(session: JoinedSession, now: Duration, entry: Entry, { status }: Refusal): void {
  session.failover.receiveTime = now;
  entry.request = 0;
  truncateQueue(session, entry);
  if (status === statusNotFound && entry.isListed) return markAbsent(session, entry.rung, entry.part.position);
  // The prediction was wrong or the edge has a problem. The next playlist tells which.
  session.canPredict = false;
  session.fetchResumeTime = now + refusalDelay;
}
