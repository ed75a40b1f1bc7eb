// The cluster page's list of channels, and the details of the selected one.

import { createElement, formatCount, setText, updateChildren } from "./dom.js";

/** @import { Channel, ClusterNode, TreeNode } from "./admin-api.js" */

const maxRowCount = 200;
/** In the order in which channels are listed. */
export const healthLabels = { cluster: "Cluster", unknown: "Unknown", host: "Host", network: "Network", ok: "Healthy", offline: "Offline" };
const healthOrder = Object.keys(healthLabels);

/** @type {(a: Channel, b: Channel) => number} */
export const compareChannels = (a, b) =>
  healthOrder.indexOf(a.health.state) - healthOrder.indexOf(b.health.state) || b.viewer_count - a.viewer_count;

/** @param {Channel} channel */
function createHealthBadge({ state, health, suspended }) {
  const label = suspended && health.state === "offline" ? "Suspended" : state === "away" && health.state === "host" ? "Host away" : healthLabels[health.state];
  const badge = createElement("span", `badge ${health.state}`, label);
  badge.title = health.reason ?? "";
  return badge;
}

/** @param {Channel} channel */
function formatDealReach(channel) {
  return channel.deal_reach === undefined ? "–" : `${Math.round(100 * channel.deal_reach)}%`;
}

/**
 * @param {Channel[]} channels
 * @param {string} filterText
 * @param {string} selectedName
 */
export function renderChannels(channels, filterText, selectedName) {
  const matches = channels.filter((channel) => channel.name.includes(filterText.trim().toLowerCase()));
  updateChildren("channels", matches.slice(0, maxRowCount).map((channel) => {
    const row = createElement("tr", channel.name === selectedName ? "selected" : "",
      createElement("td", "name", Object.assign(createElement("button", "", channel.name), { title: channel.name })),
      createElement("td", "", createHealthBadge(channel)),
      createElement("td", "number", channel.viewer_count.toLocaleString()),
      createElement("td", "number", formatDealReach(channel)));
    row.dataset.name = channel.name;
    return row;
  }));
  let note = matches.length > maxRowCount ? `The first ${maxRowCount} of ${formatCount(matches.length, "channel")}, problems first.` : "";
  if (matches.length === 0) note = "No channel matches the filter.";
  if (channels.length === 0) note = "There are no channels. “vaselka channel create NAME” adds one.";
  setText("channel-note", note);
}

/**
 * @param {TreeNode[]} tree
 * @param {TreeNode} node
 * @returns {HTMLElement}
 */
function createBranch(tree, node) {
  const description = node.role === "edge" ? formatCount(node.viewer_count ?? 0, "viewer") : node.writer ? "writer" : node.role;
  const children = tree.filter((child) => child.parent === node.name).map((child) => createBranch(tree, child));
  return createElement("li", "", `${node.name} `, createElement("small", "", node.stale ? `${description}, stale` : description),
    createElement("ul", "", ...children));
}

/**
 * @param {Channel | undefined} channel
 * @param {ClusterNode[]} nodes
 */
export function renderDetail(channel, nodes) {
  if (!channel) {
    updateChildren("detail", [createElement("p", "note", "Select a channel to see its writer, stores and media path.")]);
    return;
  }
  const hostNode = channel.tree?.find((node) => node.ingest);
  const tree = (channel.tree ?? []).filter((node) => node.role !== "router")
    .map((node) => node.name === channel.writer && node !== hostNode ? { ...node, parent: hostNode?.name } : node);
  const [ingest, writer] = [hostNode?.ingest, tree.find((node) => node.name === channel.writer)?.writer];
  const facts = {
    Broadcast: channel.state === "away" ? "host away" : channel.state,
    Viewers: channel.viewer_count.toLocaleString(),
    "Deal reach": formatDealReach(channel),
    "No picture": channel.live && formatCount(channel.unstarted_viewer_count, "viewer"),
    Input: ingest && `${ingest.protocol.toUpperCase()}${ingest.transcoded ? ", transcoded" : ""}`,
    "Source delay": ingest && `${ingest.source_delay_seconds.toFixed(1)} s, ${ingest.source_delay_measured ? "measured" : "estimated"}`,
    Bitrate: writer?.has_encoder && `${(writer.ingest_bitrate / 1e6).toFixed(1)} Mbit/s`,
    "Commit delay": writer && `${Math.round(writer.commit_delay_seconds * 1000)} ms`,
    "Lost segments": writer && writer.gap_count.toLocaleString(),
    Stores: channel.stores.join(", "),
    Rungs: channel.ladder?.map((rung) => rung.name).join(", "),
  };
  const roots = tree.filter((node) => !tree.some((parent) => parent.name === node.parent));
  updateChildren("detail", [
    createElement("div", "heading", createElement("strong", "", channel.name), createHealthBadge(channel)),
    createElement("p", "reason", channel.health.reason?.replace(/^[a-z]+ /, (word) => word[0].toUpperCase() + word.slice(1)) ?? ""),
    createElement("dl", "facts", ...Object.entries(facts).map(([name, value]) =>
      createElement("div", "", createElement("dt", "", name), createElement("dd", "", value || "–")))),
    createElement("h2", "", "Media path"),
    createElement("ul", "tree", ...roots.map((root) => createBranch(tree, root))),
    createWatchLink(channel, nodes),
  ]);
}

/**
 * @param {Channel} channel
 * @param {ClusterNode[]} nodes
 */
function createWatchLink(channel, nodes) {
  const baseURL = nodes.filter((node) => node.role === "router" && node.state === "up").map((node) => node.url ?? node.tls_url).find(Boolean);
  if (!baseURL) return "";
  const link = createElement("a", "", "Open the watch page");
  Object.assign(link, { href: `${baseURL}/watch/${channel.name}`, target: "_blank" });
  return createElement("p", "note", link);
}
