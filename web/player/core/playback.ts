// Moves the playhead.

import { deadline, type Decision, type PlaybackState, startLatency } from "./latency.js";
import { findSegmentCapturedAt, getPathDelay, getSourceDelayError } from "./measurement.js";
import { findSegmentAt, type Part } from "./playlist.js";
import { getSequence, type Position } from "./position.js";
import { findFirstOutstandingPosition, isPlayable, jumpTo } from "./queue.js";
import type { JoinedSession, Session } from "./state.js";
import { divideDuration, type Duration, fromMilliseconds, fromSeconds, toSeconds } from "./time.js";

/** The deadline's extension falls by 5% of the media time, which playback follows by its rate. */
const extensionDecayDivisor = 20;

/** Removes the parts that have been displayed by now. It precedes any change of the queue, so that media never plays before it arrived. */
export function advancePlayback(session: Session, now: Duration): void {
  const { playhead } = session;
  while (playhead.part && playhead.rate > 0) {
    const endTime = playhead.time + divideDuration(playhead.part.duration - playhead.offset, playhead.rate);
    if (endTime > now) return;
    playhead.time = endTime;
    playhead.offset = playhead.part.duration;
    if (!loadNextPart(session)) {
      playhead.rate = 0;
      session.state = "stalled";
    }
  }
}

/** Discards the entries that the playhead has passed. If the next one is playable, it moves the playhead there and returns its part. */
function loadNextPart({ queue, playhead }: Session): Part | undefined {
  for (; queue.length && isPlayable(queue[0]); queue.shift()) {
    const { part, isInit } = queue[0];
    const order = part.position - (playhead.part?.position ?? 0);
    if (isInit || order < 0 || (order === 0 && playhead.offset >= part.duration)) continue;
    if (order > 0) playhead.offset = 0;
    return (playhead.part = part);
  }
}

export function getPlayheadOffset({ playhead }: Session, now: Duration): Duration {
  return Math.min(playhead.part?.duration ?? 0, playhead.offset + Math.trunc((now - playhead.time) * playhead.rate));
}

/** Stores the playhead for the instant now, so that its rate can change. */
export function updatePlayhead(session: Session, now: Duration): void {
  session.playhead.offset = getPlayheadOffset(session, now);
  session.playhead.time = now;
}

/** Estimates when the first frame of part was captured, on the monotonic clock. */
export function estimateCaptureTime(session: Session, part: Part): Duration {
  return session.clock.getEarliestArrival(part) - part.duration - getPathDelay(session);
}

/** Returns the segment with which playback begins at now. */
export function findStartSegment(session: JoinedSession, now: Duration): Position {
  const startLag = fromSeconds(startLatency) - getPathDelay(session);
  return findSegmentAt(session.playlist, session.clock.getLiveDate(now) - Math.max(startLag, session.playlist.partTarget));
}

/** Returns how much later than the player estimates a frame may be on the screen. */
function getDeadlineMargin(session: JoinedSession): Duration {
  return fromMilliseconds(session.player.settings.displayDelayMs) + getSourceDelayError(session);
}

/**
 * Follows each new part. While no frame can be displayed in time, the deadline is extended by the recent peak of the
 * path delay, so that playback has an ordinary buffer and skips nothing.
 */
export function updateDeadlineExtension(session: JoinedSession): void {
  const { deadlineExtension: extension, playlist: { partTarget }, player: { settings } } = session;
  const pathDelay = getPathDelay(session) + extension;
  const slack = fromSeconds(deadline) - getDeadlineMargin(session) - fromMilliseconds(settings.resumeBufferMs) - partTarget - pathDelay;
  const isBacklogDraining = extension > pathDelay + fromSeconds(deadline);
  const decayedExtension = isBacklogDraining ? 0 : extension - divideDuration(partTarget, extensionDecayDivisor);
  session.deadlineExtension = slack > (extension ? partTarget : 0) ? 0 : Math.max(pathDelay, decayedExtension);
}

/** displayed is the part at the playhead. */
export function measurePlayback(session: JoinedSession, now: Duration, displayed: Part): PlaybackState {
  const { playlist, player: { settings } } = session;
  const offset = getPlayheadOffset(session, now);
  let last = displayed;
  let buffer = displayed.duration - offset;
  for (const entry of session.queue) {
    if (!isPlayable(entry)) break;
    if (entry.isInit || entry.part.position <= last.position) continue;
    last = entry.part;
    buffer += last.duration;
  }
  return {
    now: toSeconds(now),
    latency: toSeconds(now - estimateCaptureTime(session, displayed) - offset),
    bufferEndLatency: toSeconds(now - estimateCaptureTime(session, last) - last.duration),
    minLatency: toSeconds(getPathDelay(session) + playlist.partTarget),
    buffer: toSeconds(buffer),
    margin: toSeconds(getDeadlineMargin(session) + session.clock.joinError),
    resumeBuffer: toSeconds(fromMilliseconds(settings.resumeBufferMs)),
    isSourceLate: session.deadlineExtension > 0,
    throughput: session.strategy.estimator.throughput,
    minRoundTrip: toSeconds(session.roundTrip.minimum),
    followsSourceLoss: getSequence(displayed.position) <= getSequence(session.clock.epochStart) + 1,
    hasStarted: session.state !== "starting",
    rate: session.playhead.rate,
  };
}

/** Lets the latency controller start playback, set its rate and seek. */
export function controlPlayback(session: JoinedSession, now: Duration): void {
  const { playhead } = session;
  const displayed = playhead.rate ? playhead.part : loadNextPart(session);
  if (!displayed) return;
  const playback = measurePlayback(session, now, displayed);
  let decision: Decision = session.strategy.controller.decide(playback);
  if (!playhead.rate && playback.buffer < playback.resumeBuffer) decision = { rate: 0 };
  if (session.playlist.hasEnded) decision.rate ||= 1;
  const { rate, seekLatency = Infinity, delay } = decision;
  if (delay) session.wakeAt(now + fromSeconds(delay));
  const isSeeking = seekLatency < playback.latency;
  if (rate === playhead.rate && !isSeeking) return;
  updatePlayhead(session, now);
  playhead.rate = isSeeking && !seek(session, now - fromSeconds(seekLatency)) ? 0 : rate;
  if (playhead.rate) session.state = "playing";
  else if (session.state === "playing") session.state = "stalled";
}

/**
 * Moves the playhead forward to the frame captured at captureTime, and reports whether that is buffered. The frames in
 * between are decoded but not displayed, so a seek within the buffer needs no keyframe.
 */
function seek(session: JoinedSession, captureTime: Duration): boolean {
  const { playhead } = session;
  for (let part; (part = loadNextPart(session)); ) {
    const offset = captureTime - estimateCaptureTime(session, part);
    playhead.offset = Math.min(Math.max(offset, playhead.offset), part.duration);
    if (offset < part.duration) return true;
  }
  const start = findSegmentCapturedAt(session, captureTime);
  if (findFirstOutstandingPosition(session) < start) jumpTo(session, start);
  return false;
}
