// Performs the Go player's requests with fetch, and passes the media that it accepts to the buffer.

import type { Core, Driver } from "./core.js";
import type { MediaBuffer } from "./media-buffer.js";

/** A cached answer would pass for a fast link. */
export const requestOptions: RequestInit = { cache: "no-store", referrerPolicy: "no-referrer" };

export interface RequestObserver {
  fetchPlaylist(url: string, signal: AbortSignal): Promise<Response>;
  handlePlaylistResponse(response: Response): void;
}

export class FetchDriver implements Driver {
  /** Playlists that were requested before the core had loaded. They answer its first requests, in order. */
  earlyResponses: Promise<Response>[] = [];

  #core;
  #buffer;
  #observer;
  #transfers = new Map<number, { connection: number; controller: AbortController }>();
  /** Received media that the core has neither accepted nor discarded. */
  #bodies = new Map<number, Uint8Array<ArrayBuffer>>();

  constructor(core: Core, buffer: MediaBuffer, observer: RequestObserver) {
    this.#core = core;
    this.#buffer = buffer;
    this.#observer = observer;
  }

  /** The browser owns the connections, so one of the core's is only a group of requests. */
  openConnection(connection: number): void {
    queueMicrotask(() => this.#core.call("handleConnected", connection));
  }

  closeConnection(connection: number): void {
    for (const [request, transfer] of this.#transfers) {
      if (transfer.connection === connection) this.cancelRequest(request);
    }
  }

  sendRequest(request: number, connection: number, url: string): void {
    const controller = new AbortController();
    this.#transfers.set(request, { connection, controller });
    this.#receiveResponse(request, url, controller.signal).catch(() => {
      if (controller.signal.aborted) return;
      this.closeConnection(connection);
      this.#core.call("handleDisconnected", connection);
    });
  }

  cancelRequest(request: number): void {
    this.#transfers.get(request)?.controller.abort();
    this.#transfers.delete(request);
    this.#bodies.delete(request);
  }

  decodeInitSection(request: number, name: string, bitrate: number, codecs: string): void {
    this.#buffer.addRung({ name, bitrate, codecs, initSection: this.#takeBody(request) });
  }

  decodePart(request: number, rungName: string, sequence: number, partIndex: number, date: number): void {
    this.#buffer.addPart(rungName, { sequence, partIndex, date }, this.#takeBody(request));
  }

  #takeBody(request: number): Uint8Array<ArrayBuffer> {
    const body = this.#bodies.get(request)!;
    this.#bodies.delete(request);
    return body;
  }

  async #receiveResponse(request: number, url: string, signal: AbortSignal): Promise<void> {
    const [core, earlyResponse, path] = [this.#core, this.earlyResponses.shift(), new URL(url).pathname];
    const [isPlaylist, isMultivariant] = [path.endsWith(".m3u8"), path.endsWith("/index.m3u8")];
    const response = await (earlyResponse ?? (isPlaylist ? this.#observer.fetchPlaylist(url, signal) : fetch(url, { ...requestOptions, signal })));
    const getField = (name: string) => response.headers.get(name) ?? "";
    signal.throwIfAborted();
    if (isPlaylist) this.#observer.handlePlaylistResponse(response);
    if (!response.ok) {
      this.#transfers.delete(request);
      core.call("handleRefusal", request, response.status, getField("Vaselka-Reason"));
      return;
    }
    // The core takes the time to the headers for a round trip.
    if (!earlyResponse) core.call("handleHeaders", request, response.status);
    const body = await (isPlaylist ? response.text() : this.#readMedia(request, response));
    signal.throwIfAborted();
    this.#transfers.delete(request);
    if (typeof body !== "string") {
      this.#bodies.set(request, body);
      core.call("handleComplete", request, body.length);
    } else if (isMultivariant) {
      core.call("handleMultivariant", request, body, response.url);
    } else {
      core.call("handlePlaylist", request, body, getField("Server-Timing"), getField("CMSD-Dynamic"));
    }
  }

  async #readMedia(request: number, response: Response): Promise<Uint8Array<ArrayBuffer>> {
    const [reader, chunks] = [response.body!.getReader(), new Map<number, Uint8Array>()];
    let byteCount = 0;
    for (let result = await reader.read(); !result.done; result = await reader.read()) {
      chunks.set(byteCount, result.value);
      byteCount += result.value.length;
      this.#core.call("handleProgress", request, byteCount);
    }
    const body = new Uint8Array(byteCount);
    chunks.forEach((chunk, offset) => body.set(chunk, offset));
    return body;
  }
}
