// What the Player needs of either way to play: through Media Source Extensions, or with the browser's own HLS client.

import type { CoreStatus, Rung } from "./core/index.js";
import type { Fetch } from "./socket-pool.js";

export interface PlaybackStatus extends Pick<CoreStatus, "cues" | "isHostAway" | "isPlaylistCurrent" | "liveDate" | "server" | "sourceDelayMs"> {
  hasEnded: boolean;
  /** There is media to display, so a picture that stands still is the element's fault. */
  hasMedia: boolean;
  /** The capture date of the frame on the screen, in Unix milliseconds. */
  frameDate?: number;
  rung?: Rung;
  isSeeking?: boolean;
  isSourceDelayMeasured?: boolean;
  throughput?: number;
  error?: Error | MediaError | null;
}

export interface Playback {
  /** The time for which the picture may stand still in spite of hasMedia, before the Player starts afresh. */
  readonly progressTimeoutMs: number;
  /** Starts to download the channel at url, in place of any other. */
  load(url: string): void;
  /** Ends all requests, and keeps the picture. */
  stop(): void;
  /** Reports that the element has lost its source. */
  clear(): void;
  /** Lets time pass. It returns the most milliseconds until the next call. */
  update(): number;
  getStatus(): PlaybackStatus;
  prefetch?(url: string): void;
  setMaxBitrate?(bitrate: number): void;
}

/** The Player's side, which reports to the servers and reads the show's state from their refusals. */
export interface PlaybackObserver {
  fetchPlaylist(url: string, signal: AbortSignal, isPrefetch?: boolean, sendRequest?: Fetch): Promise<Response>;
  /** Returns url with the newest playback token. fetchPlaylist does that itself. */
  applyToken(url: string): string;
  getCredentials(url: string): RequestCredentials;
  /** Reports that an edge has delivered media bytes of the channel that is playing. */
  handleDelivery(): void;
}
