// A browser keeps one HTTP/2 socket per server and network partition, which a page cannot close. After a silent change of
// address, or in TCP's backoff, every request would wait on it. Chromium gives credentialless and sandboxed frames three more.
// journal/browser-sockets.md has the options.

import { createFrameFetch, type Fetch, fetchInPage } from "./frame-fetch.js";

/** A cached answer would pass for a fast link. */
export const requestOptions: RequestInit = { cache: "no-store", referrerPolicy: "no-referrer" };

export type { Fetch };

/** The number of sockets to one server that the page uses while one of them works. */
export const partitionCount = "credentialless" in globalThis ? 2 : 1;
/** A socket that has left a request unanswered for this time may be dead. An edge answers within 600 ms. */
const silenceMs = 600;
/** Chromium checks a socket with a ping, and replaces it, only at a request that follows 10 s of silence. */
const pingDelayMs = 10500;
/** A dead socket has been replaced by then. */
const replacementMs = 2 * pingDelayMs;

/** One of the core's connections. */
export interface Socket {
  fetch: Fetch;
  /** Reports that bytes have arrived. */
  recordReceipt(): void;
  /** openURL is that of a request without an answer, if there is one. */
  release(openURL?: string): void;
}

interface SocketState {
  fetch: Fetch;
  userCount: number;
  /** When its first user took it. */
  takeTime: number;
  /** When bytes last arrived. */
  receiptTime: number;
  /** When a user last left for silence, or 0 if there has been an answer since. */
  silenceTime: number;
  pingTimer?: ReturnType<typeof setTimeout>;
}

/**
 * Sends a request that subscribes no edge, and that leaves no idle socket for the next change of address to kill. Chromium would
 * repeat it on a new socket after the ping's timeout, so it is aborted before that.
 */
function causePing(channelURL: string, sendRequest: Fetch): void {
  const url = channelURL.replace(/(\/live\/[^/]+\/).*/, "$1index.m3u8?swipe=probe&short-idle=1");
  sendRequest(url, { ...requestOptions, signal: AbortSignal.timeout(2 * silenceMs) }).catch(() => {});
}

export class SocketPool {
  /** By server and partition. */
  #states = new Map<string, SocketState[]>();
  /** By partition. */
  #fetches;
  #signal;

  /** signal removes the frames. */
  constructor(signal: AbortSignal) {
    this.#signal = signal;
    this.#fetches = [fetchInPage, createFrameFetch(signal, true, false), createFrameFetch(signal, false, true), createFrameFetch(signal, true, true)];
  }

  /** Returns the socket to server that has the fewest users, and then the one that was silent longest ago. */
  takeSocket(server: string): Socket {
    // The frame would omit the cookies that a proxy at the page's origin may require.
    const fetches = server === location.origin || partitionCount === 1 ? [fetchInPage] : this.#fetches;
    const states: SocketState[] = this.#states.get(server) ?? fetches.map((fetch) => ({ fetch, userCount: 0, takeTime: 0, receiptTime: -Infinity, silenceTime: 0 }));
    this.#states.set(server, states);
    const takeTime = performance.now();
    for (const state of states) if (takeTime > state.silenceTime + replacementMs) state.silenceTime = 0;
    // A sandboxed frame costs a process, and a copy of each response.
    const directStates = states.slice(0, partitionCount);
    const isSilent = (state: SocketState) => state.silenceTime || (state.userCount && takeTime > Math.max(state.takeTime, state.receiptTime) + silenceMs);
    const [state] = (directStates.every(isSilent) ? [...states] : directStates).sort((a, b) => a.userCount - b.userCount || a.silenceTime - b.silenceTime);
    if (!state.userCount++) state.takeTime = takeTime;
    return {
      fetch: state.fetch,
      recordReceipt: () => ([state.receiptTime, state.silenceTime] = [performance.now(), 0]),
      release: (openURL) => {
        const [now, pingTime] = [performance.now(), state.receiptTime + pingDelayMs];
        state.userCount--;
        if (partitionCount === 1 || !openURL || now < Math.max(takeTime, state.receiptTime) + silenceMs) return;
        state.silenceTime = now;
        // A request after pingTime has caused the ping itself. One more could follow the replacement, and open an idle socket.
        if (takeTime > pingTime) return;
        clearTimeout(state.pingTimer);
        state.pingTimer = setTimeout(() => state.silenceTime && !this.#signal.aborted && causePing(openURL, state.fetch), pingTime - now);
      },
    };
  }
}
