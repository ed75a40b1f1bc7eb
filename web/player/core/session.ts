// Begins and ends every event of a session.

import { activateConnection, closeOtherConnections } from "./connection.js";
import { getFailureDeadline, getSilenceDeadline, startAttempt } from "./failover.js";
import { fetchMedia } from "./fetch.js";
import { maintainMigration } from "./migration.js";
import { advancePlayback, controlPlayback, updatePlayhead } from "./playback.js";
import { isListed } from "./playlist.js";
import { decodePlayable, discardEntries, findFirstOutstandingPosition } from "./queue.js";
import { requestPlaylists } from "./reload.js";
import { closeIdleConnections } from "./reuse.js";
import { reviseFetch } from "./revise.js";
import { getStepDeadline, maintainRoute } from "./route.js";
import { type JoinedSession, routerIndex, type Session } from "./state.js";
import type { Duration } from "./time.js";

/** Takes the actions that the new state calls for, and computes the wake time. */
export function finishEvent(session: Session, now: Duration): void {
  if (session.state === "ended") return;
  session.wakeTime = Infinity;
  maintainRoute(session, now);
  if (session.player.route?.isAwaited) return session.wakeAt(getStepDeadline(session, session.player.route));
  if (session.hasPlaylist()) {
    decodePlayable(session);
    controlPlayback(session, now);
    if (session.playlist.hasEnded && !isListed(session.playlist, findFirstOutstandingPosition(session))) return finishPlayback(session, now);
  }
  maintainConnections(session, now);
  if (session.hasPlaylist() && session.active) {
    reviseFetch(session, now);
    fetchMedia(session, now, session.active);
  }
  requestPlaylists(session, now);
}

export function stopSession(session: Session, now: Duration): void {
  advancePlayback(session, now);
  updatePlayhead(session, now);
  closeOtherConnections(session);
  discardEntries(session, session.queue.splice(0));
  session.state = "ended";
  session.playhead.rate = 0;
  session.wakeTime = Infinity;
}

function finishPlayback(session: JoinedSession, now: Duration): void {
  closeOtherConnections(session);
  if (session.playhead.rate) session.wakeAt(now + session.playlist.partTarget);
  else finishBroadcast(session, now);
}

/** Leaves connections open only for a channel that is prefetched. */
export function finishBroadcast(session: Session, now: Duration): void {
  stopSession(session, now);
  closeIdleConnections(session.player, () => !session.player.nextSource);
}

/** Starts attempts while the active connection is failing. That one stays open, because it is often the first to recover. */
function maintainConnections(session: Session, now: Duration): void {
  const { active, connections, failover } = session;
  const failureDeadline = getFailureDeadline(session);
  if (active && now < failureDeadline) {
    maintainMigration(session, now);
    return session.wakeAt(failureDeadline);
  }
  const candidate = connections.find((connection) => connection.isReached && connection.edgeIndex !== routerIndex && connection !== active);
  if (active && candidate && failover.hasEdgeFailed && now >= getSilenceDeadline(session)) {
    activateConnection(session, now, candidate);
    return maintainConnections(session, now);
  }
  if (now >= failover.nextAttemptTime) startAttempt(session, now);
  session.wakeAt(failover.nextAttemptTime);
}
