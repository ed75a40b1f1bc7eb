import { ResolutionSelector } from "./resolution.js";

/** The ingest node sets the bitrate. This only lifts the lower limits that browsers have for small pictures. */
const maxBitrate = 3_000_000;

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
  /** It is undefined while the browser adapts the resolution by itself. */
  #scale?: number;

  constructor(connection: RTCPeerConnection, stream: MediaStream) {
    const [track] = stream.getVideoTracks();
    track.contentHint ||= "motion";
    const transceiver = connection.addTransceiver(track, { direction: "sendonly", streams: [stream], sendEncodings: [{ maxBitrate }] });
    const codecs = RTCRtpReceiver.getCapabilities("video")?.codecs ?? [];
    transceiver.setCodecPreferences?.(codecs.sort((first, second) => rankCodec(first) - rankCodec(second)));
    this.#sender = transceiver.sender;
  }

  /** Takes over the choice of the resolution, in a browser that reports its encoder's bitrate. */
  adaptResolution({ timestamp, targetBitrate, qualityLimitationReason }: RTCOutboundRtpStreamStats): void {
    const cameraShortSide = measureShortSide(this.#sender.track);
    if (!targetBitrate || !cameraShortSide) return;
    this.#resolution.update({ timeMs: timestamp, bitrate: targetBitrate, cameraShortSide, isOverloaded: qualityLimitationReason === "cpu" });
    const scale = this.#resolution.getScale(cameraShortSide);
    if (scale === this.#scale) return;
    const parameters = this.#sender.getParameters();
    parameters.degradationPreference = "maintain-resolution";
    parameters.encodings[0].scaleResolutionDownBy = this.#scale = scale;
    this.#sender.setParameters(parameters).catch(() => (this.#scale = undefined));
  }
}
