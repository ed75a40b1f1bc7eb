// Turns the progress of responses into samples, and describes the session to the rung selector.

import { maxCacheDelay, pollPeriod } from "./cache-polling.js";
import { type FetchState, findHighestRung } from "./abr/prediction.js";
import { measureBodyRate, measureService, type Sample } from "./estimator.js";
import { deadline } from "./latency.js";
import { findSegmentAt, type Part } from "./playlist.js";
import { getPartIndex, type Position } from "./position.js";
import { findFirstOutstanding, sumRemainingBytes } from "./queue.js";
import { maxBackToBackTime, maxServerDelay } from "./send-clock.js";
import type { Entry, JoinedSession, Session } from "./state.js";
import { divideDuration, type Duration, fromMilliseconds, fromSeconds, millisecond, toSeconds } from "./time.js";

/** How far the true source delay may exceed one that is not measured. OBS's default lookahead and frame threads add that much. */
const maxSourceDelayError = 600 * millisecond;

export function recordProgress({ arrivals, failover }: Session, now: Duration, entry: Entry, byteCount: number): void {
  if (byteCount <= entry.byteCount && entry.firstByteTime !== undefined) return;
  entry.firstByteTime ??= now;
  entry.byteCount = byteCount;
  if (now <= entry.firstByteTime) entry.firstReadByteCount = byteCount;
  arrivals.followsOutage ||= now - arrivals.lastByteTime > fromSeconds(deadline);
  arrivals.lastByteTime = now;
  failover.receiveTime = Math.max(failover.receiveTime, now);
  failover.progressTime = Math.max(failover.progressTime, now);
}

export function completeEntry(session: Session, now: Duration, entry: Entry, byteCount: number): void {
  recordProgress(session, now, entry, byteCount);
  entry.isReceived = true;
  if (!entry.isInit) {
    session.failover.contactCount = 0;
    addSample(session, describeTransfer(session, now, entry));
    const { sendClock, arrivals } = session;
    arrivals.lastPartWait = measureIdleWait(session, now, entry);
    if ((entry.firstByteTime ?? now) > arrivals.lastCompletionTime + maxBackToBackTime) {
      sendClock.peakServerDelay = Math.max(sendClock.peakServerDelay, Math.min(measureUpstreamWait(session, now, entry), maxServerDelay));
    }
  }
  session.arrivals.lastCompletionTime = now;
}

function addSample({ arrivals, strategy, bitrates }: Session, sample: Sample): void {
  const [bitCount, busyTime] = measureService(sample);
  // A sample that mostly measures an outage would skip media that can still be on time.
  arrivals.recentThroughput = Math.max(bitCount / busyTime, arrivals.followsOutage ? 2 * bitrates[0] : 0);
  arrivals.followsOutage = false;
  arrivals.recentLinkRate = Math.max(arrivals.recentThroughput, measureBodyRate(sample));
  strategy.estimator.addSample(sample);
  strategy.selector.observeTransfer(sample);
}

/**
 * The wait for a part that a far edge may cause, in multiples of its upstream delay. It lists a part before it has
 * received it, and needs a round trip for a new rung or a lost packet. That wait says nothing about the viewer's link.
 */
const upstreamWaitFactor = 4;

function predictDueTime({ clock, sendClock, roundTrip, arrivals }: Session, entry: Entry): Duration {
  return Math.max(clock.getEarliestArrival(entry.part) + sendClock.serverDelay, entry.requestTime + roundTrip.minimum, arrivals.edgeWaitEnd);
}

/** The time in which an edge answers a blocking request. */
const maxAnswerTime = 600 * millisecond;
/** It exceeds the time between two parts. */
const minMediaPause = 300 * millisecond;
/** It leaves the time for a segment on a higher rung, and for its refetch, before the deadline. */
const maxEdgeWait = 1500 * millisecond;

/**
 * Follows an answer of the active edge, which would have arrived at idleArrivalTime on an idle link. A timely answer after a pause
 * of the media shows that the link works, and that the edge or its source is late. A lower rung would not arrive sooner.
 */
export function recordEdgeAnswer({ arrivals, roundTrip }: Session, now: Duration, idleArrivalTime: Duration, requestTime: Duration): void {
  if (now - requestTime <= maxAnswerTime + roundTrip.minimum && idleArrivalTime - arrivals.lastByteTime > minMediaPause) {
    arrivals.edgeWaitEnd = idleArrivalTime;
  }
}

function measureUpstreamWait(session: Session, now: Duration, entry: Entry): Duration {
  const wait = (entry.firstByteTime ?? now) - predictDueTime(session, entry);
  return Math.min(Math.max(0, wait), getAllowedPartWait(session));
}

/** Returns the wait for a part that a far edge or a polling cache may cause. */
function getAllowedPartWait({ clock, pathway }: Session): Duration {
  return upstreamWaitFactor * clock.upstreamDelay + (pathway.polling.isPolling ? pollPeriod : 0);
}

