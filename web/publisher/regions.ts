/** The silence after which the nodes of the host's region count as failed, if a distant one has answered. */
const homeTimeoutMs = 400;
const probeTimeoutMs = 2500;
const distantProbeCount = 2;

/** Resolves to url if its node accepts hosts. The request also opens the connection that the offer will use. */
async function probeEndpoint(url: string): Promise<string> {
  const response = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(probeTimeoutMs) });
  if (!response.ok) throw new Error(`${url} answered ${response.status}`);
  return url;
}

/**
 * Returns a node that accepts hosts: one of homeURLs if any answers, and otherwise the nearest of another region. All probes start
 * together, so a distant node cannot win while only the host's own uplink is slow or down. It rejects if no node answers.
 */
export async function findEndpoint(homeURLs: string[], distantURLsByRegion: string[][]): Promise<string> {
  const homeProbes = homeURLs.map(probeEndpoint);
  const home = Promise.any(homeProbes);
  const distant = Promise.any(distantURLsByRegion.flatMap((urls) => urls.slice(0, distantProbeCount)).map(probeEndpoint));
  distant.catch(() => {}); // It is awaited only if the host's region fails.
  const waitUpTo = <T>(durationMs: number, promise: Promise<T>) =>
    Promise.race([promise.catch(() => undefined), new Promise<undefined>((resolve) => setTimeout(() => resolve(undefined), durationMs))]);
  const homeURL = await waitUpTo(homeTimeoutMs, home);
  if (homeURL === undefined) return Promise.any([home, distant]);
  // The router's order spreads hosts, so its first node gets a moment to answer too.
  return await waitUpTo(homeTimeoutMs / 8, homeProbes[0]) ?? homeURL;
}
