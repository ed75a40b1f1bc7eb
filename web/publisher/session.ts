import { Refusal } from "./status.js";
import { VideoSender } from "./video-sender.js";

/** What the ingest node reports about a session. */
export interface SessionReport {
  live: boolean;
  /** Set once the broadcast has committed media of the session. */
  broadcast_id?: string;
  delay_seconds: number;
  /** The node asks the host to move to another one. */
  draining: boolean;
  /** The channel's other encoder is on the air. */
  standby?: boolean;
  audience_token: string;
  /** The reason for which the session has ended. */
  refusal?: string;
}

/** The node sends feedback every 40 ms, whether or not it receives anything. */
const silenceTimeoutMs = 400;
const reportTimeoutMs = 2000;
/** It outlasts one request that times out. */
const maxReportAgeMs = 5000;

/** The query parameters that bind a request to a broadcast. */
export type Continuation = { broadcast_id?: string };

export function addParameters(endpointURL: string, parameters: Record<string, string>): URL {
  const url = new URL(endpointURL);
  for (const [name, value] of Object.entries(parameters)) url.searchParams.set(name, value);
  return url;
}

/** One WHIP session (RFC 9725) with one ingest node. */
export class Session {
  readonly endpointURL: string;
  /** The newest report. isReportOverdue means that a later request for one has timed out. */
  report?: SessionReport;
  isReportOverdue = false;
  /** When the newest report was requested. */
  reportTime = -Infinity;
  #connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  #authorization: { Authorization: string };
  #video?: VideoSender;
  #resourceURL = "";
  #receivedByteCount = 0;
  #receiveTime = -Infinity;

  constructor(endpointURL: string, streamKey: string) {
    this.endpointURL = endpointURL;
    this.#authorization = { Authorization: `Bearer ${streamKey}` };
  }

  /** Exchanges offer and answer. The connection is complete a few round trips later. */
  async negotiate(stream: MediaStream, continuation: Continuation, signal: AbortSignal): Promise<void> {
    this.#video = new VideoSender(this.#connection, stream);
    for (const track of stream.getAudioTracks()) this.#connection.addTransceiver(track, { direction: "sendonly", streams: [stream] });
    await this.#connection.setLocalDescription();
    // The node learns the browser's addresses from its connectivity checks, so the offer waits for no candidate.
    // Chromium retransmits audio on request, but does not offer that.
    const body = this.#connection.localDescription?.sdp.replace(/a=rtpmap:(\d+) opus.*\r\n/, "$&a=rtcp-fb:$1 nack\r\n");
    // With the size, a node that lacks capacity refuses the offer, while the previous session can still be kept.
    const url = addParameters(this.endpointURL, { ...continuation, picture_size: this.#video.formatStartSize() });
    const response = await fetch(url, { method: "POST", headers: { ...this.#authorization, "Content-Type": "application/sdp" }, body, signal });
    const sdp = await response.text();
    if (response.status !== 201) throw new Refusal(sdp);
    this.#resourceURL = new URL(response.headers.get("Location") ?? "", response.url).href;
    await this.#connection.setRemoteDescription({ type: "answer", sdp });
  }

  /** Sends video from now on, or from when the connection is complete. The node publishes no audio before it. */
  startVideo(): void {
    this.#video?.start();
  }

  async replaceTrack(track: MediaStreamTrack): Promise<void> {
    const sender = this.#connection.getSenders().find((candidate) => candidate.track?.kind === track.kind);
    track.contentHint ||= sender?.track?.contentHint ?? "";
    await sender?.replaceTrack(track);
  }

  get isReportCurrent(): boolean {
    return performance.now() - this.reportTime < maxReportAgeMs;
  }

  /** The node has ended the session on purpose, and its report has the reason. */
  get isClosedByNode(): boolean {
    return this.#connection.getSenders()[0]?.transport?.state === "closed";
  }

  /** Reports whether the node's packets arrive. The connection's own state takes 5 s to notice that they do not. */
  async checkConnection(): Promise<boolean> {
    let byteCount = 0;
    let videoStatistics: RTCOutboundRtpStreamStats | undefined;
    (await this.#connection.getStats()).forEach((entry) => {
      if (entry.type === "candidate-pair") byteCount += entry.bytesReceived ?? 0;
      if (entry.type === "outbound-rtp" && entry.kind === "video") videoStatistics = entry;
    });
    // The sum falls when the browser discards a failed candidate pair.
    if (byteCount > this.#receivedByteCount) this.#receiveTime = performance.now();
    this.#receivedByteCount = byteCount;
    const hasFeedback = performance.now() - this.#receiveTime < silenceTimeoutMs;
    if (!hasFeedback && this.report && performance.now() - this.#receiveTime > reportTimeoutMs) this.report.live = false;
    if (videoStatistics) this.#video?.adaptEncoding(videoStatistics, hasFeedback);
    return this.#connection.getSenders()[0]?.transport?.state === "connected" && hasFeedback;
  }

  /** Never rejects. The session's URL is its secret, which saves the uplink a CORS preflight. */
  async updateReport(): Promise<void> {
    const requestTime = performance.now();
    try {
      const response = await fetch(`${this.#resourceURL}/report`, { cache: "no-store", signal: AbortSignal.timeout(reportTimeoutMs) });
      [this.report, this.reportTime, this.isReportOverdue] = [await response.json(), requestTime, false];
    } catch (error) {
      this.isReportOverdue = (error as Error).name === "TimeoutError";
    }
  }

  /** Stops the media at once, and then ends the session. It rejects unless the node confirms the end of the broadcast. */
  async endBroadcast(): Promise<void> {
    // Closing the connection now would end the session before the request arrives.
    void Promise.allSettled(this.#connection.getSenders().map((sender) => sender.replaceTrack(null)));
    try {
      const response = await this.#deleteResource("?end_broadcast=true");
      if (!response.ok) throw new Refusal(await response.text());
    } finally {
      this.#connection.close();
    }
  }

  close(): void {
    if (this.#resourceURL) this.#deleteResource("").catch(() => {}); // The node also ends a session that is closed or silent.
    this.#connection.close();
  }

  #deleteResource(query: string): Promise<Response> {
    return fetch(this.#resourceURL + query, { method: "DELETE", headers: this.#authorization, keepalive: true, signal: AbortSignal.timeout(reportTimeoutMs) });
  }
}
