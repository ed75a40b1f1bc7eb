// Requests playlists, and adopts those that arrive.

import { maxCacheDelay } from "./cache-polling.js";
import { activateConnection, refusalDelay } from "./connection.js";
import { retainRevisions } from "./cue.js";
import { endFailover } from "./failover.js";
import { maxLookahead } from "./fetch.js";
import { detectLadderChange, refreshLadder } from "./ladder.js";
import { measurePartWait, recordEdgeAnswer } from "./measurement.js";
import { appendNextPart, type NextPart } from "./next-part.js";
import { finishMigration, reviewEdge } from "./migration.js";
import { isOnCDN, reviewPathway } from "./pathway.js";
import { findStartSegment, updateDeadlineExtension } from "./playback.js";
import { findPart, isListed, type Playlist } from "./playlist.js";
import { getSequence } from "./position.js";
import { findFirstOutstanding, findFirstOutstandingPosition, jumpTo, reconcileQueue } from "./queue.js";
import { requestMultivariant, requestPlaylist } from "./request.js";
import { type Connection, type JoinedSession, type Reload, routerIndex, type Session } from "./state.js";
import { type Duration, millisecond } from "./time.js";

/**
 * The number of segments after a join in which the live clock uses the edge's send times. The first playlist's newest
 * part is up to a part duration old, and on a slow link every later playlist waits behind media.
 */
const joinSegmentCount = 10;
/** The age of a playlist from which a busy link no longer postpones the next, so that cues stay current. */
const maxReloadPause = 1500 * millisecond;

export function findReload(session: Session, request: number): Reload | undefined {
  return session.reloads.find((reload) => reload.request === request);
}

export function removeReload(session: Session, removed?: Reload): void {
  session.reloads = session.reloads.filter((reload) => reload !== removed);
}

/** Keeps a request outstanding on each established connection. */
export function requestPlaylists(session: Session, now: Duration): void {
  for (const connection of session.connections) {
    if (!connection.isConnected || session.reloads.some((reload) => reload.connection === connection)) continue;
    if (now < connection.retryTime) session.wakeAt(connection.retryTime);
    else if (connection.edgeIndex === routerIndex) requestMultivariant(session, now, connection);
    else if (!session.playlist?.hasEnded && !isListingAhead(session, now, connection)) requestPlaylist(session, now, connection);
  }
}

/**
 * Reports that the link is busy with parts that are already listed, from which playlists would take bytes. A gap part
 * that is being tried on another rung does not count, because only a newer playlist can show that it has expired. Nor do parts that a CDN holds back.
 */
function isListingAhead(session: Session, now: Duration, connection: Connection): boolean {
  const { active, cursor, playlist, queue } = session;
  if (now >= session.playlistRequestTime + maxReloadPause || (isOnCDN(session, connection) && measurePartWait(session, now) > maxCacheDelay)) return false;
  return connection === active && cursor.position < (playlist?.hint ?? 0) && Boolean(findFirstOutstanding(session)) && !queue.at(-1)?.part.isGap;
}

export function adoptNextPart(session: Session, now: Duration, reload: Reload, next: NextPart): void {
  const { playlist } = session;
  if (playlist?.hint === next.position && !playlist.hasEnded && reload.rung === session.playlistRung) {
    adoptPlaylist(session, now, reload, appendNextPart(playlist, next, session.dateOrigin));
  } else {
    reload.connection.retryTime = reload.requestTime + refusalDelay / 4; // Another answer has overtaken it.
  }
}

/** Accepts a playlist unless it is older than the known one, so the player never goes backwards. */
export function adoptPlaylist(session: Session, now: Duration, reload: Reload, playlist: Playlist): void {
  const { connection } = reload;
  const previous = session.playlist;
  const order = previous ? playlist.lastPart.position - previous.lastPart.position : 1;
  if (connection.id === session.migration.connection && !finishMigration(session, now, connection, order)) return;
  if (order < 0 || (order === 0 && !playlist.hasEnded && reload.rung === session.playlistRung)) {
    // A stale cache must not cause a busy loop.
    connection.retryTime = reload.requestTime + refusalDelay / 4;
    return;
  }
  if (order > 0) recordNewPart(session, now, reload, playlist);
  if (previous) playlist.cues = retainRevisions(previous.cues, playlist.cues, (playlist.lastPart.date - previous.lastPart.date) / millisecond);
  const joined: JoinedSession = Object.assign(session, { playlist, playlistRung: reload.rung });
  reconcileQueue(joined);
  if (order > 0) {
    updateDeadlineExtension(joined);
    refreshLadder(joined, now, connection);
  }
  if (!previous) session.joinPosition = playlist.hint;
  if (!previous || isAheadOfChannel(joined, now)) jumpTo(session, findStartSegment(joined, now));
}

function recordNewPart(session: Session, now: Duration, reload: Reload, playlist: Playlist): void {
  const { connection } = reload;
  const idleArrivalTime = session.sendClock.removeQueueingDelay(now, connection.id, reload.sendTime);
  if (connection !== session.active) activateConnection(session, now, connection);
  else recordEdgeAnswer(session, now, idleArrivalTime, reload.requestTime);
  const isJoining = getSequence(playlist.hint) < getSequence(session.joinPosition) + joinSegmentCount;
  // The bound limits the effect of a step of the edge's clock.
  const arrivalTime = Math.max(isJoining ? now - playlist.partTarget : now, idleArrivalTime);
  const lag = session.clock.addSample(arrivalTime, playlist, reload.upstreamDelay) + now - arrivalTime;
  const linkLag = session.sendClock.measureLinkLag(now, connection.id, reload.sendTime, lag, now - session.arrivals.lastByteTime);
  // On a long round trip the request comes after the part, which is no sign of a queue.
  // Nor is the wait for a source that the edge has called late.
  const waitTime = session.failover.isSourceLate ? 0 : Math.max(0, now - reload.requestTime - session.roundTrip.minimum);
  session.roundTrip.addLag(Math.min(lag, waitTime), Math.min(linkLag, waitTime));
  detectLadderChange(session, now, playlist);
  endFailover(session, now, connection);
  reviewPathway(session, now, connection, Math.min(linkLag, waitTime), waitTime);
  reviewEdge(session, now, connection);
  session.bitrateCeiling = reload.bitrateCeiling;
  session.playlistRequestTime = Math.max(session.playlistRequestTime, reload.requestTime);
  session.canPredict = !playlist.lastPart.isGap;
  session.fetchResumeTime = session.refusalStatus = 0;
}

/**
 * Reports whether the player waits for a part that is further away than it would ever request. A skip converts a date
 * to a sequence number, which is too high if an outage then turns out to have used no numbers.
 */
function isAheadOfChannel(session: JoinedSession, now: Duration): boolean {
  const { playlist, clock } = session;
  const awaited = findPart(playlist, findFirstOutstandingPosition(session));
  return !isListed(playlist, awaited.position) && clock.getEarliestArrival(awaited) - now > maxLookahead + playlist.segmentDuration;
}
