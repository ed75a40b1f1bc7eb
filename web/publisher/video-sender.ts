import { ResolutionSelector } from "./resolution.js";

/** The ingest node sets the bitrate. This only lifts the lower limits that browsers have for small pictures. */
const maxBitrate = 3_000_000;
/** The node cannot lower the bitrate during an outage, and whatever is sent meanwhile delays the frames that follow it. */
const outageBitrate = 100_000;

/** Phones encode H.264 in hardware. Its packetization mode 0 cannot split a slice, so only mode 1 is preferred. */
function rankCodec(codec: RTCRtpCodec): number {
  return codec.mimeType === "video/H264" && codec.sdpFmtpLine?.includes("packetization-mode=1") ? 0 : 1;
}

function measureShortSide(track: MediaStreamTrack | null): number {
  const { width = 0, height = 0 } = track?.getSettings() ?? {};
  return Math.min(width, height);
}

/** The encoder of a session's video. */
export class VideoSender {
  #sender: RTCRtpSender;
  #resolution = new ResolutionSelector();
  #isActive = false;
  #applied?: { scale: number | "automatic"; bitrateLimit: number };

  constructor(connection: RTCPeerConnection, stream: MediaStream) {
    const [track] = stream.getVideoTracks();
    track.contentHint ||= "motion";
    const transceiver = connection.addTransceiver(track, { direction: "sendonly", streams: [stream], sendEncodings: [{ maxBitrate, active: false }] });
    const codecs = RTCRtpReceiver.getCapabilities("video")?.codecs ?? [];
    transceiver.setCodecPreferences?.(codecs.sort((first, second) => rankCodec(first) - rankCodec(second)));
    this.#sender = transceiver.sender;
  }

  /** Returns the size of the first picture as WIDTHxHEIGHT, with zeros if the track does not report it. */
  formatStartSize(): string {
    const { width = 0, height = 0 } = this.#sender.track?.getSettings() ?? {};
    return [width, height].map((side) => Math.ceil(side / this.#resolution.getScale(Math.min(width, height)))).join("x");
  }

  /** Starts to encode, at a fixed resolution. Chromium would start with a smaller one, and so with a shorter ladder. */
  start(): void {
    if (this.#isActive) return;
    this.#isActive = true;
    this.#applyParameters(this.#resolution.getScale(measureShortSide(this.#sender.track)), maxBitrate);
  }

  /** A browser that does not report its encoder's bitrate, such as Firefox, adapts the resolution by itself. */
  adaptEncoding({ timestamp, framesEncoded, targetBitrate, qualityLimitationReason }: RTCOutboundRtpStreamStats, hasFeedback: boolean): void {
    const cameraShortSide = measureShortSide(this.#sender.track);
    if (this.#isActive && !this.#applied) this.#applyParameters(this.#resolution.getScale(cameraShortSide), maxBitrate);
    if (!framesEncoded || !cameraShortSide) return;
    if (targetBitrate) {
      this.#resolution.update({ timeMs: timestamp, bitrate: targetBitrate, cameraShortSide, isOverloaded: qualityLimitationReason === "cpu" });
    }
    const scale = targetBitrate === undefined ? "automatic" : this.#resolution.getScale(cameraShortSide);
    this.#applyParameters(scale, hasFeedback ? maxBitrate : outageBitrate);
  }

  #applyParameters(scale: number | "automatic", bitrateLimit: number): void {
    if (scale === this.#applied?.scale && bitrateLimit === this.#applied.bitrateLimit) return;
    this.#applied = { scale, bitrateLimit };
    const parameters = this.#sender.getParameters();
    parameters.degradationPreference = scale === "automatic" ? "maintain-framerate" : "maintain-resolution";
    parameters.encodings[0].scaleResolutionDownBy = scale === "automatic" ? 1 : scale;
    parameters.encodings[0].maxBitrate = bitrateLimit;
    parameters.encodings[0].active = true;
    this.#sender.setParameters(parameters).catch(() => (this.#applied = undefined)); // The next sample tries again.
  }
}
