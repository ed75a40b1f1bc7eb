// Handles a CDN, which answers from a cache that has each playlist and each error for a second, and hides the player from the edge.

import { maxCacheDelay, maxCDNLag, PollDetector, pollPeriod } from "./cache-polling.js";
import { findConnection, migrationInterval } from "./connection.js";
import type { CoreRequest } from "./driver.js";
import type { Refusal } from "./events.js";
import { parseTimingMetric } from "./fields.js";
import { measurePartWait } from "./measurement.js";
import { leaveEdge } from "./migration.js";
import { findPart, type Playlist } from "./playlist.js";
import type { Position } from "./position.js";
import { getSource } from "./request.js";
import { maxBackToBackTime, maxServerDelay } from "./send-clock.js";
import { type Connection, Migration, routerIndex, type Session } from "./state.js";
import { type Duration, millisecond, second } from "./time.js";

/** Exceeds the time for which a cache keeps an error. */
const errorLifetime = 2500 * millisecond;
/** What each refusal adds to the least time between two playlist requests to a CDN. */
const attemptDelay = 50 * millisecond;
/** Keeps a blocking request within the two segments that an edge accepts. */
const maxSkippedPartCount = 9;
/** A CDN is also slow if even its earliest playlists take this long. */
const maxCDNRoundTrip = 400 * millisecond;
/** It is also slow if its parts are maxCDNLag later than its playlists, for this many playlists in a row. */
const minLatePartCount = 5;
const maxComparisonDoublingCount = 4;
/** How long before the end of its lease a player may send the next report. */
const reportLead = 1500 * millisecond;
const maxAdvisedTime = 30 * second;

/** Takes a path or a URL. */
export function isCDNPath(path: string): boolean {
  return /^([^?]*[^/?])?\/cdn\/[^?]*\/live\//.test(path);
}

export function isOnCDN(session: Session, { edgeIndex }: Connection): boolean {
  return isCDNPath(getSource(session, edgeIndex).directory);
}

/** Reads what an edge tells all viewers of a CDN, in a playlist of the active connection. */
export function recordCDNAdvice({ pathway }: Session, serverTiming: string): void {
  const [reportInterval, leaveDuration] = ["report", "leave"].map((name) => Math.min(parseTimingMetric(serverTiming, name), maxAdvisedTime));
  if (reportInterval || leaveDuration) Object.assign(pathway, { reportInterval, leaveDuration });
}

/** Returns the query parameters that a request needs on a CDN, or after one. */
export function selectParameters(session: Session, now: Duration, connection: Connection, kind: CoreRequest["kind"]): string {
  const { pathway } = session;
  const isActive = connection === session.active;
  if (!isOnCDN(session, connection)) {
    if (kind !== "playlist" || !pathway.hasLease) return "";
    if (isActive) pathway.leaseDuration = 0; // This edge measures the viewing time from now on.
    return now < pathway.leaseEnd ? "counted=1" : "";
  }
  if (kind === "multivariant") return `attempt=${session.ladderSequence}`;
  if (kind !== "playlist") return now < pathway.mediaRefusalExpiry ? `attempt=${pathway.mediaAttemptCount}` : "";
  // A cached playlist would set the live clock up to a second late.
  if (!session.playlist) return formatReport(session, [0, 0, 0]);
  if (!isActive || !pathway.leaseEnd || now < pathway.leaseEnd - reportLead) return `attempt=${pathway.attemptCount}`;
  // A session ends on average halfway through a lease, so each lease is credited with one half at its start, and the other at its end.
  const [delay, previousDuration] = [Math.max(pathway.leaseEnd - now, 0), pathway.leaseDuration];
  pathway.leaseDuration = pathway.reportInterval / 2 + drawTime(session, pathway.reportInterval);
  pathway.leaseEnd = now + delay + pathway.leaseDuration;
  pathway.hasLease = true;
  return formatReport(session, [delay, pathway.leaseDuration, (previousDuration + pathway.leaseDuration) / 2]);
}

function formatReport({ pathway, player }: Session, times: Duration[]): string {
  const numbers = [...times.map((time) => time / millisecond), player.getRandom() * 0xffffffff];
  return `attempt=${pathway.attemptCount}&report=${numbers.map(Math.trunc).join(".")}`;
}

/** Returns a uniform time below limit, in whole milliseconds. */
function drawTime(session: Session, limit: Duration): Duration {
  return Math.trunc(session.player.getRandom() * (limit / millisecond)) * millisecond;
}

