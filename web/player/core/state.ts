// The state that the functions of this directory share.

import { PollDetector } from "./cache-polling.js";
import { RungSelector } from "./abr/selector.js";
import { LiveClock } from "./clock.js";
import type { Driver, Settings } from "./driver.js";
import { ThroughputEstimator } from "./estimator.js";
import { LatencyController } from "./latency.js";
import type { Multivariant, Source } from "./multivariant.js";
import type { Part, Playlist } from "./playlist.js";
import type { Position } from "./position.js";
import { RetryBudget } from "./retry-budget.js";
import { RoundTripEstimator } from "./round-trip.js";
import { SendClock } from "./send-clock.js";
import { DateOrigin, type Duration } from "./time.js";

export const noRung = -1;
/** Stands for the multivariant playlist's server where an edge index is expected. */
export const routerIndex = -1;

/** The active connection carries media, and the others are attempts to replace it. */
export interface Connection {
  id: number;
  edgeIndex: number;
  isConnected: boolean;
  /** The server has sent a response. A browser hides handshakes, so isConnected does not show that it is reachable. */
  isReached?: boolean;
  openTime: Duration;
  /** Delays the next playlist request. */
  retryTime: Duration;
}

/** A connection that belongs to no session. */
export interface IdleConnection {
  id: number;
  server: string;
  isRouter: boolean;
  isConnected: boolean;
}

/**
 * - `watched` asks the current edge, and `router` follows unless that has the channel.
 * - `fallback` asks each known edge in turn, for a viewer who waits while no router answers.
 * - `connect` opens the connection to the edge that the router has named.
 */
export type RouteStep = "watched" | "router" | "fallback" | "connect" | "finished";

/** The search for the edges of a channel. */
export interface Route {
  source: Source;
  /** source is the current channel, whose session starts once the search is over. */
  isAwaited: boolean;
  step: RouteStep;
  stepTime: Duration;
  /** What the step requests. request is 0 until connection is established. */
  target: Source;
  connection: number;
  request: number;
  /** The number of edges that the step `fallback` has asked. */
  fallbackCount: number;
  /** The result. If isFromEdge, it applies to whichever edges are known at the change. */
  multivariant?: Multivariant;
  isFromEdge: boolean;
  expiryTime: Duration;
  /** The last one of this channel's prefetch, or 0. */
  retryDelay: Duration;
}

/** An outstanding request for a playlist of either kind. */
export interface Reload {
  request: number;
  connection: Connection;
  isMultivariant: boolean;
  rung: number;
  requestTime: Duration;
  /** On the edge's clock, or 0. */
  sendTime: Duration;
  /** The time from the writer to the edge. */
  upstreamDelay: Duration;
  bitrateCeiling: number;
}

/** The next part to request is the first one at or after position. */
export interface Cursor {
  readonly position: Position;
  /** The rung of the preceding part, or noRung if the decoder has no reference for position. */
  readonly rung: number;
}

/** One requested part or init section. */
export interface Entry {
  /** For an init section, the first part that needs it. */
  part: Part;
  isInit: boolean;
  rung: number;
  bitrate: number;
  /** It is 0 once the request has failed. */
  request: number;
  /** The cursor before this request, which a truncation restores. */
  cursor: Cursor;
  requestTime: Duration;
  firstByteTime?: Duration;
  byteCount: number;
  /** The bytes that came with the headers. */
  firstReadByteCount: number;
  /** part comes from a playlist and not from a prediction. */
  isListed: boolean;
  /** The segment is being refetched on a lower rung, but this part had already left the edge. */
  isSuperseded?: boolean;
  isReceived?: boolean;
  isDecoded?: boolean;
}

/** The state of the search for a working connection. */
export class Failover {
  /** Attempts go through the servers in rotation, from the edge that delivered the newest part. */
  firstEdgeIndex = 0;
  rotation = 0;
  /** That edge has refused, reset or been stale. Silence does not count, because its usual cause is the viewer's link. */
  hasEdgeFailed = false;
  /** An attempt was refused for overload. The router then knows best which edge to try. */
  isBackupFull = false;
  /** The active edge's last refusal had the reason not-ready. */
  isSourceLate = false;
  /** The number of its refusals for overload. */
  overloadCount = 0;
  /** It has been busy. A second such refusal without a part in between counts as its failure. */
  hasPaused = false;
  /** The time until which its refusals with the reason suspended count as progress, or 0 before the first. */
  suspensionCheckTime: Duration = 0;
  /** The last arrival of any byte on the active connection. */
  receiveTime: Duration = 0;
  /** The last arrival of a new part or of media bytes. */
  progressTime: Duration = 0;
  /** The retry budget's delay as of the newest part. */
  raceDelay: Duration = 0;
  attemptCount = 0;
  /** The number of attempts that a server accepted, or that failed in the first rotation. */
  contactCount = 0;
  /** No edge answers, and the newest attempt on one has not reached it. Only attempts on the router back off then. */
  isEdgeUnreached = false;
  routerContactCount = 0;
  routerRetryTime: Duration = 0;
  /** The kinds of failure that have restarted the backoff. */
  backoffRestartCauses = new Set<"reset" | "not-found">();
  /** The number of attempts since one reached a server. */
  unreachedCount = 0;
  nextAttemptTime: Duration = 0;
}

/** The state of a move to another edge while the active connection works. */
export class Migration {
  /** The part that the preferred edge has listed before the active one. */
  leadPosition: Position = 0;
  connection = 0;
  attemptCount = 0;

  constructor(
    /** The edge to move to. */
    public preferredIndex = 0,
    /** It is 0 unless an attempt is scheduled. */
    public startTime: Duration = 0,
    /** The preferred edge must list a part a round trip before the active one. A late source makes every edge look slow. */
    public needsLead = false,
  ) {}
}

