// Adopts the rungs and the edges of a multivariant playlist.

import { findHighestRung } from "./abr/prediction.js";
import { activateConnection, closeConnection } from "./connection.js";
import { isStale, openConnection, reuseConnection, routerAttemptPeriod } from "./failover.js";
import type { Multivariant, Source } from "./multivariant.js";
import type { Playlist } from "./playlist.js";
import { getSequence } from "./position.js";
import { isPlayable, truncateQueue } from "./queue.js";
import { getSource, requestMultivariant } from "./request.js";
import { keepIdle } from "./reuse.js";
import { Absence, type Connection, type JoinedSession, Migration, noRung, type Reload, routerIndex, type Session } from "./state.js";
import type { Duration } from "./time.js";

/** Precedes the adoption of playlist. A change may also have left the window during an outage. */
export function detectLadderChange(session: Session, now: Duration, playlist: Playlist): void {
  const { ladderChangeSequence = 0, hint = Infinity } = session.playlist ?? {};
  if (playlist.parts[0].position >= hint || playlist.ladderChangeSequence > ladderChangeSequence) session.ladderExpiryTime = now;
}

/**
 * Asks the active edge for the multivariant playlist, at most once a segment, while the known one has expired or has another
 * number of rungs than the media playlist. All viewers of a channel do so at once, which would overload the router.
 */
export function refreshLadder(session: JoinedSession, now: Duration, active: Connection): void {
  const { rungCount, hasEnded, hint } = session.playlist;
  const isNeeded = session.ladderExpiryTime || rungCount !== session.bitrates.length || session.clock.needsRoundTrip;
  if (!isNeeded || hasEnded || getSequence(hint) === session.ladderSequence) return;
  session.ladderSequence = getSequence(hint);
  requestMultivariant(session, now, active);
}

/** An edge's multivariant playlist is small and not held, so unlike the other responses it can show that the round trip has grown. */
function finishLadderRefresh(session: Session, now: Duration, requestTime: Duration): void {
  if (requestTime >= session.ladderExpiryTime) session.ladderExpiryTime = 0;
  if (session.clock.needsRoundTrip) [session.roundTrip.minimum, session.clock.needsRoundTrip] = [now - requestTime, false];
}

export function adoptMultivariant(session: Session, now: Duration, { connection, requestTime }: Reload, multivariant: Multivariant): void {
  adoptLadder(session, multivariant);
  if (connection.edgeIndex !== routerIndex) return finishLadderRefresh(session, now, requestTime);
  renumberEdges(session, multivariant.edges);
  session.multivariant = multivariant;
  session.failover.firstEdgeIndex = 0;
  session.failover.rotation = session.failover.isBackupFull ? routerAttemptPeriod - 1 : 0;
  session.migration = new Migration();
  if (multivariant.edges[0].server === session.source.server) {
    connection.edgeIndex = 0;
    return activateConnection(session, now, connection);
  }
  if (!session.playlist && (session.player.nextSource || session.player.needsRouter)) keepIdle(session, connection);
  else closeConnection(session, connection);
  if (reuseConnection(session, now, 0)) return;
  if (session.active?.edgeIndex !== 0 || !isStale(session, now)) openConnection(session, now, 0);
}

/** Unless every rung keeps its index, it withdraws the media that has not been decoded, and continues on the nearest lower bitrate. */
export function adoptLadder(session: Session, { rungs }: Multivariant): void {
  const previous = session.multivariant;
  session.multivariant = { ...previous, rungs };
  session.bitrates = rungs.map((rung) => rung.bitrate);
  if (previous.rungs.every((rung, index) => rung.name === rungs[index]?.name)) return;
  truncateQueue(session, session.queue.find((entry) => !isPlayable(entry)));
  for (const reload of session.reloads.splice(0)) session.player.driver.cancelRequest(reload.request);
  session.rung = findHighestRung(session.bitrates, previous.rungs[session.rung].bitrate);
  session.nextRung = session.playlistRung = noRung;
  session.cursor = { ...session.cursor, rung: noRung };
  session.initSections.clear();
  session.absence = new Absence();
}

/** Keeps the connections to the servers that are also in edges, and closes the others. */
function renumberEdges(session: Session, edges: Source[]): void {
  for (const connection of session.connections) {
    if (connection.edgeIndex === routerIndex) continue;
    const { server } = getSource(session, connection.edgeIndex);
    connection.edgeIndex = edges.findIndex((edge) => edge.server === server);
    if (connection.edgeIndex < 0) closeConnection(session, connection);
  }
}