/** A CDN has each older playlist in its cache, so a player that is behind names the newest part that should exist. */
export function selectAwaitedPosition(session: Session, now: Duration, playlist: Playlist): Position {
  let position = playlist.hint;
  for (let count = 0; count < maxSkippedPartCount && session.canPredict && now >= session.pathway.refusalExpiry; count++) {
    const next = findPart(playlist, position + 1);
    if (session.clock.getEarliestArrival(next) > now + session.roundTrip.minimum) break;
    position = next.position;
  }
  return position;
}

/** A CDN's own errors, and those of one of its edges, count as a late part: another request may succeed, and the player leaves if none does. */
export function translateCDNRefusal(refusal: Refusal): Refusal {
  const { status, reason } = refusal;
  if (status === 404 && reason && reason !== "not-live") return { ...refusal, status: 503 };
  return status >= 500 && (!reason || reason === "draining") ? { status: 503, reason: "", retryAfter: "" } : refusal;
}

/** Makes the next request for a playlist another URL, which needs not wait for the error's expiry. */
export function recordCDNRefusal({ pathway }: Session, now: Duration, connection: Connection, requestTime: Duration): void {
  pathway.refusalExpiry = now + errorLifetime;
  connection.retryTime = Math.min(connection.retryTime, requestTime + ++pathway.attemptCount * attemptDelay);
}

/** Does the same for media, unless that does not exist. */
export function recordCDNMediaRefusal({ pathway }: Session, now: Duration, { status }: Refusal): void {
  if (status === 404) return;
  if (now >= pathway.mediaRefusalExpiry) pathway.mediaAttemptCount = 0;
  pathway.mediaAttemptCount++;
  pathway.mediaRefusalExpiry = now + errorLifetime;
}

/**
 * Follows each new part, whose playlist took lag longer from the edge than the earliest ones. A slow CDN and a slow link look
 * alike, so the player compares the CDN with its backup unless a lower bitrate can still help.
 */
export function reviewPathway(session: Session, now: Duration, active: Connection, lag: Duration, waitTime: Duration): void {
  const { pathway, migration, sendClock } = session;
  pathway.attemptCount = 0;
  pathway.isSlow = false;
  if (!isOnCDN(session, active)) {
    pathway.leaveDuration = pathway.latePartCount = 0;
    pathway.polling = new PollDetector();
    return;
  }
  if (!pathway.leaseEnd && pathway.reportInterval) {
    // A uniform phase makes the expected number of reports proportional to the length of a session, however short.
    pathway.leaseEnd = now + reportLead + drawTime(session, pathway.reportInterval);
    pathway.leaseDuration = pathway.reportInterval;
  }
  const isLinkIdle = now - session.arrivals.lastByteTime > maxBackToBackTime;
  pathway.polling.addPlaylist(now, lag, waitTime);
  pathway.latePartCount = measurePartWait(session, now) > maxCDNLag ? pathway.latePartCount + 1 : 0;
  const { isPolling } = pathway.polling;
  if (isLinkIdle || isPolling) {
    const cacheDelay = isPolling ? Math.min(lag, pollPeriod) : Math.min(lag, maxCacheDelay, maxServerDelay - sendClock.serverDelay);
    if (isPolling) lag -= cacheDelay;
    session.roundTrip.lastLinkLag -= cacheDelay;
    sendClock.serverDelay += cacheDelay;
    sendClock.peakServerDelay = Math.max(sendClock.peakServerDelay, sendClock.serverDelay);
  }
  pathway.isSlow = (lag > maxCDNLag && (isLinkIdle || !session.rung)) || session.roundTrip.minimum > maxCDNRoundTrip;
  if (migration.startTime || findConnection(session, migration.connection)) return;
  if (pathway.leaveDuration) {
    session.migration = new Migration(routerIndex, now + drawTime(session, pathway.leaveDuration));
  } else if ((pathway.isSlow || hasLateParts(session)) && now >= pathway.nextComparisonTime) {
    if (now > pathway.nextComparisonTime + migrationInterval * 2 ** maxComparisonDoublingCount) pathway.comparisonCount = 0;
    pathway.nextComparisonTime = now + migrationInterval * 2 ** Math.min(pathway.comparisonCount++, maxComparisonDoublingCount);
    leaveEdge(session, active, now, !hasLateParts(session)); // Playlists cannot show which pathway has the earlier parts.
  }
}

export function hasLateParts({ pathway }: Session): boolean {
  return pathway.latePartCount >= minLatePartCount;
}
