// The client of the admin API, whose messages docs/openapi.yaml describes.

/** @typedef {{state: "offline" | "ok" | "host" | "cluster" | "network" | "unknown", reason?: string}} Health */
/** @typedef {{has_encoder: boolean, ingest_bitrate: number, commit_delay_seconds: number, gap_count: number}} Writer */
/** @typedef {{protocol: string, transcoded: boolean, source_delay_seconds: number, source_delay_measured: boolean}} Ingest */
/** @typedef {{name: string, role: string, parent?: string, viewer_count?: number, stale?: boolean, writer?: Writer, ingest?: Ingest}} TreeNode */
/**
 * @typedef {{name: string, live: boolean, suspended?: boolean, region?: string, state: string, writer: string, stores: string[], health: Health, viewer_count: number,
 *   unstarted_viewer_count: number, deal_reach?: number, ladder?: {name: string}[], tree?: TreeNode[]}} Channel
 */
/**
 * @typedef {{name: string, role: string, region?: string, zone: string, url?: string, tls_url?: string, state: "up" | "draining" | "unreachable" | "down",
 *   reporting: boolean, cpu_cores: number, channel_count: number, viewer_count: number, viewer_capacity: number}} ClusterNode
 */
/** @typedef {{name: string, drained: boolean, node_count: number}} Region */

const requestTimeoutMs = 5000;

/** An error after which only another token can help. */
export class TokenError extends Error {}

/**
 * @param {string} method
 * @param {string} path
 */
export function sendRequest(method, path) {
  const token = sessionStorage.getItem("token") ?? "";
  // A header field holds bytes, and fetch throws for a character above U+00FF.
  const headers = { Authorization: `Bearer ${String.fromCharCode(...new TextEncoder().encode(token.replace(/\p{Cc}/gu, "")))}` };
  return fetch(path, { method, headers, signal: AbortSignal.timeout(requestTimeoutMs) });
}

/**
 * Returns undefined if the resource does not exist.
 * @param {string} path
 */
export async function fetchJSON(path) {
  const response = await sendRequest("GET", path);
  if (response.status === 401 || response.status === 431) throw new TokenError("The token was refused.");
  if (response.status === 403) throw new TokenError("The token lacks the scope “read”.");
  if (response.status === 404) return undefined;
  if (!response.ok) throw new Error(`GET ${path}: ${response.status}`);
  return response.json();
}
