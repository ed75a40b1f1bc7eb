// Performs the core's requests with fetch, and passes the media that it accepts to the buffer.

import type { Core, CoreRequest, DecodedPart, Driver, Rung } from "./core/index.js";
import type { MediaBuffer } from "./media-buffer.js";
import type { PlaybackObserver } from "./playback.js";
import { requestOptions, type Socket, type SocketPool } from "./socket-pool.js";

export class FetchDriver implements Driver {
  /** It must be set before the core's first action. */
  core!: Core;

  #buffer;
  #observer;
  #pool;
  #sockets = new Map<number, Socket>();
  #transfers = new Map<number, { connection: number; url: string; controller: AbortController }>();
  /** Received media that the core has neither accepted nor discarded. */
  #bodies = new Map<number, Uint8Array<ArrayBuffer>>();

  constructor(buffer: MediaBuffer, observer: PlaybackObserver, pool: SocketPool) {
    this.#pool = pool;
    this.#buffer = buffer;
    this.#observer = observer;
  }

  /** The browser owns the connections, so one of the core's is only a group of requests on a socket. */
  openConnection(connection: number, server: string): void {
    this.#sockets.set(connection, this.#pool.takeSocket(server));
    queueMicrotask(() => this.core.handleConnected(connection));
  }

  closeConnection(connection: number): void {
    const transfers = [...this.#transfers].filter(([, transfer]) => transfer.connection === connection);
    for (const [request] of transfers) this.cancelRequest(request);
    this.#sockets.get(connection)?.release(transfers[0]?.[1].url);
    this.#sockets.delete(connection);
  }

  sendRequest(request: CoreRequest): void {
    const [{ id, connection, url }, controller] = [request, new AbortController()];
    this.#transfers.set(id, { connection, url, controller });
    this.#receiveResponse(request, this.#sockets.get(connection)!, controller.signal).catch(() => {
      if (controller.signal.aborted) return;
      this.closeConnection(connection);
      this.core.handleDisconnected(connection);
    });
  }

  cancelRequest(request: number): void {
    this.#transfers.get(request)?.controller.abort();
    this.#transfers.delete(request);
    this.#bodies.delete(request);
  }

  decodeInitSection(request: number, rung: Rung): void {
    this.#buffer.addInitSection(rung, this.#takeBody(request));
  }

  decodePart(request: number, rung: Rung, part: DecodedPart): void {
    this.#buffer.addPart(rung, part, this.#takeBody(request));
  }

  #takeBody(request: number): Uint8Array<ArrayBuffer> {
    const body = this.#bodies.get(request)!;
    this.#bodies.delete(request);
    return body;
  }

  async #receiveResponse({ id, kind, url, isPrefetch }: CoreRequest, socket: Socket, signal: AbortSignal): Promise<void> {
    const isMedia = kind === "init" || kind === "part";
    const response = await (isMedia ? socket.fetch(this.#observer.applyToken(url), { ...requestOptions, signal, credentials: this.#observer.getCredentials(url) })
      : this.#observer.fetchPlaylist(url, signal, isPrefetch, socket.fetch));
    signal.throwIfAborted();
    socket.recordReceipt();
    const reportHeader = () => this.core.handleResponse(id, response.status, response.headers);
    if (response.status !== 200) {
      this.#transfers.delete(id);
      return reportHeader();
    }
    if (!isMedia) reportHeader();
    const body = await (isMedia ? this.#readMedia(id, socket, response, reportHeader) : response.text());
    signal.throwIfAborted();
    this.#transfers.delete(id);
    if (typeof body === "string") return this.core.handlePlaylist(id, body, response.url);
    this.#bodies.set(id, body);
    this.core.handleComplete(id, body.length);
  }

  /**
   * The header is reported after the first read. The browser delivers one TLS record as two events, and the core would
   * take the millisecond between them for the record's time on the link.
   */
  async #readMedia(request: number, socket: Socket, response: Response, reportHeader: () => void): Promise<Uint8Array<ArrayBuffer>> {
    const [reader, chunks] = [response.body!.getReader(), new Map<number, Uint8Array>()];
    let byteCount = 0;
    for (let result = await reader.read(); !result.done; result = await reader.read()) {
      chunks.set(byteCount, result.value);
      byteCount += result.value.length;
      socket.recordReceipt();
      this.core.handleProgress(request, byteCount);
      if (chunks.size === 1) reportHeader();
      this.#observer.handleDelivery();
    }
    const body = new Uint8Array(byteCount);
    chunks.forEach((chunk, offset) => body.set(chunk, offset));
    return body;
  }
}
