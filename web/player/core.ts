// The Go player, compiled to WebAssembly. core/main.go and core/driver.go declare the other side of these calls.

import type { ListedCue } from "./cues.js";

/** The Go player's state. It displays the frame at offsetMs in one part. Dates are in Unix milliseconds. */
export interface CoreStatus {
  state: string;
  sequence: number;
  partIndex: number;
  offsetMs: number;
  rate: number;
  /** The capture date of the frame that the camera takes now. It is valid from the first part on. */
  liveDate: number;
  isSourceDelayMeasured: boolean;
  isHostAway: boolean;
  throughput: number;
  server: string;
  cues: ListedCue[];
}

/** The Go player's actions. An implementation must not call the core before it returns. */
export interface Driver {
  openConnection(connection: number): void;
  closeConnection(connection: number): void;
  sendRequest(request: number, connection: number, url: string): void;
  cancelRequest(request: number): void;
  decodeInitSection(request: number, rungName: string, bitrate: number, codecs: string): void;
  decodePart(request: number, rungName: string, sequence: number, partIndex: number, date: number): void;
}

/** The exported functions, with their parameters after the current time. */
interface Calls {
  start: [url: string, seed: number, displayDelayMs: number, resumeBufferMs: number];
  stop: [];
  prefetch: [url: string];
  setMaxBitrate: [bitrate: number];
  getWakeDelay: [];
  readStatus: [];
  handleTimer: [];
  handleConnected: [connection: number];
  handleDisconnected: [connection: number];
  handleHeaders: [request: number, status: number];
  handleRefusal: [request: number, status: number, reason: string];
  handleProgress: [request: number, byteCount: number];
  handleComplete: [request: number, byteCount: number];
  handleMultivariant: [request: number, body: string, url: string];
  handlePlaylist: [request: number, body: string, serverTiming: string, serverData: string];
}

type Functions = Record<string, (...values: number[]) => unknown>;

const [textEncoder, textDecoder] = [new TextEncoder(), new TextDecoder()];

export class Core {
  #exports!: Functions & { memory: WebAssembly.Memory };
  #status!: CoreStatus;

  /** No other method may be called until this one has resolved. */
  async instantiate(response: Promise<Response>, driver: Driver): Promise<void> {
    const imports = { driver: this.#buildDriverImports(driver), wasi_snapshot_preview1: this.#buildSystemImports() };
    this.#exports = (await WebAssembly.instantiateStreaming(response, imports)).instance.exports as never;
    this.#exports._initialize();
  }

  /** Passes each string as its address and its size. */
  call<Name extends keyof Calls>(name: Name, ...parameters: Calls[Name]): number {
    const values = (parameters as (string | number)[]).map((value) => (typeof value === "string" ? textEncoder.encode(value) : value));
    const size = values.reduce((sum: number, value) => sum + (typeof value === "number" ? 0 : value.length), 0);
    let address = size && (this.#exports.reserveInput(size) as number);
    const numbers = values.flatMap((value) => {
      if (typeof value === "number") return value;
      new Uint8Array(this.#exports.memory.buffer).set(value, address);
      address += value.length;
      return [value.length && address - value.length, value.length];
    });
    return this.#exports[name](performance.now(), ...numbers) as number;
  }

  getStatus(): CoreStatus {
    this.call("readStatus");
    return this.#status;
  }

  #readText = (address: number, size: number) => textDecoder.decode(new Uint8Array(this.#exports.memory.buffer, address, size));

  #buildDriverImports(driver: Driver): Functions {
    const readText = this.#readText;
    return {
      openConnection: (connection) => driver.openConnection(connection),
      closeConnection: (connection) => driver.closeConnection(connection),
      sendRequest: (request, connection, url, urlSize) => driver.sendRequest(request, connection, readText(url, urlSize)),
      cancelRequest: (request) => driver.cancelRequest(request),
      decodeInitSection: (request, name, nameSize, bitrate, codecs, codecsSize) =>
        driver.decodeInitSection(request, readText(name, nameSize), bitrate, readText(codecs, codecsSize)),
      decodePart: (request, name, nameSize, sequence, partIndex, date) =>
        driver.decodePart(request, readText(name, nameSize), sequence, partIndex, date),
      reportStatus: (state, stateSize, sequence, partIndex, offsetMs, rate, liveDate, isMeasured, isAway, throughput, server, serverSize) => {
        this.#status = {
          state: readText(state, stateSize), sequence, partIndex, offsetMs, rate, liveDate, throughput,
          isSourceDelayMeasured: isMeasured !== 0, isHostAway: isAway !== 0, server: readText(server, serverSize), cues: [],
        };
      },
      reportCue: (id, idSize, firstStartDate, startDate, plannedEndDate, endDate, reason, reasonSize) => this.#status.cues.push({
        id: readText(id, idSize), firstStartDate, startDate, plannedEndDate, endDate, endReason: readText(reason, reasonSize), attributes: {},
      }),
      reportCueAttribute: (name, nameSize, value, valueSize) => {
        this.#status.cues.at(-1)!.attributes[readText(name, nameSize).toLowerCase()] = readText(value, valueSize);
      },
      throwError: (message, size) => {
        throw new Error(readText(message, size));
      },
    };
  }

  /** What Go's runtime needs of WASI: a clock, random bytes, no arguments, no files, and output for a panic. */
  #buildSystemImports(): Functions {
    const badDescriptorCode = 8;
    const getMemory = () => new DataView(this.#exports.memory.buffer);
    const writeZeros = (...addresses: number[]) => addresses.forEach((address) => getMemory().setUint32(address, 0));
    const implemented: Functions = {
      args_sizes_get: writeZeros,
      environ_sizes_get: writeZeros,
      poll_oneoff: (_input, _output, _count, eventCount) => writeZeros(eventCount),
      clock_time_get: (_clock, _precision, result) => getMemory().setBigUint64(result, BigInt(Math.ceil(performance.now() * 1e6)), true),
      random_get: (address, size) => void crypto.getRandomValues(new Uint8Array(this.#exports.memory.buffer, address, size)),
      fd_write: (_descriptor, vector, _count, result) => {
        const size = getMemory().getUint32(vector + 4, true);
        console.error(this.#readText(getMemory().getUint32(vector, true), size));
        getMemory().setUint32(result, size, true);
      },
    };
    return new Proxy(implemented, { get: (functions, name: string) => functions[name] ?? (() => badDescriptorCode) });
  }
}
