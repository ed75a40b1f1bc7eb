// Moves to another edge while the active connection works: back to the primary, or away from an edge that is slow or
// asks its viewers to leave.

import { RungSelector } from "./abr/selector.js";
import { activateConnection, addJitter, closeConnection, findConnection, migrationInterval } from "./connection.js";
import { endFailover, nearEdgeCount, openConnection, recordEdgeFailure, staleTimeout } from "./failover.js";
import { hasLateParts } from "./pathway.js";
import { type Connection, Migration, routerIndex, type Session } from "./state.js";
import { type Duration, millisecond, second } from "./time.js";

const maxAttemptCount = 3;
/** Separates the later attempts of a player on a remote edge, whose region needs that capacity for the next failure. */
const regionReturnInterval = 30 * second;
/** An edge is slow while its mean server delay exceeds this. */
const maxMeanServerDelay = 120 * millisecond;
/** How much earlier than a slow edge another must be, besides one round trip. */
const minLeadTime = 30 * millisecond;

/** Follows a 503 of the active edge. The player stays if the cause lies upstream, where the backup probably shares it. */
export function handleUnavailableEdge(session: Session, now: Duration, active: Connection, reason: string): void {
  if (["", "not-ready", "unconfirmed"].includes(reason)) return;
  session.retryBudget.recordFailure();
  if (reason !== "draining" && session.retryBudget.delay) return;
  recordEdgeFailure(session);
  leaveEdge(session, active, now, false);
}

/** Follows each new part. An edge that keeps up refills the retry budget, and a slow one is compared with the next. */
export function reviewEdge(session: Session, now: Duration, active: Connection): void {
  const { retryBudget, migration } = session;
  const isSlow = isEdgeSlow(session);
  if (isSlow || now - session.partTime > staleTimeout) retryBudget.recordFailure();
  session.partTime = now;
  retryBudget.recordPart();
  if (isSlow && retryBudget.isFull && !migration.startTime && !findConnection(session, migration.connection)) {
    leaveEdge(session, active, now + addJitter(session, migrationInterval), true);
  }
}

function isEdgeSlow(session: Session): boolean {
  return session.sendClock.meanServerDelay > maxMeanServerDelay;
}

/** Schedules a move to the next edge, or brings forward one that is scheduled. */
export function leaveEdge(session: Session, { edgeIndex }: Connection, startTime: Duration, needsLead: boolean): void {
  const nextIndex = (edgeIndex + 1) % Math.min(session.multivariant.edges.length, nearEdgeCount);
  session.migration.needsLead = needsLead;
  if (nextIndex !== edgeIndex && !findConnection(session, session.migration.connection)) {
    session.migration = new Migration(nextIndex, startTime, needsLead);
  }
}

/** Activates the attempt if its playlist is new enough, and reports that. order compares that playlist's newest part with the known one. */
export function finishMigration(session: Session, now: Duration, connection: Connection, order: number): boolean {
  const { migration } = session;
  const hint = session.playlist?.hint ?? 0;
  if (migration.needsLead ? order > 0 && migration.leadPosition === hint : order >= 0) {
    // The selector has taken the CDN's delay for a queue on the link.
    if ((migration.needsLead && session.pathway.isSlow) || hasLateParts(session)) session.strategy.selector = new RungSelector(session.player.getRandom);
    activateConnection(session, now, connection);
    endFailover(session, now, connection);
    return true;
  }
  connection.retryTime = now + minLeadTime;
  if (order > 0) migration.leadPosition = hint;
  return false;
}

/** Schedules no further attempt, and prefers the current edge, unless that is the remote one. */
export function abandonMigration(session: Session, now: Duration): void {
  const { migration, failover } = session;
  if (failover.firstEdgeIndex >= nearEdgeCount && migration.preferredIndex !== routerIndex) {
    migration.preferredIndex %= nearEdgeCount;
    migration.startTime = now + addJitter(session, regionReturnInterval);
    migration.needsLead = false;
    return;
  }
  migration.preferredIndex = failover.firstEdgeIndex;
  migration.startTime = 0;
}

/** Closes every attempt but that on the preferred edge, which becomes active if it delivers a current playlist. */
export function maintainMigration(session: Session, now: Duration): void {
  const { migration } = session;
  for (const connection of session.connections) {
    const endTime = connection.openTime + migrationInterval;
    if (connection === session.active) continue;
    if (connection.id === migration.connection && now < endTime) session.wakeAt(endTime);
    else closeConnection(session, connection);
  }
  if (!migration.startTime) return;
  if (now < migration.startTime) return session.wakeAt(migration.startTime);
  if (migration.needsLead && !isEdgeSlow(session) && !session.pathway.isSlow) return abandonMigration(session, now);
  openConnection(session, now, migration.preferredIndex);
  migration.connection = session.player.lastConnectionID;
  migration.attemptCount = Math.min(migration.attemptCount + 1, maxAttemptCount);
  // Either edge is nearer than the current one.
  if (session.failover.firstEdgeIndex >= nearEdgeCount && migration.preferredIndex !== routerIndex) migration.preferredIndex = (migration.preferredIndex + 1) % nearEdgeCount;
  session.retryBudget.spend();
  migration.startTime = now + addJitter(session, migrationInterval * 2 ** migration.attemptCount);
  if (migration.attemptCount === maxAttemptCount || migration.needsLead) abandonMigration(session, now);
}
