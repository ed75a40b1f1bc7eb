/**
 * - `connecting`: no frame has been displayed yet.
 * - `live`, `buffering`, `paused`: the picture moves, waits for media, or is held by the viewer.
 * - `replay`: the picture moves, and comes from the recording.
 * - `away`: the broadcast continues, but its host sends no media.
 * - `ended`, `offline`: the broadcast has ended, or the channel has none. Playback starts with the next one.
 * - `missing`, `refused`: the channel does not exist, or needs a valid token. The player keeps asking.
 * - `failed`: the browser cannot play the media. The player keeps trying.
 */
export type State = "connecting" | "live" | "replay" | "buffering" | "paused" | "away" | "ended" | "offline" | "missing" | "refused" | "failed";

/** The optional fields describe the frame on the screen, and are undefined without one. */
export interface Status {
  state: State;
  /** The player has left live, in whichever state. isSeeking means that it does not display the date of the last seek yet. */
  isReplay: boolean;
  isSeeking: boolean;
  /** In Unix milliseconds. */
  captureDate?: number;
  /** From capture to the screen. */
  latencySeconds?: number;
  /** The encoder reports no capture times, so the latency rests on the channel's setting of the source delay. */
  isLatencyEstimated: boolean;
  /** From capture to ingest. It grows when the host's uplink is too slow. */
  sourceDelaySeconds: number;
  /** The channel has had neither a current playlist nor media bytes for 3 s, or a replay has neither a buffer nor an edge. */
  isReconnecting: boolean;
  rungName?: string;
  /** The rung's nominal rate in bit/s. */
  bitrate?: number;
  bufferSeconds: number;
  stallCount: number;
  /** The link's estimated rate in bit/s, or 0. */
  throughput: number;
  /** The origin of the edge in use, or "". */
  edge: string;
  /** The cause of the state `failed`, `missing` or `refused`, or "". */
  errorMessage: string;
}