/** Returns how long the last part or the awaited one has been overdue on an idle link, beyond getAllowedPartWait. It is 0 if playlists are late too. */
export function measurePartWait(session: Session, now: Duration): Duration {
  if (session.roundTrip.lastLag > maxCacheDelay) return 0;
  const awaited = findFirstOutstanding(session);
  return Math.max(session.arrivals.lastPartWait, awaited ? measureIdleWait(session, now, awaited) : -Infinity) - getAllowedPartWait(session);
}

/** Returns how late the first byte of a part is. It is 0 if that has waited behind another part. */
function measureIdleWait({ arrivals, clock, roundTrip }: Session, now: Duration, entry: Entry): Duration {
  const { firstByteTime = now } = entry;
  if (firstByteTime <= arrivals.lastCompletionTime + maxBackToBackTime) return 0;
  return firstByteTime - Math.max(clock.getEarliestArrival(entry.part), entry.requestTime + roundTrip.minimum);
}

/** Returns what has been observed of an entry's response up to now. */
export function describeTransfer(session: Session, now: Duration, entry: Entry): Sample {
  const { roundTrip, arrivals } = session;
  return {
    firstByteTime: toSeconds(entry.firstByteTime ?? now),
    endTime: toSeconds(now),
    dueTime: toSeconds(predictDueTime(session, entry) + measureUpstreamWait(session, now, entry)),
    previousEndTime: toSeconds(arrivals.lastCompletionTime),
    pathLag: toSeconds(Math.min(roundTrip.meanLag, roundTrip.lastLag)),
    playlistLag: toSeconds(roundTrip.lastLinkLag),
    byteCount: entry.byteCount,
    firstReadByteCount: entry.firstReadByteCount,
    declaredByteCount: entry.rung > 0 ? (entry.bitrate / 8) * toSeconds(entry.part.duration) : 0,
  };
}

/** Returns the least time from the capture of a part's end to its arrival, less the deadline's extension. */
export function getPathDelay({ clock, roundTrip, deadlineExtension }: Session): Duration {
  return clock.sourceDelay + clock.upstreamDelay + divideDuration(roundTrip.minimum, 2) - deadlineExtension;
}

export function getSourceDelayError({ playlist }: JoinedSession): Duration {
  return playlist.isSourceDelayMeasured ? 0 : maxSourceDelayError;
}

export function findSegmentCapturedAt(session: JoinedSession, captureTime: Duration): Position {
  return findSegmentAt(session.playlist, session.clock.getLiveDate(captureTime + getPathDelay(session)));
}

/** Returns the time since the earliest arrival of the oldest outstanding part, or 0. */
export function measureOldestLag(session: Session, now: Duration): Duration {
  const oldest = findFirstOutstanding(session);
  return oldest ? Math.max(0, now - session.clock.getEarliestArrival(oldest.part)) : 0;
}

/** Returns the highest rung within the application's and the edge's limits, or else the lowest rung. */
export function findMaxRung({ bitrates, bitrateCeiling, player }: Session): number {
  return findHighestRung(bitrates, Math.min(player.settings.maxBitrate || Infinity, bitrateCeiling));
}

/** Returns the selector's view of the decision about part. */
export function describeFetch(session: JoinedSession, now: Duration, part: Part): FetchState {
  const { playlist, roundTrip } = session;
  const lag = now - session.clock.getEarliestArrival(part);
  const oldestLag = measureOldestLag(session, now);
  const edgeWait = Math.min(session.arrivals.edgeWaitEnd - now + Math.max(lag, oldestLag), maxEdgeWait);
  return {
    now: toSeconds(now),
    bitrates: session.strategy.selector.scaleBitrates(session.bitrates),
    rung: session.rung,
    maxRung: findMaxRung(session),
    throughput: session.strategy.estimator.throughput,
    recentThroughput: session.arrivals.recentThroughput,
    roundTrip: toSeconds(roundTrip.current),
    minRoundTrip: toSeconds(roundTrip.minimum),
    partDuration: toSeconds(playlist.partDuration),
    segmentPartCount: playlist.segmentPartCount,
    partIndex: getPartIndex(part.position),
    lag: toSeconds(lag),
    precedesJoin: part.position < session.joinPosition,
    oldestLag: toSeconds(oldestLag),
    serverDelay: toSeconds(Math.max(session.sendClock.peakServerDelay, edgeWait)),
    allowedLag: deadline - toSeconds(getPathDelay(session) + part.duration + fromMilliseconds(session.player.settings.displayDelayMs)),
    maxSourceDelay: toSeconds(session.clock.sourceDelay + session.clock.upstreamDelay - session.deadlineExtension + getSourceDelayError(session)),
    queuedByteCount: sumRemainingBytes(session.queue),
  };
}
