// A browser keeps one HTTP/2 socket per server and network partition, which a page cannot close. After a silent change of
// address, or in TCP's backoff, every request would wait on it. Chromium gives a credentialless frame a second partition.
// journal/browser-sockets.md has the options.

/** A cached answer would pass for a fast link. */
export const requestOptions: RequestInit = { cache: "no-store", referrerPolicy: "no-referrer" };

export type Fetch = (url: string, options: RequestInit) => Promise<Response>;

/** The number of sockets to one server that the page can have. */
export const partitionCount = "credentialless" in globalThis ? 2 : 1;
/** A socket that has left a request unanswered for this time may be dead. An edge answers within 600 ms. */
const silenceMs = 600;
/** Chromium checks a socket with a ping, and replaces it, only at a request that follows 10 s of silence. */
const pingDelayMs = 10500;

/** One of the core's connections. */
export interface Socket {
  fetch: Fetch;
  /** Reports that bytes have arrived. */
  recordReceipt(): void;
  /** openURL is that of a request without an answer, if there is one. */
  release(openURL?: string): void;
}

interface SocketState {
  userCount: number;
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
  #frameFetch?: Promise<Fetch>;
  #frameWindow?: Window;
  #signal;

  /** signal removes the frame. */
  constructor(signal: AbortSignal) {
    this.#signal = signal;
  }

  /** Returns the socket to server that has the fewest users, and then the one that was silent longest ago. */
  takeSocket(server: string): Socket {
    // The frame would omit the cookies that a proxy at the page's origin may require.
    const length = server === location.origin ? 1 : partitionCount;
    const states: SocketState[] = this.#states.get(server) ?? Array.from({ length }, () => ({ userCount: 0, receiptTime: -Infinity, silenceTime: 0 }));
    this.#states.set(server, states);
    const [state] = [...states].sort((a, b) => a.userCount - b.userCount || a.silenceTime - b.silenceTime);
    const fetchInPartition: Fetch = state === states[0] ? (url, options) => fetch(url, options) : this.#fetchInFrame;
    const takeTime = performance.now();
    state.userCount++;
    return {
      fetch: fetchInPartition,
      recordReceipt: () => ([state.receiptTime, state.silenceTime] = [performance.now(), 0]),
      release: (openURL) => {
        const [now, pingTime] = [performance.now(), state.receiptTime + pingDelayMs];
        state.userCount--;
        if (partitionCount === 1 || !openURL || now < Math.max(takeTime, state.receiptTime) + silenceMs) return;
        state.silenceTime = now;
        // A request after pingTime has caused the ping itself. One more could follow the replacement, and open an idle socket.
        if (takeTime > pingTime) return;
        clearTimeout(state.pingTimer);
        state.pingTimer = setTimeout(() => state.silenceTime && !this.#signal.aborted && causePing(openURL, fetchInPartition), pingTime - now);
      },
    };
  }

  #fetchInFrame: Fetch = async (url, options) => {
    if (options.credentials === "include") return fetch(url, options); // The frame has none of the page's cookies.
    // The embedder may have removed the frame, and then its fetch fails.
    if (!this.#frameFetch || this.#frameWindow?.closed) this.#frameFetch = this.#openFrame();
    return (await this.#frameFetch)(url, options);
  };

  /** The page's own partition takes the frame's place under a policy that forbids it. */
  async #openFrame(): Promise<Fetch> {
    try {
      // The initial document of a frame, without srcdoc, is still in the page's partition.
      const frame = Object.assign(document.createElement("iframe"), { credentialless: true, srcdoc: "" });
      frame.style.display = "none";
      this.#signal.addEventListener("abort", () => frame.remove());
      const loading = new Promise((resolve) => document.documentElement.append(Object.assign(frame, { onload: resolve })));
      const frameWindow = (this.#frameWindow = frame.contentWindow!);
      await loading;
      return frameWindow.fetch.bind(frameWindow);
    } catch {
      return (url, options) => fetch(url, options);
    }
  }
}
