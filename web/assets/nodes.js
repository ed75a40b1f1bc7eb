// The cluster page's nodes.

import { createElement, formatCount, getElement, updateChildren } from "./dom.js";

/** @import { ClusterNode } from "./admin-api.js" */

/** The class name and the label of each state. */
const stateBadges = { up: ["ok", "Up"], draining: ["host", "Draining"], unreachable: ["cluster", "Unreachable"], down: ["cluster", "Down"] };

/** @param {ClusterNode} node */
export function hasFailed(node) {
  return node.state === "down" || node.state === "unreachable";
}

/** @param {ClusterNode} node */
function createNodeTile(node) {
  const [className, label] = stateBadges[node.state];
  const details = [node.zone];
  if (node.reporting) {
    details.push(`${node.cpu_cores.toFixed(2)} cores`);
    if (node.role === "edge") details.push(formatCount(node.viewer_count, "connection"));
    if (node.role === "ingest") details.push(formatCount(node.channel_count, "host"));
    if (node.role === "relay") details.push(formatCount(node.channel_count, "channel"));
    if (node.role === "origin") details.push(`${node.channel_count} written`);
  }
  return createElement("div", "node", createElement("strong", "", node.name), createElement("span", `badge ${className}`, label),
    createElement("small", "", details.join(" · ")));
}

/** @param {ClusterNode} node */
function createFailedNodeTile(node) {
  const tile = createNodeTile(node);
  if (node.state === "down") {
    const button = createElement("button", "link", "Remove");
    button.dataset.name = node.name;
    tile.lastElementChild?.append(" · ", button);
  }
  return tile;
}

/** @param {ClusterNode[]} nodes */
export function renderNodes(nodes) {
  getElement("failures").hidden = !nodes.some(hasFailed);
  updateChildren("failed-nodes", nodes.filter(hasFailed).map(createFailedNodeTile));
  updateChildren("nodes", [...new Set(nodes.map((node) => node.role))].map((role) => createElement("div", "role",
    createElement("h3", "", role), createElement("div", "tiles", ...nodes.filter((node) => node.role === role).map(createNodeTile)))));
}
