// What the core needs from its environment. Times are in milliseconds, and dates in Unix milliseconds.

import type { Rung } from "./multivariant.js";

export interface CoreRequest {
  id: number;
  connection: number;
  kind: "multivariant" | "playlist" | "init" | "part";
  url: string;
  isPrefetch: boolean;
}

export interface DecodedPart {
  sequence: number;
  partIndex: number;
  date: number;
  durationMs: number;
  discontinuityCount: number;
  /** The part starts with a keyframe. */
  isIndependent: boolean;
}

/** Performs the core's actions. A method must not call the core before it returns. */
export interface Driver {
  /** The result is handleConnected or handleDisconnected. */
  openConnection(connection: number, server: string): void;
  /** It ends the connection's requests. */
  closeConnection(connection: number): void;
  /** The result is handleResponse and, for status 200, handlePlaylist or handleComplete. */
  sendRequest(request: CoreRequest): void;
  /** Aborts a request, or discards its body, which the driver keeps until it is cancelled or decoded. */
  cancelRequest(request: number): void;
  /** A rung's init section comes once, and not at every switch. */
  decodeInitSection(request: number, rung: Rung): void;
  /** Parts come in decoding order. After a refetch on a lower rung, positions repeat. */
  decodePart(request: number, rung: Rung, part: DecodedPart): void;
}

export interface Environment {
  /** Reads a monotonic clock. */
  getTime(): number;
  /** Returns a uniform number in [0, 1). */
  getRandom(): number;
}

export interface Settings {
  /** Unless it is 0, it excludes the rungs above that many bit/s from the next segment on. */
  maxBitrate: number;
  /** How far the renderer may trail the playhead, as after a seek. The deadline is that much earlier. */
  displayDelayMs: number;
  /** The media that the renderer needs ahead of the playhead to start, to resume or to end a seek. */
  resumeBufferMs: number;
  /** The number of connections to one server to which the driver can give separate sockets. The default is 1. */
  socketsPerServer?: number;
}
