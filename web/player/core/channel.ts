// Locates a channel on the edges of the previous one. Every edge can serve every channel of its service.

import type { Source } from "./multivariant.js";
import { isCDNPath } from "./pathway.js";
import { joinQueries } from "./request.js";
import type { PlayerState } from "./state.js";

/** Gives a viewer who was already watching precedence over new ones at a full edge. */
export const swipeQuery = "swipe=1";

export function addQuery(source: Source, query: string): Source {
  return { ...source, query: joinQueries(source.query, query) };
}

export function isSameSource(a?: Source, b?: Source): boolean {
  return Boolean(a && a.server === b?.server && a.directory === b.directory && a.query === b.query);
}

export function recordEdges(player: PlayerState): void {
  if (!player.current?.multivariant.edges.length) return;
  const { source, multivariant: { edges }, failover: { firstEdgeIndex } } = player.current;
  player.edges = { router: source, sources: edges, activeIndex: firstEdgeIndex };
  // Only the router knows another channel's URL on a CDN, and whether the edges have room.
  if (edges.some((edge) => isCDNPath(edge.directory))) player.edges = undefined;
}

/** Returns the channel at source on each known edge, or on none if source is of another service. */
export function locateOnEdges({ edges }: PlayerState, source: Source): Source[] {
  if (!edges || formatService(edges.router) !== formatService(source)) return [];
  const channelPath = source.directory.slice(getPrefix(source).length);
  return edges.sources.map((edge) => ({ server: edge.server, directory: getPrefix(edge) + channelPath, query: "" }));
}

/** Returns the index of the known edge to ask after attemptCount others. The one that was in use is first. */
export function selectEdgeIndex({ edges }: PlayerState, attemptCount = 0): number {
  const activeIndex = edges?.activeIndex ?? 0;
  return !attemptCount ? activeIndex : attemptCount <= activeIndex ? attemptCount - 1 : attemptCount;
}

/** Returns a proxy's path prefix, which precedes the token and the channel. */
function getPrefix({ directory }: Source): string {
  return directory.replace(/(\/t\/[^/]+)?\/live\/[^/]+\/$/, "");
}

/** Returns what the sources of all channels in one cluster and location have in common. */
function formatService(source: Source): string {
  return `${source.server}${getPrefix(source)}?${source.query.replace(/&?swipe=1$/, "")}`;
}
