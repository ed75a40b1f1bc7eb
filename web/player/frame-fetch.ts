// Hidden frames, whose requests Chromium sends on other sockets than the page's.

export type Fetch = (url: string, options: RequestInit) => Promise<Response>;

/** build.js defines it as the bundle of socket-frame.ts. */
declare const socketFrameScript: string;
/** A sandboxed frame that has not started its script by then is forbidden to. */
const scriptTimeoutMs = 1000;

export const fetchInPage: Fetch = (url, options) => fetch(url, options);

function fetchInSandbox(frameWindow: Window, url: string, { signal, ...options }: RequestInit): Promise<Response> {
  return new Promise((resolve, reject) => {
    signal!.throwIfAborted();
    const { port1, port2 } = new MessageChannel();
    signal!.addEventListener("abort", () => (port1.postMessage(null), port1.close(), reject(signal!.reason as Error)));
    port1.onmessage = ({ data }: MessageEvent<[ReadableStream | null, ResponseInit, string] | null>) => {
      port1.close();
      if (!data) return reject(new TypeError("the frame's request failed"));
      const body = data[1].status === 204 ? null : data[0]?.pipeThrough(new TransformStream(), { signal: signal! });
      resolve(Object.defineProperty(new Response(body, data[1]), "url", { value: data[2] }));
    };
    frameWindow.postMessage([url, options], "*", [port2]);
  });
}

/** Resolves once the script of frame has started. */
function waitForScript(frame: HTMLIFrameElement): Promise<unknown> {
  const signal = AbortSignal.timeout(scriptTimeoutMs);
  return new Promise((resolve, reject) => {
    addEventListener("message", ({ source }) => source === frame.contentWindow && resolve(source), { signal });
    signal.onabort = reject;
  });
}

/**
 * Returns the fetch of a frame that opens at the first request, and that signal removes. The page's own partition takes its
 * place under a policy that forbids it.
 */
export function createFrameFetch(signal: AbortSignal, credentialless: boolean, isSandboxed: boolean): Fetch {
  let opening: Promise<Fetch> | undefined;
  let frameWindow: Window | undefined;
  async function openFrame(): Promise<Fetch> {
    const frame = document.createElement("iframe");
    try {
      // The initial document of a frame, without srcdoc, is still in the page's partition.
      Object.assign(frame, { credentialless, srcdoc: isSandboxed ? `<script>${socketFrameScript}</script>` : "" });
      if (isSandboxed) frame.sandbox.add("allow-scripts");
      frame.style.display = "none";
      signal.addEventListener("abort", () => frame.remove());
      const loading = isSandboxed ? waitForScript(frame) : new Promise((resolve) => (frame.onload = resolve));
      document.documentElement.append(frame);
      const opened = (frameWindow = frame.contentWindow!);
      await loading;
      return isSandboxed ? (url, options) => fetchInSandbox(opened, url, options) : opened.fetch.bind(opened);
    } catch {
      if (isSandboxed) frame.remove();
      frameWindow = undefined;
      return fetchInPage;
    }
  }
  return async (url, options) => {
    if (options.credentials === "include") return fetch(url, options); // A frame has none of the page's cookies.
    // The embedder may have removed the frame, and then its fetch fails.
    if (!opening || frameWindow?.closed) opening = openFrame();
    return (await opening)(url, options);
  };
}
