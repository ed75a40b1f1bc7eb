// Estimates the link's throughput. Times are in seconds and rates in bit/s.

/** What the player observes of one part's response. */
export interface Sample {
  firstByteTime: number;
  endTime: number;
  /** When the first byte would have arrived on an idle link. */
  dueTime: number;
  /** When the previous response ended. */
  previousEndTime: number;
  /** The recent lateness of small responses, which a longer round trip explains. */
  pathLag: number;
  /** The lateness that the link added to the newest playlist. */
  playlistLag: number;
  byteCount: number;
  /** The bytes that arrived at firstByteTime. */
  firstReadByteCount: number;
  /** The size at the rung's declared bitrate, or 0 on the lowest rung. */
  declaredByteCount: number;
}

const halfLife = 1.8;
const initialThroughput = 1e6;
/** Stands for a response that was abandoned without a byte. */
const minThroughput = 1e3;
/** Parts that end this close to each other were held up together, and are measured together. */
const maxBurstGap = 0.002;
/** The delay of a first byte that is attributed to the round trip and not to the link's rate. */
const jitterAllowance = 0.3;
/** A larger first read, such as a whole TLS record, hides when the first packet arrived. */
const maxPacketReadSize = 3000;
/** Keeps a burst that arrived in one read from counting as infinitely fast. */
const minBusyTime = 0.001;
/** Bounds, relative to the mean, the rate of a part that arrived in one read. Its time rests on dueTime, which may be too late. */
const maxSingleReadGain = 4;

/** Returns a response's bits and the link's time for them, without that in which the server held it or the link served another. */
export function measureService(sample: Sample): [bitCount: number, busyTime: number] {
  // Playlists also wait behind the player's own parts, so their lag must not explain all of the delay.
  const pathLag = Math.min(sample.pathLag, Math.max(0, sample.firstByteTime - sample.dueTime) / 2);
  const allowance = sample.firstReadByteCount > maxPacketReadSize ? pathLag : jitterAllowance;
  const start = Math.max(sample.previousEndTime, Math.min(sample.firstByteTime, sample.dueTime + allowance));
  // Those bytes crossed the link before start.
  const omitsFirstRead = start === sample.firstByteTime && sample.firstReadByteCount < Math.min(sample.byteCount, maxPacketReadSize);
  return [8 * (sample.byteCount - (omitsFirstRead ? sample.firstReadByteCount : 0)), Math.max(sample.endTime - start, minBusyTime)];
}

/** Returns the rate at which the response arrived after its first read, or 0 if that held most of it. */
export function measureBodyRate({ byteCount, firstReadByteCount, firstByteTime, endTime }: Sample): number {
  return firstReadByteCount < byteCount / 2 ? (8 * (byteCount - firstReadByteCount)) / Math.max(endTime - firstByteTime, minBusyTime) : 0;
}

/**
 * The geometric mean of the parts' throughputs, with weights that decay. A part that spanned an outage counts as one
 * sample, whereas it would dominate a ratio of total bytes to total time.
 */
export class ThroughputEstimator {
  throughput = initialThroughput;
  #logSum = 0;
  #weightSum = 0;
  #updateTime = 0;
  #burstBitCount = 0;
  #burstTime = 0;

  addSample(sample: Sample): void {
    const [bitCount, busyTime] = measureService(sample);
    // One or two packets in one read tell nothing about the rate.
    if (sample.byteCount <= maxPacketReadSize && busyTime <= maxBurstGap) return;
    if (sample.endTime - this.#updateTime >= maxBurstGap) this.#burstBitCount = this.#burstTime = 0;
    this.#burstBitCount += bitCount;
    this.#burstTime += busyTime;
    const maxThroughput = sample.firstReadByteCount === sample.byteCount ? maxSingleReadGain * this.throughput : Infinity;
    const decay = 2 ** ((this.#updateTime - sample.endTime) / halfLife);
    this.#logSum = decay * this.#logSum + Math.log(Math.min(Math.max(this.#burstBitCount / this.#burstTime, minThroughput), maxThroughput));
    this.#weightSum = decay * this.#weightSum + 1;
    this.#updateTime = sample.endTime;
    this.throughput = Math.exp(this.#logSum / this.#weightSum);
  }
}
