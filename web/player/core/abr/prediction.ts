// Predicts when parts arrive. In this directory, times are in seconds and rates in bit/s.

/** What the player knows when it decides about one part. */
export interface FetchState {
  now: number;
  /** The ladder, in ascending order. */
  bitrates: number[];
  /** The rung in use. In reviseRung it is that of the part. */
  rung: number;
  /** The highest rung that the application and the edge allow. */
  maxRung: number;
  throughput: number;
  /** That of the last part alone. */
  recentThroughput: number;
  roundTrip: number;
  minRoundTrip: number;
  partDuration: number;
  segmentPartCount: number;
  partIndex: number;
  /** The time since the part's earliest possible arrival. It is negative for a future part. */
  lag: number;
  /** The part existed when the player joined the channel. */
  precedesJoin: boolean;
  /** The lag of the oldest outstanding part, or 0. */
  oldestLag: number;
  /** The most lag that recent playlists had before they left the edge. */
  serverDelay: number;
  /** The greatest lag with which the part is still displayed within the deadline. */
  allowedLag: number;
  /** The most that the time from capture to ingest may take of the deadline. */
  maxSourceDelay: number;
  /** The bytes that outstanding requests are still expected to bring. */
  queuedByteCount: number;
}

/** How much larger than the others a segment's first part is. */
const keyframeExcess = 5 / 6;

/** Returns the highest rung whose bitrate is at most limit, or the lowest rung. */
export function findHighestRung(bitrates: number[], limit: number): number {
  return Math.max(0, bitrates.findLastIndex((bitrate) => bitrate <= limit));
}

/** Returns the part's lag at its first byte, if it is requested now. */
export function predictStartLag(state: FetchState, throughput: number): number {
  return Math.max(0, state.lag + Math.max(state.roundTrip / 2, (8 * state.queuedByteCount) / throughput));
}

/** Returns the time that the parts from firstPart up to but excluding endPart take. */
export function predictTransferTime(state: FetchState, rung: number, firstPart: number, endPart: number, throughput: number): number {
  const weight = endPart - firstPart + (firstPart === 0 && endPart > 0 ? keyframeExcess : 0);
  const share = weight / (state.segmentPartCount + keyframeExcess);
  return (share * (state.partDuration * state.segmentPartCount) * state.bitrates[rung]) / throughput;
}

/** Returns the lags with which the part and the last one of its segment complete, if the part begins at startLag. */
export function predictLags(state: FetchState, rung: number, startLag: number, throughput: number): [first: number, last: number] {
  const { partIndex, segmentPartCount, partDuration } = state;
  const laterDuration = (segmentPartCount - 1 - partIndex) * partDuration;
  return [
    startLag + predictTransferTime(state, rung, partIndex, partIndex + 1, throughput),
    startLag + predictTransferTime(state, rung, partIndex, segmentPartCount, throughput) - laterDuration,
  ];
}

export function predictPeakLag(state: FetchState, rung: number, startLag: number, throughput: number): number {
  return Math.max(...predictLags(state, rung, startLag, throughput));
}