/** What a session needs on a CDN. */
export class Pathway {
  /** The edge's advice: the mean time between reports, and unless it is 0, the time within which to ask the router for another pathway. */
  reportInterval: Duration = 0;
  leaveDuration: Duration = 0;
  /** The playlist refusals since the last new part, and the time at which caches have dropped the last one. */
  attemptCount = 0;
  refusalExpiry: Duration = 0;
  mediaAttemptCount = 0;
  mediaRefusalExpiry: Duration = 0;
  polling = new PollDetector();
  /** Describes the newest playlist. */
  isSlow = false;
  latePartCount = 0;
  comparisonCount = 0;
  nextComparisonTime: Duration = 0;
  /** When the next report is due, or 0. The edge counts the viewer until then, if hasLease. */
  leaseEnd: Duration = 0;
  leaseDuration: Duration = 0;
  hasLease = false;
}

/** The rungs that recently lacked a part. */
export class Absence {
  rungs = new Set<number>();
  /** The newest segment that lacked a part, on sequenceRungs. */
  sequence = 0;
  sequenceRungs = new Set<number>();
}

/** The point of playback. It is stored for one instant and extrapolated from there, and only ever moves forward. */
export class Playhead {
  part?: Part;
  offset: Duration = 0;
  time: Duration = 0;
  /** It is 0 unless the first entry of the queue is being displayed. */
  rate = 0;
}

/** What a session has learned about the link. It survives a change of channel. */
export interface Strategy {
  estimator: ThroughputEstimator;
  selector: RungSelector;
  controller: LatencyController;
}

/** What the sessions of one player share. */
export class PlayerState {
  settings: Settings = { maxBitrate: 0, displayDelayMs: 0, resumeBufferMs: 0 };
  lastConnectionID = 0;
  lastRequestID = 0;
  current?: Session;
  /** The channel that the viewer will probably watch next. */
  nextSource?: Source;
  route?: Route;
  /** Those of the last channel that had any, with a remote edge last; the index of the one that was in use; and that channel's source. */
  edges?: { router: Source; sources: Source[]; activeIndex: number };
  idleConnections: IdleConnection[] = [];
  /** Keeps the router's connection for a viewer whose channels have not all been on its edge. */
  needsRouter = false;

  constructor(readonly driver: Driver, readonly getRandom: () => number) {}
}

export type SessionState = "starting" | "playing" | "stalled" | "ended";

/** Plays one channel. */
export class Session {
  strategy: Strategy;
  state: SessionState = "starting";
  wakeTime: Duration = Infinity;

  /** In the order in which they were opened. */
  connections: Connection[] = [];
  active?: Connection;
  failover = new Failover();
  migration = new Migration();
  pathway = new Pathway();
  retryBudget = new RetryBudget();
  reloads: Reload[] = [];
  bitrateCeiling = Infinity;
  /** Reports that an edge has refused the playlist of a rung above its ceiling. */
  hasShedRung = false;
  refusalStatus = 0;
  roundTrip = new RoundTripEstimator();
  /** Describes the last part. recentLinkRate leaves out the wait for its first byte, which may be a long round trip. recordEdgeAnswer sets edgeWaitEnd. */
  arrivals = { lastByteTime: 0, lastCompletionTime: 0, lastPartWait: 0, edgeWaitEnd: 0, followsOutage: false, recentThroughput: 0, recentLinkRate: 0 };

  /** Both lists are empty until the router has answered. */
  multivariant: Multivariant = { rungs: [], edges: [] };
  bitrates: number[] = [];
  /** The segment in which an edge was last asked for the ladder. */
  ladderSequence = 0;
  /** When the player learned that the ladder may have changed, or 0. */
  ladderExpiryTime: Duration = 0;
  /** The newest media playlist, which belongs to playlistRung. */
  playlist?: Playlist;
  playlistRung = 0;
  /** When the newest request was sent that brought a new part. */
  playlistRequestTime: Duration = 0;
  /** Follows the parts of the first playlist. */
  joinPosition: Position = 0;
  /** When the newest part was first listed. */
  partTime: Duration = 0;
  dateOrigin = new DateOrigin();
  clock = new LiveClock();
  sendClock = new SendClock();

  /**
   * In decoding order, from the entry being displayed to the newest request. After a refetch on another rung, positions
   * repeat: a part that the playhead has passed is decoded as a reference and not displayed.
   */
  queue: Entry[] = [];
  cursor: Cursor = { position: 0, rung: noRung };
  /** The rung of the newest request. */
  rung = 0;
  /** Unless it is noRung, it is already chosen for the next segment. */
  nextRung = noRung;
  /** By rung, the URL path of the init section that the decoder has, or has on order. */
  initSections = new Map<number, string>();
  absence = new Absence();
  canPredict = false;
  fetchResumeTime: Duration = 0;
  playhead = new Playhead();
  /** It is 0 unless the source is too late for the deadline. Decisions leave it out of every latency. */
  deadlineExtension: Duration = 0;

  constructor(
    readonly player: PlayerState,
    /** Locates the multivariant playlist. */
    readonly source: Source,
  ) {
    this.strategy = { estimator: new ThroughputEstimator(), selector: new RungSelector(player.getRandom), controller: new LatencyController() };
  }

  /** The session has had refusals and no playlist. */
  get isRefused(): boolean {
    return !this.playlist && this.refusalStatus !== 0;
  }

  hasPlaylist(): this is JoinedSession {
    return this.playlist !== undefined;
  }

  wakeAt(time: Duration): void {
    this.wakeTime = Math.min(this.wakeTime, time);
  }
}

/** A session that has received a media playlist. */
export type JoinedSession = Session & { playlist: Playlist };
