// Activates and closes connections.

import { findFirstOutstanding, truncateQueue } from "./queue.js";
import { type Connection, Migration, type Session } from "./state.js";
import { type Duration, millisecond, second } from "./time.js";

/** The least time between a request that a server refused and its repetition. */
export const refusalDelay = 200 * millisecond;
/** How long after a move to the backup the player tries its primary again, and how long that attempt lasts. */
export const migrationInterval = 2 * second;
/** Bounds the extra silence that a connection is allowed after a slow handshake. */
const maxHandshakeGrace = 500 * millisecond;
/** For TCP and TLS 1.3. */
export const handshakeRoundTripCount = 2;

/** Spreads a delay by 25% either way, so that the viewers of a failed server do not retry together. */
export function addJitter(session: Session, delay: Duration): Duration {
  return Math.trunc(delay * (0.75 + session.player.getRandom() / 2));
}

export function findConnection(session: Session, id: number): Connection | undefined {
  return session.connections.find((connection) => connection.id === id);
}

export function activateConnection(session: Session, now: Duration, connection: Connection): void {
  const { failover } = session;
  closeOtherConnections(session, connection);
  session.active = connection;
  // A slow handshake may mean a long round trip, which the first response needs too.
  const grace = connection.isReached ? Math.min(now - connection.openTime, maxHandshakeGrace) : handshakeRoundTripCount * session.roundTrip.minimum;
  failover.receiveTime = failover.progressTime = now + grace;
  session.fetchResumeTime = session.pathway.latePartCount = session.arrivals.lastPartWait = 0;
  scheduleFailback(session, now, connection);
}

function scheduleFailback(session: Session, now: Duration, { id, edgeIndex }: Connection): void {
  let { preferredIndex } = session.migration;
  if (id === session.migration.connection) {
    preferredIndex = edgeIndex;
    session.sendClock.meanServerDelay = 0;
  }
  session.migration = new Migration(preferredIndex, edgeIndex === preferredIndex ? 0 : now + addJitter(session, migrationInterval));
}

export function closeOtherConnections(session: Session, kept?: Connection): void {
  for (const connection of session.connections) {
    if (connection !== kept) closeConnection(session, connection);
  }
}

export function closeConnection(session: Session, connection: Connection): void {
  session.player.driver.closeConnection(connection.id);
  releaseConnection(session, connection);
}

export function cancelRequests(session: Session, connection: Connection): void {
  if (connection === session.active) truncateQueue(session, findFirstOutstanding(session));
  for (const reload of session.reloads) {
    if (reload.connection === connection) session.player.driver.cancelRequest(reload.request);
  }
}

/** Forgets a connection that has ended, and the requests on it. */
export function releaseConnection(session: Session, connection: Connection): void {
  if (connection === session.active) {
    session.active = undefined;
    for (const entry of session.queue) {
      if (!entry.isReceived) entry.request = 0;
    }
    truncateQueue(session, findFirstOutstanding(session));
  }
  session.reloads = session.reloads.filter((reload) => reload.connection !== connection);
  session.connections = session.connections.filter((other) => other !== connection);
}
