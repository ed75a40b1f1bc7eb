// Requests parts about one round trip before they exist, several at a time.

import { expireAbsence, findPresentRung, markAbsent } from "./absence.js";
import { describeFetch } from "./measurement.js";
import { findPart, isListed, type Part } from "./playlist.js";
import { getNextSegmentStart, getPartIndex, getSegmentStart, getSequence } from "./position.js";
import { dropExpiredReference, findFirstOutstanding, sumRemainingBytes } from "./queue.js";
import { requestPlaylist, sendRequest } from "./request.js";
import { skipLateSegment } from "./revise.js";
import { type Connection, type JoinedSession, noRung } from "./state.js";
import { type Duration, millisecond, toSeconds } from "./time.js";

const maxMediaRequestCount = 16;
/** Bounds the playlist requests that are outstanding on the active connection. */
const maxReloadCount = 4;
/** Bounds the buffer of a player that has fallen far behind. */
const maxQueueLength = 256;
/** A part is requested one round trip plus lookahead before its earliest arrival. */
const lookahead = 200 * millisecond;
/** It is within the time for which an edge holds a request for a future part. */
export const maxLookahead = 1500 * millisecond;
/**
 * The window of outstanding bytes is minWindowBytes plus what the link carries in one round trip plus windowTime, and at
 * most maxWindowBytes plus one round trip of the rung.
 */
const minWindowBytes = 3e3;
const maxWindowBytes = 30e3;
const windowTime = 150 * millisecond;
/** The ratio of link rate to bitrate that covers headers, playlists and catching up. */
const minLinkHeadroom = 1.3;

export function fetchMedia(session: JoinedSession, now: Duration, connection: Connection): void {
  while (session.queue.length < maxQueueLength) {
    const part = findPart(session.playlist, session.cursor.position);
    if (!mayRequest(session, now, part)) return;
    session.cursor = dropExpiredReference(session.cursor, session.playlist);
    if (skipLateSegment(session, now, part)) continue;
    const rung = chooseRung(session, now, part);
    if (rung !== noRung) requestPart(session, now, connection, part, rung);
  }
}

function mayRequest(session: JoinedSession, now: Duration, part: Part): boolean {
  const { playlist, queue } = session;
  if (playlist.hasEnded && !isListed(playlist, part.position)) return false;
  if (now < session.fetchResumeTime) {
    session.wakeAt(session.fetchResumeTime);
    return false;
  }
  const oldest = findFirstOutstanding(session);
  // Another rung probably lacks a gap segment too, so its first part is tried alone.
  if (oldest && part.isGap && getPartIndex(part.position) === 1) return false;
  if (oldest && queue.length - queue.indexOf(oldest) >= maxMediaRequestCount) return false;
  const requestTime = session.clock.getEarliestArrival(part) - Math.min(session.roundTrip.current + lookahead, maxLookahead);
  return (part.position <= playlist.hint || (session.canPredict && now >= requestTime)) && isWindowOpen(session);
}

/** Bytes that have left the edge cannot be cancelled, so after a sudden drop in rate they delay everything behind them. */
function isWindowOpen({ queue, strategy, arrivals, roundTrip, bitrates, rung }: JoinedSession): boolean {
  const outstanding = queue.filter((entry) => !entry.isReceived && !entry.isSuperseded);
  const byteCount = sumRemainingBytes(outstanding);
  // The lowest rung has no fallback, so the window must not hold it back on a link that is fast enough.
  if (arrivals.recentLinkRate > minLinkHeadroom * bitrates[0] && byteCount < ((2 * bitrates[0]) / 8) * toSeconds(roundTrip.current)) return true;
  const throughput = Math.min(Math.max(strategy.estimator.throughput, arrivals.recentThroughput), 2 * arrivals.recentThroughput || Infinity);
  return byteCount < minWindowBytes + (throughput / 8) * toSeconds(roundTrip.minimum + windowTime)
    && byteCount < maxWindowBytes + (bitrates[rung] / 8) * toSeconds(roundTrip.current);
}

/** Returns the rung on which to request the part at the cursor. If there is none, it moves the cursor and returns noRung. */
function chooseRung(session: JoinedSession, now: Duration, part: Part): number {
  const { cursor } = session;
  const isFirstPart = getPartIndex(part.position) === 0;
  expireAbsence(session, part.position);
  let rung = cursor.rung;
  if (isFirstPart && part.isIndependent) {
    rung = session.nextRung;
    if (rung === noRung) rung = session.strategy.selector.selectRung(describeFetch(session, now, part));
    rung = findPresentRung(session, rung, part.position);
  } else if (rung === noRung) {
    session.cursor = { position: isFirstPart ? getNextSegmentStart(part.position) : getSegmentStart(part.position), rung };
    return noRung;
  }
  if (!part.isGap || rung !== session.playlistRung) return rung;
  markAbsent(session, rung, part.position);
  return noRung;
}

function requestPart(session: JoinedSession, now: Duration, connection: Connection, part: Part, rung: number): void {
  const { name, bitrate } = session.multivariant.rungs[rung];
  const isPartListed = isListed(session.playlist, part.position);
  if (!isPartListed) ensureListing(session, now, connection, part);
  const sendMediaRequest = (isInit: boolean, path: string) => session.queue.push({
    part, isInit, rung, bitrate, cursor: session.cursor, requestTime: now, byteCount: 0, firstReadByteCount: 0,
    isListed: isPartListed || isInit, request: sendRequest(session, now, connection, isInit ? "init" : "part", path),
  });
  const initPath = `${part.timeline}/${name}/init-${part.initID}.mp4`;
  if (session.initSections.get(rung) !== initPath) sendMediaRequest(true, initPath);
  session.initSections.set(rung, initPath);
  sendMediaRequest(false, `${part.timeline}/${name}/${getSequence(part.position)}.${getPartIndex(part.position)}.m4s`);
  session.cursor = { position: part.position + 1, rung };
  session.rung = rung;
  session.nextRung = noRung;
}

/**
 * Sends a playlist request ahead of the request for an unlisted part that already exists, unless one that will list it
 * is on its way. A part plays only once it is listed, and a later request would wait behind a whole window of media.
 */
function ensureListing(session: JoinedSession, now: Duration, connection: Connection, part: Part): void {
  const { reloads } = session;
  const existenceTime = session.clock.getEarliestArrival(part) - session.roundTrip.minimum;
  const isCovered = reloads.some((reload) => reload.requestTime > existenceTime);
  if (now > existenceTime && !isCovered && reloads.length < maxReloadCount) requestPlaylist(session, now, connection);
}
