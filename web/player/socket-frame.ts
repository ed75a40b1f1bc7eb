// The script of a sandboxed frame, which sends its parent's requests in a network partition of its own.

onmessage = async ({ source, data, ports: [port] }: MessageEvent<[string, RequestInit]>) => {
  if (source !== parent || !port) return;
  const controller = new AbortController();
  port.onmessage = () => controller.abort();
  try {
    const { body, status, headers, url } = await fetch(data[0], { ...data[1], signal: controller.signal });
    port.postMessage([body, { status, headers: [...headers] }, url], body ? [body] : []);
  } catch {
    port.postMessage(null);
  }
  port.close();
};
parent.postMessage(null, "*");
